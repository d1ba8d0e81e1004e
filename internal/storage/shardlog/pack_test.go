package shardlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A testCodec gives each entry one key. It garbles entries of type 2, as a real one may with malformed ones.
type testCodec struct{}

func (testCodec) Pack(dst []byte, entries []Entry) []byte {
	for _, e := range entries {
		e.Type %= 2
		dst = appendEntry(dst, e)
	}
	return dst
}

func (c testCodec) Paced(func()) Codec { return c }

func (c testCodec) Keys(keys []uint64, block []byte) ([]uint64, error) {
	err := c.Unpack(block, func(e Entry) { keys = append(keys, xxhash.Sum64(e.Data)) })
	return keys, err
}

func (testCodec) Unpack(block []byte, visit func(Entry)) error {
	r := codec.NewReader(block)
	for r.Len() > 0 {
		visit(readEntry(&r, 0))
	}
	return r.Err()
}

var testPacking = Packing{Before: math.MaxUint64, Size: 40 << 10, Span: 20 * time.Millisecond}

func (h *harness) find(data []byte, within Span) []Span {
	return must.Get(h.log.Find(Keys{xxhash.Sum64(data)}, within, func() error { return nil }))
}

func (h *harness) verifyFind(m *model) {
	for index := h.log.First(); index <= h.log.Last(); index += 1 + h.rand.Uint64N(5) {
		if found := h.find(m.at(index).Data, Span{From: index, To: index + 9}); len(found) == 0 || found[0].From != index {
			h.t.Fatalf("the key of entry %d is found in %v", index, found)
		}
	}
}

func (h *harness) verifyScanFor(m *model) error {
	sought := noise[h.rand.IntN(100)<<10:][:12]
	var got, want []uint64
	for index := h.log.First(); index <= h.log.Last(); index++ {
		if bytes.Contains(m.at(index).Data, sought) {
			want = append(want, index)
		}
	}
	middle := (h.log.First() + h.log.Last()) / 2
	err := h.log.ScanFor(sought, []Span{{From: h.log.First(), To: middle}, {From: middle + 1, To: h.log.Last()}}, func() {}, func(e Entry) error {
		got = append(got, e.Index)
		return nil
	})
	if err == nil && !slices.Equal(got, want) {
		h.t.Fatalf("some bytes were found in %v, and are in %v", got, want)
	}
	return err
}

func (h *harness) segments() int {
	return len(slices.DeleteFunc(slices.Clone(h.log.view.Load().full), func(f file) bool { return !f.segment }))
}

// busyLog has so many committed entries, each with a key of its own, and 16 in a file.
func busyLog(t *testing.T, seed uint64, count int) *harness {
	h := newHarness(t, seed)
	h.openWhole()
	for range count / 8 {
		h.appendEight()
	}
	return h
}

func (h *harness) appendEight() {
	m := h.history[h.acked]
	var entries []Entry
	for index := m.last() + 1; len(entries) < 8; index++ {
		entries = append(entries, Entry{Index: index, Data: fmt.Appendf(slices.Clone(noise[index*980:][:980]), "secret %d", index)})
	}
	m.entries = slices.Concat(m.entries, entries)
	m.state.Commit = m.last()
	h.must(h.store(m, func(s State) error { return h.log.append(entries, s, h.haste) }))
}

func (h *harness) packAll(p Packing) error {
	for h.log.Archive.Packable(p) > 0 {
		if err := h.log.Archive.Pack(p, func() {}); err != nil {
			return err
		}
	}
	return nil
}

func (h *harness) mustHaveOnlyListedFiles() {
	h.t.Helper()
	listed := 0
	for _, f := range h.log.view.Load().full {
		listed += len(f.names())
	}
	if files := h.disk.Files(testDir); len(files) != listed+2 {
		h.t.Fatalf("the log lists %d full files, and the folder has %v", listed, files)
	}
}

func TestASegmentKeepsToItsLimits(t *testing.T) {
	all := Packing{Before: math.MaxUint64, Size: 1 << 30, Span: time.Hour}
	for want, limit := range map[string]func(*Packing){
		"1.segment 4.segment 7.segment a.log b.log":                 func(p *Packing) { p.Size = 50 << 10 },
		"1.segment 4.log 5.log 6.log 7.log 8.log 9.log a.log b.log": func(p *Packing) { p.Size, p.Before = 50<<10, 96 },
		"1.log 2.log 3.segment 6.segment 9.segment":                 func(p *Packing) { p.Size, p.Since = 50<<10, 7 },
		"1.segment 5.segment 9.log a.log b.log":                     func(p *Packing) { p.Span = 8 * time.Millisecond },
	} {
		h, p := busyLog(t, 1, 192), all
		limit(&p)
		h.must(h.packAll(p))
		var names []string
		for _, f := range h.log.view.Load().full {
			names = append(names, strings.TrimLeft(f.name(), "0"))
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%+v gave %s, want %s", p, got, want)
		}
		h.must(h.verify())
	}
}

