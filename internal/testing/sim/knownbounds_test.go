package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestKnownBugABackfillLogsEveryEventAgainOnTheShardThatHasIt(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	w.Run(longestRequest)
	before := rowsKept(t, w.machines[0])
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
	w.operator.awaitRollout()

	var broken error
	if after := rowsKept(t, w.machines[0]); after > before*3/2 {
		broken = fmt.Errorf("with no new event, the only shard's log grew from %d rows to %d", before, after)
	}
	knownbug.Shows(t, "a new feature adds a row to the log for every event", broken, "log grew")
}

func (w *world) importAll(t *testing.T, events [][]byte) {
	t.Helper()
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { must.Succeed(t, err); imported = true })
	w.mustAwait("the import", func() bool { return imported })
	w.Run(3 * time.Second)
}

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

func overWideMemory(bytes int) error {
	if bytes > wideMemory {
		return fmt.Errorf("it holds %d KiB of events at once, on a node of %d", bytes>>10, wideMemory>>10)
	}
	return nil
}

func TestKnownBugAnEventsExplanationHoldsAllItsCopiesWhateverTheirSize(t *testing.T) {
	t.Parallel()
	w := wideWorld(t)
	query := inspect.WholeQuery{IDs: []event.Hash{w.hasher.ID([]byte("wide"))}, Key: new(event.Builder).Append(nil, w.hasher, event.Head{})}
	held := 0
	must.Succeed(t, withView(w.someReplica(0), func(v inspect.View) error {
		copies, err := v.Whole(t.Context(), query)
		for _, c := range copies {
			held += len(c.Encoded)
		}
		return err
	}))
	knownbug.Shows(t, "explain --event passes the bound on memory", overWideMemory(held), "at once")
}

func TestKnownBugAStepOfAHandBackHoldsItsRowsWhateverTheirSize(t *testing.T) {
	t.Parallel()
	const stepRows = 4096 // as in package node
	w := wideWorld(t)
	m := w.machines[2]
	m.salvage()
	defer w.awaitHandBacks()
	defer m.start()
	kept := dataDir + "/shards/kept/"
	names := slices.DeleteFunc(must.Get(m.disk.List(kept)), files.OfControlShard)
	disk := m.disk.Clone()
	remains := must.Get(replica.OpenRemains(kept+names[0], func(host.Priority) vfs.FS { return disk }, w.hasher))
	held := 0
	must.Get(remains.Read(1, stepRows, w.newestMap().Features, func(_ uint64, _ int64, row *event.Row) error {
		held += len(row.Event.Bytes())
		return nil
	}))
	knownbug.Shows(t, "handing back large events passes the bound on memory", overWideMemory(held), "at once")
}
