package shardlog

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// lendPacked returns a log of the same entries whatever the size of its segments, and a loan of it.
func lendPacked(t *testing.T, size int64) (*harness, *Loan) {
	h, packing := busyLog(t, 1, 320), testPacking
	packing.Size, packing.Span = size, 1<<62
	h.must(h.packAll(packing))
	return h, must.Get(h.log.Lend())
}

func (h *harness) copyFrom(lender *harness, loan *Loan, from, to int) (paths []string) {
	for i := from; i < to; i++ {
		f := loan.Files()[i]
		path := fmt.Sprintf("%s/%p-%s", testDir, lender, f.Name)
		data := must.Get(vfs.ReadAll(must.Get(loan.Through(lender.disk, i).Open(lender.log.path(f.Name)))))
		h.must(vfs.WriteSynced(must.Get(h.disk.Create(path)), data, 0))
		paths = append(paths, path)
	}
	return paths
}

// adoptSpliced returns a log as release 0.6 copied it from two peers, with a's files from i to before j replaced by b's.
// Replicas end their files at different entries, so those at the seams may have more than they need, and are then loose.
func adoptSpliced(a, b *harness, own, other *Loan, i, j int) *harness {
	first, last := own.full[i].first, own.end(j-1)-1
	from, to := other.locate(first), other.locate(last)+1
	taken := slices.Clone(other.full[from:to])
	head, tail := &taken[0], &taken[len(taken)-1]
	head.loose, head.first = head.loose || head.first < first, first
	tail.loose, tail.time = tail.loose || other.end(to-1) > last+1, min(tail.time, own.full[j-1].time)
	spliced := &Loan{own.view}
	spliced.full = slices.Concat(own.full[:i], taken, own.full[j:])
	spliced.survey()
	h := newHarness(a.t, 2)
	h.openWhole()
	h.must(h.log.Adopt(spliced, slices.Concat(h.copyFrom(a, own, 0, i), h.copyFrom(b, other, from, to), h.copyFrom(a, own, j, len(own.full)))))
	return h
}

func TestASplicedLogHasEachEntryOnceAndKeepsNoneThatIsErased(t *testing.T) {
	a, own := lendPacked(t, 52<<10)
	b, other := lendPacked(t, 84<<10)
	for i := range own.Segments() - 1 {
		for j := i + 1; j < own.Segments(); j++ {
			h := adoptSpliced(a, b, own, other, i, j)
			m := &a.history[a.acked]
			h.must(h.verifyScan(m, 1, m.last()))
			h.verifyFind(m)
			must.Get(h.rewriteAll())
			if holds(h.disk, []byte("secret")) {
				t.Fatalf("with the files from %d to %d replaced, a secret is left", i, j)
			}
		}
	}
}

// A draft's index grows between the searches for two keys.
func TestASpanBeyondWhatIsKnownHidesNoEarlierEntry(t *testing.T) {
	f := finding{rest: Span{From: 1, To: 200}}
	f.narrow(Span{From: 1, To: 100}, []Span{{From: 110, To: 115}})
	if f.keep(f.rest); !slices.Equal(f.found, []Span{{From: 101, To: 200}}) {
		t.Errorf("found %v", f.found)
	}
}

// The entry after the seam shares a block with some before it, which no erasure touches.
func TestAnErasureTakesAnEntryOutOfTheFileBeforeASeam(t *testing.T) {
	a, own := lendPacked(t, 52<<10)
	b, other := lendPacked(t, 84<<10)
	own.full = slices.Clone(own.full)
	own.full[1].first, own.full[1].loose = own.full[1].first+1, true
	h := adoptSpliced(a, b, own, other, 0, 1)
	for _, index := range []uint64{1, own.full[1].first} {
		data := a.history[a.acked].at(index).Data
		erasure := &Rewriting{Before: must.Get(h.log.Roll()), Keys: Keys{xxhash.Sum64(data)}, Edit: func(e Entry) []byte {
			if bytes.Equal(e.Data, data) {
				return redact(e)
			}
			return nil
		}}
		for done := false; !done; {
			done = must.Get(h.log.Archive.Rewrite(erasure, func() {}))
		}
		if holds(h.disk, data[970:]) {
			t.Errorf("entry %d is left", index)
		}
	}
}
