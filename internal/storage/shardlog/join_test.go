package shardlog

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// joinedLog has two joined segments of two parts each, and a third under way.
func joinedLog(t *testing.T, seed uint64) *harness {
	h := denseLog(t, seed, 96)
	h.must(h.packAll(testPacking))
	return h
}

// denseLog is a busyLog in columns, whose files have little padding.
func denseLog(t *testing.T, seed uint64, count int) *harness {
	h := newHarness(t, seed)
	h.version = versionWithColumns
	h.openWhole()
	for range count / 8 {
		h.appendEight()
	}
	return h
}

func (h *harness) layout() string {
	var names []string
	for _, f := range h.log.view.Load().full {
		names = append(names, strings.TrimLeft(f.name(), "0"))
	}
	return strings.Join(names, " ")
}

func (h *harness) mustHaveLayout(want string) {
	h.t.Helper()
	if got := h.layout(); got != want {
		h.t.Fatalf("the log has %s, want %s", got, want)
	}
}

func TestABusyLogsEntriesAreWrittenOnce(t *testing.T) {
	h := joinedLog(t, 1)
	h.mustHaveLayout("1.joined 3.joined 5.log")
	h.must(h.verify())
	for _, e := range h.history[h.acked].entries {
		having := slices.DeleteFunc(h.disk.Files(testDir), func(path string) bool {
			return !bytes.Contains(must.Get(vfs.ReadAll(must.Get(h.disk.Open(path)))), e.Data)
		})
		if len(having) != 1 || !strings.HasSuffix(having[0], plainSuffix) {
			t.Fatalf("entry %d is in %v", e.Index, having)
		}
	}
	if found := h.find(h.history[h.acked].at(50).Data, Span{From: 1, To: 64}); !slices.Equal(found, []Span{{From: 49, To: 56}}) {
		t.Errorf("a key is found in %v", found)
	}
	h.expired = 33
	h.must(h.log.Expire(math.MaxInt32, h.expired))
	h.must(h.log.Archive.StopPacking(true, func() {}))
	h.mustHaveOnlyListedFiles()
}

func TestALogHasColumnsOnlyOnceItsVersionIsAllowedAndThenForGood(t *testing.T) {
	stored := func(h *harness) byte { return must.Get(vfs.ReadChecked(h.disk, h.log.path(manifestName)))[0] }
	h := busyLog(t, 1, 40)
	if h.log.AllowVersion(versionWithSegments); stored(h) != versionWithSegments {
		t.Fatalf("the manifest has version %d", stored(h))
	}
	h.log.AllowVersion(versionWithColumns)
	h.appendEight()
	h.disk.Crash()
	if h.openWhole(); stored(h) != versionWithColumns {
		t.Fatalf("the manifest has version %d", stored(h))
	}
	for range 6 {
		h.appendEight()
	}
	h.must(h.packAll(testPacking))
	h.must(h.log.Archive.StopPacking(true, func() {}))
	h.mustHaveLayout("1.segment 3.segment 5.joined")
	h.must(h.verify())
}

func TestWastefulFilesAreCopiedAndEndAJoinedSegment(t *testing.T) {
	h := denseLog(t, 1, 80)
	for range 3 {
		h.must(h.store(h.history[h.acked], func(s State) error { return h.log.Append(nil, s) }))
	}
	for range 24 {
		h.appendEight()
	}
	h.must(h.packAll(Packing{Before: math.MaxUint64, Size: 1 << 30, Span: time.Hour}))
	h.must(h.log.Archive.StopPacking(true, func() {}))
	h.mustHaveLayout("1.joined 6.segment e.joined")
	h.must(h.verify())
}

func TestFilesThatWereWrittenInHasteAreCopied(t *testing.T) {
	h := denseLog(t, 1, 32)
	h.haste = true
	for range 4 {
		h.appendEight()
	}
	h.haste = false
	for range 6 {
		h.appendEight()
	}
	h.must(h.packAll(testPacking))
	h.mustHaveLayout("1.joined 3.segment 5.joined")
	h.must(h.verify())
}

func TestAFileWithSomethingToScrubIsNeverAPart(t *testing.T) {
	h, p := denseLog(t, 1, 96), testPacking
	secret := h.history[h.acked].at(20).Data
	p.Scrub = func() Edit {
		return func(e Entry) []byte {
			if bytes.Equal(e.Data, secret) {
				return []byte("erased")
			}
			return nil
		}
	}
	h.must(h.packAll(p))
	h.mustHaveLayout("1.joined 2.segment 4.joined")
	if holds(h.disk, secret) {
		t.Error("the secret is left")
	}
}

