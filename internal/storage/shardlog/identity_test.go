package shardlog

import (
	"bytes"
	"errors"
	"testing"

	"example.com/velocity/internal/testing/must"
)

// sealedLog has full files that have each been written again once.
func sealedLog(t *testing.T) *harness {
	h := busyLog(t, 1, 64)
	for i := range h.log.view.Load().full {
		must.Get(h.log.Archive.writeAgain(h.log.view.Load(), i, unedited, func() {}))
	}
	return h
}

// sealedUnderADraft has a segment of 16 entries, and then a file that was sealed after a draft had taken its number and revision.
func sealedUnderADraft(t *testing.T) (_ *harness, endDraft func() error) {
	h := busyLog(t, 1, 64)
	endDraft = func() error { return h.log.Archive.StopPacking(true, func() {}) }
	h.must(h.log.Archive.Pack(testPacking, func() {}))
	h.must(endDraft())
	h.must(h.log.Archive.Pack(testPacking, func() {}))
	must.Get(h.log.Archive.writeAgain(h.log.view.Load(), 1, unedited, func() {}))
	return h, endDraft
}

func TestAScanOutlivesThePackingOfASealedFile(t *testing.T) {
	h, endDraft := sealedUnderADraft(t)
	visited := uint64(0)
	h.must(h.log.Scan(1, 64, func(Entry) error {
		visited++
		return endDraft()
	}))
	if visited != 64 || h.segments() < 2 {
		t.Errorf("visited %d entries, and made %d segments", visited, h.segments())
	}
}

func TestASegmentIsNotReadByTheIndexOfTheSealedFileBeforeIt(t *testing.T) {
	h, endDraft := sealedUnderADraft(t)
	read := func() error { return h.log.Read([]uint64{20}, func(Entry) error { return nil }) }
	h.must(read())
	h.must(endDraft())
	h.must(read())
	cache := &h.log.indexes
	ofSealed, ofSegment := cache.order[0], cache.order[1]
	marks := cache.get(ofSealed)
	clear(cache.marks)
	ofSealed.offset = ofSegment.offset // as may happen by chance
	cache.put(ofSealed, marks)
	h.must(read())
}

func TestADamagedIndexOfKeysIsReportedAndMended(t *testing.T) {
	h := busyLog(t, 1, 48)
	h.must(h.packAll(testPacking))
	search := func() error {
		h.must(h.verify())
		for i := range 1000 {
			h.find(noise[i:][:8], Span{To: 48})
		}
		return h.log.TakeDamage()
	}
	h.must(search())
	segment := h.log.view.Load().full[0]
	h.must(h.disk.FlipByte(h.log.path(segment.name()), segment.keysOffset+20))
	damage, reported := errors.AsType[FileError](search())
	if !reported {
		t.Fatal("the damage wasn't reported")
	}
	if !must.Get(h.log.Archive.Mend(damage, nil, func() {})) {
		t.Fatal("the segment wasn't mended")
	}
	h.must(search())
}

func TestAFileWhoseDamagedIndexIsStillCachedIsMended(t *testing.T) {
	h := busyLog(t, 1, 64)
	damage := FileError{file: h.log.view.Load().full[0]}
	h.must(h.log.Read([]uint64{damage.file.first}, func(Entry) error { return nil }))
	h.must(h.disk.FlipByte(h.log.path(damage.file.name()), damage.file.size-2))
	gaps, _, err := h.log.Archive.Gaps(damage, 100, func() {})
	h.must(err)
	var entries []Entry
	for _, index := range gaps {
		entries = append(entries, h.history[h.acked].at(index))
	}
	if mended, err := h.log.Archive.Mend(damage, entries, func() {}); !mended || err != nil {
		t.Fatalf("with the entries %v, mending gave %v, %v", gaps, mended, err)
	}
	h.must(h.verify())
}

func TestADamagedFileTellsWhetherEntriesAreThoseThatItHad(t *testing.T) {
	packed := busyLog(t, 1, 64)
	packed.must(packed.packAll(testPacking))
	for _, h := range []*harness{busyLog(t, 1, 64), sealedLog(t), packed} {
		damage := FileError{file: h.log.view.Load().full[0]}
		h.must(h.disk.FlipByte(h.log.path(damage.file.name()), 5000))
		gaps, _, err := h.log.Archive.Gaps(damage, 100, func() {})
		h.must(err)
		var entries []Entry
		for _, index := range gaps {
			entries = append(entries, h.history[h.acked].at(index))
		}
		if !h.log.Archive.Had(damage, entries, func() {}) {
			t.Errorf("%s doesn't know its entries %v", damage.file.name(), gaps)
		}
		last := &entries[len(entries)-1]
		if last.Data = bytes.ToUpper(last.Data); h.log.Archive.Had(damage, entries, func() {}) {
			t.Errorf("%s takes an edited entry for its own", damage.file.name())
		}
	}
}
