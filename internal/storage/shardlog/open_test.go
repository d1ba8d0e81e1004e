package shardlog

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/needs"
)

func TestCrashAtEveryOperation(t *testing.T) {
	needs.FullRun(t)
	segments := 0
	for seed := range uint64(12) {
		for ops, crashed := 0, true; crashed; ops++ {
			h := anyHarness(t, seed)
			h.disk = simfs.New(seed<<32 + uint64(ops))
			h.disk.CrashAfter(ops)
			err := h.open()
			if err == nil {
				err = h.work(70)
			}
			crashed = h.disk.Crashed()
			if !crashed {
				h.must(err)
			}
			if (ops+int(seed))%2 == 0 { // only the process dies, and the power fails during or after its recovery
				h.disk.Restart()
				h.disk.CrashAfter(h.rand.IntN(10))
				if h.open() == nil {
					h.acked = max(h.acked, h.log.Seq())
				}
			}
			h.disk.Crash()
			h.openWhole()
			h.must(h.work(10))
			h.disk.Crash()
			h.openWhole()
			segments += h.segments()
		}
	}
	if segments == 0 {
		t.Error("no log was packed")
	}
}

func TestDiskErrorsStopTheLogAndLoseNothing(t *testing.T) {
	faults := map[error]func(*simfs.FS, bool){syscall.ENOSPC: (*simfs.FS).SetFull, syscall.EIO: (*simfs.FS).FailSyncs}
	for want, setFault := range faults {
		for seed := range uint64(100) {
			h := anyHarness(t, seed)
			h.openWhole()
			h.must(h.work(int(seed)))
			setFault(h.disk, true)
			first := h.append()
			setFault(h.disk, false)
			if again := h.log.Append(nil, State{}); !errors.Is(first, want) || !errors.Is(again, want) {
				t.Fatalf("got %v, then %v; want %v", first, again, want)
			}
			h.disk.Restart() // the failed write is still in the cache
			h.openWhole()
			h.must(h.work(3))
			h.disk.Crash()
			h.openWhole()
		}
	}
}

// openSuspect opens and reads a disk that was tampered with. Any outcome but true data or ErrDamaged ends the test.
func (h *harness) openSuspect() (damaged bool) {
	h.t.Helper()
	err := h.open()
	if err == nil {
		err = h.verify()
	}
	if !errors.Is(err, vfs.ErrDamaged) {
		h.must(err)
	}
	return err != nil
}

func TestEveryFlippedByteIsHarmlessOrReported(t *testing.T) {
	for seed := range uint64(20) {
		h := anyHarness(t, seed)
		h.openWhole()
		h.must(h.work(60))
		pristine, reported := h.disk, 0
		for range 200 {
			h.disk = pristine.Clone()
			path := h.disk.FlipRandomByte(testDir)
			if h.openSuspect() {
				reported++
			} else if h.log.Seq()+1 < h.acked { // the last frame can't be told from a torn one
				t.Fatalf("a flip in %s left change %d of %d", path, h.log.Seq(), h.acked)
			}
		}
		if reported == 0 {
			t.Error("no flip did damage")
		}
	}
}

func TestEveryMissingOrShortFileIsReportedByOpen(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.must(h.work(80))
	h.must(h.log.Archive.StopPacking(true, func() {}))
	pristine := h.disk
	for _, path := range pristine.Files(testDir) {
		h.disk = pristine.Clone()
		h.must(h.disk.Remove(path))
		if err := h.open(); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("without %s: %v", path, err)
		}
		h.disk = pristine.Clone()
		h.must(vfs.With(h.disk, path, func(f vfs.File) error { return f.Truncate(10) }))
		if err := h.open(); !errors.Is(err, vfs.ErrDamaged) && h.log.Seq() == h.acked { // the active file gives an older log
			t.Errorf("with %s cut short: %v", path, err)
		}
	}
}

func TestACopyOfARunningLogIsAnOlderLogOrDamaged(t *testing.T) {
	usable := 0
	for seed := range uint64(800) {
		h := anyHarness(t, seed)
		h.openWhole()
		h.must(h.work(20))
		h.disk = h.disk.SlowCopy(testDir, func() { h.must(h.work(h.rand.IntN(2))) })
		if err := h.open(); !errors.Is(err, vfs.ErrDamaged) {
			h.must(err)
			h.must(h.verify())
			usable++
		}
	}
	if usable == 0 {
		t.Error("no copy opened")
	}
}

func TestAnotherFormatIsRefusedButNotDamaged(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.must(vfs.WriteAtomic(h.disk, testDir+"/"+manifestName, []byte{byte(formatVersion + 1)}))
	if err := h.open(); !errors.Is(err, errVersion) || errors.Is(err, vfs.ErrDamaged) {
		t.Error(err)
	}
}

// FuzzDecoders feeds each decoder the bytes that a checksum would have let through.
func FuzzDecoders(f *testing.F) {
	entry := Entry{Index: 1, Term: 1, Data: []byte("rows")}
	empty := view{terms: []termRun{{}}, active: file{first: 1, salt: 1}}
	f.Add(encodeManifest(&empty))
	encoded := appendEntry(nil, entry)
	piece, head := compress(nil, encoded), (&batch{seq: 1, entries: []Entry{entry}}).head()
	f.Add(piece)
	f.Add(codec.AppendBytes(head, piece))
	f.Add(slices.Concat([]byte{kindRawBatch}, head[1:], encoded))
	f.Add(slices.Concat([]byte{kindCompressed, 1}, piece[1:]))
	for _, piece := range []bool{false, true} {
		f.Add(encodeIndex([]mark{{first: 1, size: 40, piece: piece}, {first: 3, offset: 40, size: 9}}, 1)[frame.HeaderSize:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if v, _, err := decodeManifest(body); err == nil {
			if _, ok := v.term(v.first() - 1); !ok || len(v.full)+len(v.terms) > len(body) {
				t.Errorf("accepted %+v", v)
			}
		}
		var buf []byte
		if _, entries, _ := entriesOf(body, nil, &buf); len(entries) > max(len(body), maxUnpacked) {
			t.Errorf("unpacked %d bytes", len(entries))
		}
		if entries, _ := decompress(nil, body, testCodec{}); len(entries) > maxUnpacked {
			t.Errorf("decompressed %d bytes", len(entries))
		}
		marks, _ := decodeIndex(nil, body, 100)
		for _, m := range marks {
			if m.offset < 0 || m.size < 0 || m.offset+m.size > 100 {
				t.Errorf("accepted %+v", m)
			}
		}
		framed := append(make([]byte, frame.HeaderSize), body...)
		frame.Finish(framed, empty.active.salt)
		if v := empty; v.replay(io.NewSectionReader(bytes.NewReader(framed), 0, int64(len(framed))), "") == nil &&
			v.last > uint64(v.unpacked) {
			t.Errorf("replayed to %d", v.last)
		}
	})
}