func TestJoiningSurvivesACrashAtEveryOperation(t *testing.T) {
	for ops, crashed := 0, true; crashed; ops++ {
		for seed := range uint64(4) {
			h := denseLog(t, seed<<32+uint64(ops), 96)
			h.disk.CrashAfter(ops)
			crashed = h.packAll(testPacking) != nil
			if seed%2 == 0 { // only the process dies, and the power fails after its recovery
				h.disk.Restart()
				h.openWhole()
			}
			h.disk.Crash()
			h.openWhole()
			h.mustHaveOnlyListedFiles()
			h.must(h.packAll(testPacking))
			h.must(h.verify())
			h.mustHaveLayout("1.joined 3.joined 5.log")
		}
	}
}

func TestADraftWhosePartIsWrittenAgainIsBegunAgain(t *testing.T) {
	h := denseLog(t, 1, 96)
	h.must(h.log.Archive.Pack(testPacking, func() {}))
	must.Get(h.log.Archive.writeAgain(h.log.view.Load(), 0, unedited, func() {}))
	h.must(h.packAll(testPacking))
	h.must(h.verify())
	h.mustHaveLayout("1-1.segment 3.joined 5.log")
}

func TestAnErasureLeavesNoPartOfItsSegment(t *testing.T) {
	for ops, done := 0, false; !done; ops++ {
		h := joinedLog(t, uint64(ops))
		m := &h.history[h.acked]
		secret, shown := m.at(20).Data, 0
		erase := func() (done bool, err error) {
			r := &Rewriting{Before: 5, Keys: Keys{xxhash.Sum64(secret)}, Edit: func(e Entry) []byte {
				if shown++; bytes.Equal(e.Data, secret) {
					return []byte("erased")
				}
				return nil
			}}
			for !done && err == nil {
				done, err = h.log.Archive.Rewrite(r, func() {})
			}
			return done, err
		}
		h.disk.CrashAfter(ops)
		if done, _ = erase(); done && shown > 16 {
			t.Errorf("%d entries were unpacked", shown)
		}
		h.disk.Crash()
		h.must(h.open())
		must.Get(erase())
		if m.entries[19].Data = []byte("erased"); holds(h.disk, secret) {
			t.Fatalf("after a crash at operation %d, the secret is left", ops)
		}
		h.must(h.verify())
		h.mustHaveLayout("1-1.segment 3.joined 5.log")
		h.mustHaveOnlyListedFiles()
	}
}

func TestADamagedOrShortPartIsMended(t *testing.T) {
	for name, harm := range map[string]func(h *harness, path string) error{
		"flipped": func(h *harness, path string) error { return h.disk.FlipByte(path, 500) },
		"short":   func(h *harness, path string) error { return must.Get(h.disk.Open(path)).Truncate(9000) },
		"missing": func(h *harness, path string) error { return h.disk.Remove(path) },
	} {
		h := joinedLog(t, 1)
		h.must(harm(h, h.log.path(h.log.view.Load().full[0].partName(1))))
		damage, isInFile := errors.AsType[FileError](h.verify())
		if !isInFile {
			t.Fatalf("a %s part gave %v", name, h.verify())
		}
		gaps, _, err := h.log.Archive.Gaps(damage, 99, func() {})
		h.must(err)
		var entries []Entry
		for _, index := range gaps {
			entries = append(entries, h.history[h.acked].at(index))
		}
		if len(gaps) > 16 || name == "flipped" && !h.log.Archive.Had(damage, entries, func() {}) {
			t.Errorf("a %s part has the gaps %v, or its checksums don't know their entries", name, gaps)
		}
		must.Get(h.log.Archive.Mend(damage, entries, func() {}))
		h.must(h.verify())
		h.must(h.log.Archive.StopPacking(true, func() {}))
		h.mustHaveOnlyListedFiles()
	}
}

func TestAJoinedSegmentIsLentAsOneFile(t *testing.T) {
	lender, h := joinedLog(t, 1), newHarness(t, 2)
	loan := must.Get(DecodeLoan(must.Get(lender.log.Lend()).Encode()))
	h.openWhole()
	copies := h.copyFrom(lender, loan, 0, len(loan.Files()))
	for i, f := range loan.Files() {
		h.must(loan.Check(lender.disk, lender.log.path(f.Name), i, testCodec{}, func() {}))
		h.must(loan.Check(h.disk, copies[i], i, testCodec{}, func() {}))
	}
	h.must(h.log.Adopt(loan, copies))
	h.disk.Crash()
	h.must(h.open())
	m := &lender.history[lender.acked]
	h.must(h.verifyScan(m, 1, m.last()))
	h.verifyFind(m)
	h.mustHaveLayout("2.segment 3.segment 4.log 5.log")
}
