package sim

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func withManySegments(options Options) Options {
	options.LogFile, options.Segment, options.RecomputeEvery = 4<<10, 6<<10, 300*time.Millisecond
	return options
}

// The oldest segments have the events of an erasure that comes after the copy.
func TestACopyOfManySegmentsIsSoundAfterAFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(lender, borrower *machine){
		"none":                  func(_, _ *machine) {},
		"the lender restarts":   func(lender, _ *machine) { kill(lender)() },
		"the borrower restarts": func(_, borrower *machine) { cutPower(borrower)() },
		"release 0.6 has left a second peer's files": func(_, borrower *machine) {
			folder := filepath.Join(filepath.Dir(borrower.gathered()[0]), "helper")
			borrower.kill()
			must.Succeed(t, borrower.disk.MkdirAll(folder))
			must.Succeed(t, vfs.WriteAtomic(borrower.disk, filepath.Join(folder, "1.segment-1-1"), nil))
			borrower.start()
		},
	} {
		w := calmWorldOf(t, withManySegments(Options{Seed: 2, Seats: 3, Nodes: 3, Shards: 1}))
		x := newErasure(w)
		w.gentle = false
		w.traffic.sendTraffic(w.Now() + 8*time.Second)
		w.Run(18 * time.Second)
		w.traffic.mustRecord(t, w.callers[0]) // which moves the log's time, for which its segments wait
		w.Run(3 * time.Second)
		leader := int(w.someReplica(0).Leader())
		borrower := w.machines[leader%3]
		borrower.beginSlowCopy(2)
		fault(w.machines[leader-1], borrower)
		w.mustAwait("the end of the copy", borrower.hasCopied)
		w.awaitHealth("after the copy")
		must.Succeed(t, borrower.readLog())
		must.Get(w.examiner.auditReplica(borrower.node.Replica(0), w.Wall()))
		if repairs := borrower.status().Comparisons.Repairs; repairs > 0 {
			t.Errorf("with the fault %q, it was repaired %d times", name, repairs)
		}
		x.erase()
		x.awaitOffDisk()
		x.expectGone("after the copy")
	}
}
