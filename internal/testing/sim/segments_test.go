package sim

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
)

func (w *world) openLog(disk vfs.FS, dir string) (*shardlog.Log, error) {
	return shardlog.Open(disk, dir, shardlog.Options{Codec: columns.New(w.hasher)})
}

// packedWorld has a hundred cards with three payments each, in logs that are mostly segments.
func packedWorld(t *testing.T) (w *world, payment func(n int) (*event.Builder, event.Head)) {
	return packedWorldOf(t, false)
}

func packedWorldOf(t *testing.T, joins bool) (w *world, payment func(n int) (*event.Builder, event.Head)) {
	w = calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, RecomputeEvery: 300 * time.Millisecond, LogFile: 16 << 10, Joins: joins})
	began := w.Wall()
	payment = func(n int) (*event.Builder, event.Head) {
		b := new(event.Builder)
		b.SetIdentifier(0, w.hash("card", n%100))
		b.SetIdentifier(1, w.hash("device"))
		b.SetInteger(amountField, int64(n))
		return b, event.Head{ID: fmt.Sprint("payment-", n), Time: began, Version: 1}
	}
	for n := range 300 {
		w.traffic.exchange(payment(n))
		w.Run(30 * time.Millisecond)
	}
	w.Run(markedFor)
	var later event.Builder // which moves the log's time
	later.SetIdentifier(0, w.hash("another card"))
	w.traffic.exchange(&later, event.Head{ID: "later", Time: w.Wall(), Version: 1})
	w.Run(3 * time.Second)
	hasJoined := slices.ContainsFunc(w.machines[0].disk.Files(dataDir), func(path string) bool { return filepath.Ext(path) == ".joined" })
	if w.segments() < 5*len(w.machines) || hasJoined != joins {
		t.Fatalf("%d segments, and some joined: %v", w.segments(), hasJoined)
	}
	return w, payment
}

func TestPackedLogsKnowTheirIDsAndRebuildAnEmptiedNode(t *testing.T) {
	t.Parallel()
	mustKnowIDsAndRebuild(t, false)
}

func TestJoinedLogsKnowTheirIDsAndRebuildAnEmptiedNode(t *testing.T) {
	t.Parallel()
	mustKnowIDsAndRebuild(t, true)
}

func mustKnowIDsAndRebuild(t *testing.T, joins bool) {
	w, payment := packedWorldOf(t, joins)
	w.gentle = false
	for _, m := range w.machines { // in the end, every log has come from segments
		m.kill()
		m.wipe()
		m.start()
		w.awaitHealth("after a lost disk")
		w.Run(3 * time.Second)
	}
	for n := 0; n < 100; n += 9 {
		if got := w.traffic.exchange(payment(n))[spend]; got != (answer.Value{Status: answer.OK, Value: int64(3*n + 300)}) {
			t.Errorf("payment %d, sent again, gave %+v", n, got)
		}
	}
}

func TestTheIndexLeadsToEveryEventOfAKey(t *testing.T) {
	t.Parallel()
	mustFindEveryEvent(t, false)
}

func TestTheIndexOfAJoinedSegmentLeadsToEveryEventOfAKey(t *testing.T) {
	t.Parallel()
	mustFindEveryEvent(t, true)
}

func mustFindEveryEvent(t *testing.T, joins bool) {
	w, payment := packedWorldOf(t, joins)
	fields := w.layout.Features.FieldNames()
	for n := range 100 {
		b, _ := payment(n)
		var key event.Event
		_ = key.Decode(b.Append(nil, w.hasher, event.Head{Version: 1}))
		if r := w.operator.explainAll(w.layout.Features.Features[spend], key); !r.Matches || len(r.Events) != 3 {
			t.Errorf("card %d is explained as %+v", n, r)
		}
		query := inspect.Query{Marks: []event.Hash{w.hasher.Marker().MarkIn(fields[0], key.Identifier(0))}, Fields: fields}
		w.inspect(w.someReplica(0), func(v inspect.View) error {
			found, err := v.Sight(t.Context(), w.hasher.Marker(), &query)
			if err == nil && found.Sightings[0].Copies != 3 {
				t.Errorf("erasing card %d would take %+v", n, found.Sightings)
			}
			return err
		})
	}
}
