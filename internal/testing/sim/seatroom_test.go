package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/space"
)

// refusalOf returns what a control seat would say to a change, once it had asked the nodes.
func (w *world) refusalOf(c control.Change) error {
	m, locals := w.newestMap(), []admin.LocalStatus{}
	for _, machine := range w.machines {
		locals = append(locals, admin.LocalStatus{Status: machine.node.Status()})
	}
	c.(control.Surveyor).See(m, admin.Summarize(m, locals, make([]error, len(locals))))
	_, err := c.Apply(m, w.Wall())
	return err
}

// standingBy returns the nodes without a seat of the first shard.
func (w *world) standingBy() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(w.newestMap().Shards[0].Seats, m.id) })
}

func TestACommandIsRefusedIfItWouldMoveASeatToADiskWithoutRoom(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 4, 1)
	leaver, target := w.machines[w.newestMap().Shards[0].Seats[0]-1], w.standingBy()[0]
	name, size := w.newestMap().Node(leaver.id).Name, leaver.bytesIn("/shards/0")
	defer w.leaveFree(simfs.Plenty, target)
	for _, room := range []int64{leaver.bytesIn("/shards/0/log") / 4, 2 * size} {
		w.leaveFree(space.Reserve+room, target)
		for _, c := range []*control.SetDeparture{
			{Name: name, How: cluster.Draining},
			{Name: name, How: cluster.Removing},
			{Name: name, How: cluster.Removing, Heir: w.newestMap().Node(target.id).Name},
		} {
			if err := w.refusalOf(c); errors.Is(err, control.ErrRefused) != (room < size) {
				t.Errorf("with %d bytes of room for %d, %+v gives %v", room, size, c.How, err)
			}
		}
	}
}

// The disk may have shrunk since a command was accepted, and nobody asks before a dead node's seat moves.
func TestASeatMovesOnlyToADiskWithRoomForIt(t *testing.T) {
	t.Parallel()
	for roomy := range 2 {
		w := busyWorld(t, 5, 1)
		w.gentle = false
		leaver, targets := w.machines[w.newestMap().Shards[0].Seats[0]-1], w.standingBy()
		w.leaveFree(space.Reserve+leaver.bytesIn("/shards/0/log")/4, targets...)
		undrain := drain(leaver)
		hasMoved := func() bool { return !slices.Equal(w.standingBy(), targets) }
		if w.RunUntil(func() bool { return hasMoved() || w.newestMap().Shards[0].Move != nil }, 10*time.Second) {
			t.Error("the seat moves to a disk without room")
		}
		w.leaveFree(simfs.Plenty, targets[roomy])
		if !w.await(hasMoved) || slices.Contains(w.standingBy(), targets[roomy]) {
			t.Errorf("only n%d has room, and the seats are %v", targets[roomy].id, w.newestMap().Shards[0].Seats)
		}
		w.leaveFree(simfs.Plenty, targets...)
		undrain()
	}
}
