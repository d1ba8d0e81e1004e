package runs

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A track takes laps, with a new run between any two of their steps.
type track struct {
	*Folder
	sim    *simhost.Scheduler
	random *rand.Rand
	set    Set
	wantAt map[uint64]counts // by the last entry of the runs
}

// newTrack has keys on both sides of every edge between slices.
func newTrack(disk *simfs.FS, others int) *track {
	none := counts{}
	for _, key := range randomKeys(1, others) {
		none[key] = 0
	}
	for l := (layer{count: 1}); l.count < 10; l.count++ {
		for number := range l.count {
			none[event.Hash{Hi: l.startOf(number)}], none[event.Hash{Hi: l.startOf(number) - 1, Lo: 1}] = 0, 0
		}
	}
	k := &track{sim: simhost.New(1), random: rand.New(rand.NewPCG(1, 1)), wantAt: map[uint64]counts{0: none}}
	k.open(disk)
	return k
}

func (k *track) open(disk *simfs.FS) {
	k.Folder, k.sim = newFolder(disk), simhost.New(1)
	k.Host, k.set = k.sim.NewHost(), must.Get(k.Open())
	k.KeepSpares(true)
}

func (k *track) publish(next, made Set) error {
	if err := k.Publish(k.set, next, 0, nil); err != nil {
		return err
	}
	former := k.set
	k.set = next.Retain()
	former.Release()
	made.Release()
	k.sim.Run(time.Second)
	return nil
}

// step adds a run, and then begins a lap of about so many slices, or writes the next one.
func (k *track) step(slices int64) error {
	want := maps.Clone(k.wantAt[k.set.Through()])
	next, err := want.addRun(k.Folder, k.set, k.random)
	if err != nil {
		return err
	}
	k.wantAt[next.Through()] = want
	if err := k.publish(next, next[len(next)-1:]); err != nil {
		return err
	}
	if begun := k.set.BeginLap(k.set.Through(), Policy{Memory: 17 * k.set.Sizes().Disk / slices}); begun != nil {
		return k.publish(begun, nil)
	}
	slice, err := k.set.WriteSlice(fullScan, nil)
	if err != nil {
		return err
	}
	return k.publish(k.set.WithSlice(k.set, slice), Set{slice})
}

func (k *track) lap(slices int64, afterStep func()) (err error) {
	for before := k.set.Lapped(); k.set.Lapped() == before && err == nil; afterStep() {
		err = k.step(slices)
	}
	return err
}

func TestEveryKeyHasEachEventOnceAtEveryStepOfALap(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	disk := simfs.New(1)
	k := newTrack(disk, 2000)
	for _, slices := range []int64{3, 7, 2, 1, 5, 5} {
		must.Succeed(t, k.lap(slices, func() { k.wantAt[k.set.Through()].check(t, k.set) }))
		k.KeepSpares(false)
		k.sim.Run(time.Second)
		if files := disk.Files(k.Dir); len(files) != int(1+2*slices) || !k.HasOnly(k.set, 0) { // a run came with each slice
			t.Fatalf("a lap of %d slices leaves %v", slices, files)
		}
	}
}

func TestALapGoesOnAfterACrashAtAnyPoint(t *testing.T) {
	t.Parallel()
	for steps, finished := 0, false; !finished; steps++ {
		disk := simfs.New(uint64(steps))
		k := newTrack(disk, 20)
		disk.CrashAfter(steps)
		finished = k.lap(2, func() {}) == nil && k.lap(3, func() {}) == nil
		published := k.set.Through()
		disk.Crash()
		k.open(disk)
		if k.set.Through() < published {
			t.Fatalf("after %d steps the runs went through %d, and now through %d", steps, published, k.set.Through())
		}
		k.wantAt[k.set.Through()].check(t, k.set)
		must.Succeed(t, k.lap(4, func() {}))
		k.wantAt[k.set.Through()].check(t, k.set)
	}
}
