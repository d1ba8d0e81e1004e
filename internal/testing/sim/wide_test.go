package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

const (
	wideMemory = 2 << 20
	wideCopies = 100
)

// wideWorld returns one shard, on nodes of wideMemory. It has copies of the event "wide" that take twice that in all.
func wideWorld(t *testing.T) *world {
	needs.FullRun(t)
	const labels = 45
	usual := usualFeatures()
	fields := slices.Clone(usual.Fields)
	for i := range labels {
		fields = append(fields, feature.Field{Name: fmt.Sprint("wide", i), Type: feature.Label})
	}
	defs := must.Get(feature.New(fields, unlinked(usual.Features), feature.DefaultIDMemory))
	w := calm(t, newWorld(told(Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: wideMemory, Risks: true}), defs))
	w.gentle = false
	var events [][]byte
	for n := range wideCopies {
		b := new(event.Builder)
		b.SetIdentifier(0, w.hash("wide"))
		for i := range labels {
			label := make([]byte, 1000)
			for at := range label {
				label[at] = byte('a' + w.rng.IntN(26))
			}
			b.SetLabel(uint8(len(usual.Fields)+i), string(label))
		}
		events = append(events, b.Append(nil, w.hasher, event.Head{ID: "wide", Time: w.Wall() - int64(n), Version: defs.Version}))
	}
	w.importAll(t, events)
	return w
}

func TestAnEventsExplanationKeepsToItsRoomWhateverTheSizeOfItsCopies(t *testing.T) {
	t.Parallel()
	w := wideWorld(t)
	query := inspect.WholeQuery{IDs: []event.Hash{w.hasher.ID([]byte("wide"))}, Key: new(event.Builder).Append(nil, w.hasher, event.Head{})}
	explain := func(memory int64) (copies []inspect.WholeCopy, err error) {
		err = withView(w.someReplica(0), inspect.NewRoom(memory).Within(t.Context(), func(v inspect.View) error {
			copies, err = v.Whole(t.Context(), query)
			return err
		}))
		return copies, err
	}
	if copies, err := explain(wideMemory); !errors.Is(err, inspect.ErrTooManyEvents) || len(copies) > wideCopies/4 {
		t.Errorf("a small node gathered %d copies, and gave %v", len(copies), err)
	}
	if copies, err := explain(1 << 30); err != nil || len(copies) != wideCopies {
		t.Errorf("a large node gathered %d copies, and gave %v", len(copies), err)
	}
}

func TestAHandBackReadsAllItsRowsInStepsThatFitWhateverTheirSize(t *testing.T) {
	t.Parallel()
	w := wideWorld(t)
	m := w.machines[2]
	m.salvage()
	defer w.awaitHandBacks()
	defer m.start()
	kept := dataDir + "/shards/kept/"
	names := slices.DeleteFunc(must.Get(m.disk.List(kept)), files.OfControlShard)
	disk := m.disk.Clone()
	remains := must.Get(replica.OpenRemains(kept+names[0], func(host.Priority) vfs.FS { return disk }, w.hasher))
	rows := 0
	for from := uint64(1); from != 0; {
		held := 0
		from = must.Get(remains.Read(from, wideMemory, w.newestMap().Features, func(_ uint64, _ int64, row *event.Row) error {
			rows, held = rows+1, held+len(row.Event.Bytes())
			return nil
		}))
		if held > wideMemory/8 {
			t.Fatalf("a step holds %d KiB of events, on a node of %d", held>>10, wideMemory>>10)
		}
	}
	if rows < wideCopies {
		t.Errorf("the steps had %d rows", rows)
	}
}