func TestFindNarrowsWhatIsPackedOrUnderWay(t *testing.T) {
	h := busyLog(t, 1, 192)
	h.must(h.packAll(Packing{Before: 177, Since: 5, Size: 70 << 10, Span: time.Hour}))
	if h.segments() != 2 || !h.log.Archive.Packing() {
		t.Fatalf("%d segments, and one under way: %v", h.segments(), h.log.Archive.Packing())
	}
	for _, index := range []uint64{50, 102, 154} {
		want := []Span{{From: 3, To: 16}, {From: index - 1, To: index + 2}, {From: 177, To: 190}}
		if got := h.find(h.history[h.acked].at(index).Data, Span{From: 3, To: 190}); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestASegmentOfManyChaptersReadsBack(t *testing.T) {
	options := Options{FileSize: 2 << 20, Codec: testCodec{}}
	l := mustOpen(t, vfs.OS, t.TempDir(), options)
	data := func(index uint64) []byte { return noise[index:][:40_000] }
	for range 17 {
		var entries []Entry
		for index := l.Last() + 1; len(entries) < 100; index++ {
			entries = append(entries, Entry{Index: index, Data: data(index)})
		}
		must.Succeed(t, l.Append(entries, State{Commit: l.Last() + 100, Time: int64(l.Last() + 1)}))
		must.Succeed(t, l.Archive.Pack(Packing{Before: math.MaxUint64, Size: 1 << 30, Span: time.Hour}, func() {}))
	}
	must.Succeed(t, l.Archive.StopPacking(true, func() {}))
	visits := 0
	check := func(e Entry) error {
		visits++
		if !bytes.Equal(e.Data, data(e.Index)) {
			t.Errorf("entry %d is wrong", e.Index)
		}
		return nil
	}
	must.Succeed(t, l.Scan(1, 1700, check))
	must.Succeed(t, l.Read([]uint64{1, chapterBlocks, chapterBlocks + 1, 1600, 1601}, check))
	if full := l.view.Load().full; visits != 1705 || len(full) != 1 {
		t.Errorf("%d visits in %+v", visits, full)
	}
}

func TestPackingSurvivesACrashAtEveryOperation(t *testing.T) {
	for ops, crashed := 0, true; crashed; ops++ {
		for seed := range uint64(4) {
			h := busyLog(t, seed<<32+uint64(ops), 96)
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
			if h.segments() != 2 {
				t.Fatalf("%d segments after a crash at operation %d", h.segments(), ops)
			}
		}
	}
}

// Each fault strikes at each pause of the packing in turn.
func TestPackingLosesNothingToAFaultAtAnyStep(t *testing.T) {
	for name, fault := range map[string]struct {
		strike func(*harness)
		want   error
	}{
		"full disk":     {func(h *harness) { h.disk.SetFull(true) }, syscall.ENOSPC},
		"failing syncs": {func(h *harness) { h.disk.FailSyncs(true) }, syscall.EIO},
		"closing":       {func(h *harness) { h.must(h.log.Close()) }, ErrClosed},
		"reset":         {func(h *harness) { h.must(h.reset()) }, nil},
		"appends":       {(*harness).appendEight, nil},
		"expiry": {func(h *harness) {
			h.expired = 17
			h.must(h.log.Expire(math.MaxInt32, h.expired))
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			for at, steps := 1, 1; at <= steps; at++ {
				h := busyLog(t, uint64(at), 96)
				var err error
				for steps = 0; err == nil && h.log.Archive.Packable(testPacking) > 0; {
					err = h.log.Archive.Pack(testPacking, func() {
						steps++
						if steps == at {
							fault.strike(h)
						}
					})
				}
				if err != nil && !errors.Is(err, fault.want) {
					t.Fatalf("at step %d: %v", at, err)
				}
				h.disk.SetFull(false)
				h.disk.FailSyncs(false)
				h.must(h.verify())
				if !errors.Is(fault.want, ErrClosed) { // it is still usable
					h.appendEight()
					h.must(h.log.Archive.StopPacking(true, func() {}))
					h.mustHaveOnlyListedFiles()
				}
				h.disk.Crash()
				h.openWhole()
			}
		})
	}
}

func TestDamageInASegmentIsReportedUnlessOnlyItsKeysSuffer(t *testing.T) {
	h := busyLog(t, 1, 48)
	h.must(h.packAll(testPacking))
	segment := h.log.view.Load().full[0]
	path := h.log.path(segment.name())
	contents := must.Get(vfs.ReadAll(must.Get(h.disk.Open(path))))
	padding := int64(len(bytes.TrimRight(contents[:segment.keysOffset], "\x00")))
	for offset := int64(0); offset < segment.size; offset += 1 + h.rand.Int64N(12) {
		h.must(h.disk.FlipByte(path, offset))
		if got, want := h.openSuspect(), offset < padding || offset >= segment.indexOffset; got != want {
			t.Fatalf("a flip at %d of %+v was reported: %v", offset, segment, got)
		}
		h.must(h.disk.FlipByte(path, offset))
	}
}

func TestADamagedFileIsNotPacked(t *testing.T) {
	h := busyLog(t, 1, 48)
	h.must(h.disk.FlipByte(h.log.path(h.log.view.Load().full[1].name()), 5000))
	if err := h.packAll(testPacking); !errors.Is(err, vfs.ErrDamaged) || h.segments() > 0 {
		t.Errorf("%v, and %d segments", err, h.segments())
	}
	h.mustHaveOnlyListedFiles()
}

func TestARewriteLeavesNothingInSegmentsOrTheirKeys(t *testing.T) {
	for ops, finished := 0, false; !finished; ops++ {
		h := busyLog(t, uint64(ops), 96)
		h.must(h.packAll(testPacking))
		if !h.log.Archive.Packing() {
			t.Fatal("no segment is under way")
		}
		h.disk.CrashAfter(ops)
		finished, _ = h.rewriteAll()
		if !finished {
			h.disk.Crash()
			h.must(h.open())
			must.Get(h.rewriteAll())
		}
		h.disk.CrashAfter(math.MaxInt32)
		h.must(h.packAll(testPacking))
		m := &h.history[h.acked]
		if found := h.find(m.at(5).Data, Span{From: 1, To: 64}); holds(h.disk, []byte("secret")) || found != nil {
			t.Fatalf("after a crash at operation %d, a secret is left, and its key is in %v", ops, found)
		}
		for i, e := range m.entries {
			m.entries[i].Data = redact(e)
		}
		h.must(h.verify())
	}
}

func TestReadersDontNoticeThePacking(t *testing.T) {
	h := busyLog(t, 1, 800)
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		reader := newHarness(t, seed)
		reader.log, reader.history = h.log, h.history
		readers.Go(func() {
			for h.log.Archive.Packable(testPacking) > 0 {
				if err := reader.verify(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	h.must(h.packAll(testPacking))
	readers.Wait()
}

func TestSegmentsDontOpenWithoutTheirCodec(t *testing.T) {
	h := busyLog(t, 1, 48)
	h.must(h.packAll(testPacking))
	if _, err := Open(h.disk, testDir, Options{}); !errors.Is(err, errNoCodec) {
		t.Error(err)
	}
}

func (h *harness) pruneAll(p Pruning) (err error) {
	for steps, _ := h.log.Archive.Prunable(p); steps > 0 && err == nil; steps, _ = h.log.Archive.Prunable(p) {
		err = h.log.Archive.Prune(p, func() {})
	}
	return err
}

// shortenings returns how many bytes each of the first two segments' entries has lost, which must be the same within each.
func (h *harness) shortenings() (lost [2]int) {
	h.must(h.log.Scan(1, 64, func(e Entry) error {
		whole, of := h.history[h.acked].at(e.Index).Data, &lost[(e.Index-1)/32]
		if e.Index%32 == 1 {
			*of = len(whole) - len(e.Data)
		}
		h.mustEqual(e, Entry{Index: e.Index, Data: whole[*of:]})
		return nil
	}))
	return lost
}

func shorten(e Entry) []byte { return e.Data[1:] }

func TestAnEditedSegmentWaitsForItsAgeAndCanBeSearchedMeanwhile(t *testing.T) {
	h, p := busyLog(t, 1, 80), testPacking // its segments end at the times 5 and 9
	p.Edit, p.EditedAge = shorten, 10*time.Millisecond
	for _, step := range []struct {
		now  int64
		want [2]int
	}{{14, [2]int{0, 0}}, {15, [2]int{1, 0}}, {19, [2]int{1, 1}}} {
		for h.log.State().Time < step.now {
			h.appendEight()
		}
		h.must(h.packAll(p))
		found := h.find(shorten(h.history[h.acked].at(50)), Span{From: 1, To: 64})
		if got := h.shortenings(); got != step.want || !slices.Equal(found, []Span{{From: 49, To: 52}}) {
			t.Errorf("%+v gave %v, and a key is in %v", step, got, found)
		}
	}
}

func TestARewriteOrALackOfRoomLeavesNoSegmentWaiting(t *testing.T) {
	for _, end := range []func(*harness){
		func(h *harness) { must.Get(h.rewriteAll()) },
		func(h *harness) { h.must(h.log.Archive.StopPacking(true, func() {})) },
	} {
		h, p := busyLog(t, 1, 96), testPacking
		p.Edit, p.EditedAge = shorten, time.Hour
		h.must(h.packAll(p))
		end(h)
		h.mustHaveOnlyListedFiles()
		if h.segments() > 0 || h.log.Archive.Packing() {
			t.Errorf("%d segments, and more under way: %v", h.segments(), h.log.Archive.Packing())
		}
	}
}

func TestASegmentIsPrunedOnceAtEachAge(t *testing.T) {
	h := busyLog(t, 1, 80) // its segments end at the times 5 and 9
	h.must(h.packAll(testPacking))
	for _, step := range []struct {
		now    int64
		before uint64
		want   [2]int
	}{{104, 99, [2]int{0, 0}}, {105, 99, [2]int{1, 0}}, {150, 64, [2]int{1, 0}}, {205, 99, [2]int{2, 1}}, {999, 99, [2]int{2, 2}}} {
		h.must(h.pruneAll(Pruning{Before: step.before, Now: step.now, Ages: []int64{200, 100}, Edit: shorten}))
		h.disk.Crash()
		h.must(h.open())
		if got := h.shortenings(); got != step.want {
			t.Errorf("%+v gave %v", step, got)
		}
	}
}

func TestPruningSurvivesACrashAtEveryOperation(t *testing.T) {
	p := Pruning{Before: 99, Now: 200, Ages: []int64{100}, Edit: shorten}
	for ops, crashed := 0, true; crashed; ops++ {
		h := busyLog(t, uint64(ops), 80)
		h.must(h.packAll(testPacking))
		h.disk.CrashAfter(ops)
		crashed = h.pruneAll(p) != nil
		h.disk.Crash()
		h.must(h.open())
		h.shortenings()
		h.must(h.pruneAll(p))
		h.mustHaveOnlyListedFiles()
		if got := h.shortenings(); got != [2]int{1, 1} {
			t.Fatalf("after a crash at operation %d, got %v", ops, got)
		}
	}
}

func TestARewriteEndsAPruningThatIsUnderWay(t *testing.T) {
	h, p := busyLog(t, 1, 80), Pruning{Before: 99, Now: 200, Ages: []int64{100}, Edit: shorten}
	h.must(h.packAll(testPacking))
	h.must(h.log.Archive.Prune(p, func() {}))
	must.Get(h.rewriteAll())
	h.mustHaveOnlyListedFiles()
	h.must(h.pruneAll(p))
	if holds(h.disk, []byte("secret")) {
		t.Error("a secret is left")
	}
}

func TestRemovedFilesAreFreedAStepAtATime(t *testing.T) {
	h, cuts := busyLog(t, 1, 80), 0
	h.log.options.FreeLater = true
	h.log.options.Scheduled = func(host.Priority) vfs.FS {
		return meddlingFS{h.disk, func(step string) error {
			if step == "cut" {
				cuts++
			}
			return nil
		}}
	}
	h.must(h.packAll(testPacking))
	h.mustHaveOnlyListedFiles()
	steps := h.log.Archive.Freeable()
	h.must(h.log.Archive.Free())
	if steps < 4 || h.log.Archive.Freeable() != steps-1 || cuts != 1 {
		t.Fatalf("%d of %d steps are left after %d cuts", h.log.Archive.Freeable(), steps, cuts)
	}
	must.Get(h.rewriteAll())
	if h.log.Archive.Freeable() > 0 {
		t.Error("a rewrite has left a removed file its contents")
	}
}
