package wal

import (
	"testing"

	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(4) {
		for ops, crashed := 0, true; crashed; ops++ {
			h := newHarness(t, seed)
			h.disk = simfs.New(seed<<32 + uint64(ops))
			h.disk.CrashAfter(ops)
			if _, err := h.open(); err == nil {
				h.work(40, true)
				_ = h.tryClose() // it may be what crashes
			}
			crashed = h.disk.Crashed()
			if (ops+int(seed))%2 == 0 { // only the process dies, and the power fails during or after its recovery
				h.disk.Restart()
				h.disk.CrashAfter(h.rand.IntN(12))
				if found, err := h.open(); err == nil {
					h.acked = max(h.acked, found.End)
					h.work(2, false)
				}
			}
			h.cutPower()
			h.fileSize *= 2 // so that free files are extended
			h.openWhole()
			h.disk.CrashAfter(h.rand.IntN(80))
			h.work(20, true)
			h.cutPower()
			h.openWhole()
		}
	}
}

// closedLog returns a log of several files, of which some were reused.
func closedLog(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.openWhole()
	h.work(40, true)
	h.work(15, false)
	h.close()
	h.reboot()
	return h
}

func TestEveryFlippedByteIsHarmlessOrReported(t *testing.T) {
	h := closedLog(t)
	pristine, reported := h.disk, 0
	for _, path := range pristine.Files(testDir) {
		for block := int64(0); ; block += vfs.BlockSize {
			h.disk = pristine.Clone()
			h.reboot()
			if h.disk.FlipByte(path, block+h.rand.Int64N(2*recordsOffset)) != nil {
				break
			}
			if found := h.mustOpen(); found.Damaged() {
				reported++
			} else if !h.whole(found) {
				t.Fatalf("flip in %s at %d went unnoticed: %+v", path, block, found)
			}
		}
	}
	if reported == 0 {
		t.Error("no flip did damage")
	}
}

func TestEveryMissingFileIsHarmlessOrReportedUntilReleased(t *testing.T) {
	for i := range closedLog(t).disk.Files(testDir) {
		h := closedLog(t)
		path := h.disk.Files(testDir)[i]
		if err := h.disk.Remove(path); err != nil {
			t.Fatal(err)
		}
		found := h.mustOpen()
		if !found.Damaged() {
			if !h.whole(found) {
				t.Fatalf("loss of %s went unnoticed: %+v", path, found)
			}
			continue
		}
		h.acked = found.End
		h.work(20, false)
		h.close()
		found = h.mustOpen()
		if !found.Damaged() || found.End < h.acked {
			t.Fatalf("loss of %s was forgotten: %+v", path, found)
		}
		h.acked = found.End
		h.release()
		h.close()
		h.openWhole()
	}
}

func TestACopyOfARunningLogIsAnOlderLogOrDamaged(t *testing.T) {
	for seed := range uint64(100) {
		h := newHarness(t, seed)
		h.openWhole()
		h.work(20, true)
		h.disk = h.disk.SlowCopy(testDir, func() { h.work(h.rand.IntN(2), true) })
		if found := h.mustOpen(); found.End > h.acked+1 {
			t.Fatalf("%+v, but the log reached only %d", found, h.acked)
		}
	}
}

// FuzzOpen wraps its input in valid frames, so that it gets past the checksum.
func FuzzOpen(f *testing.F) {
	g := newGroup(witness.InMemory().Buffers()[0])
	g.begin(0)
	g.add(len("record"), [][]byte{[]byte("record")})
	f.Add(g.buf[frame.HeaderSize:], []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		stored := file{number: 1, salt: 1, version: 1}
		var data []byte
		for _, body := range [][]byte{first, second} {
			framed := append(make([]byte, frame.HeaderSize), body...)
			frame.Finish(framed, stored.salt)
			data = append(data, frame.Pad(framed)...)
		}
		disk := simfs.New(1)
		err := vfs.Publish(disk, "/"+stored.name(), func(f vfs.File) error {
			_, err := f.WriteAt(data, 0)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		replayed := 0
		cfg := Config{FS: disk, Dir: "/", Host: newHarness(t, 1).sched.NewHost(), Witness: witness.InMemory(), Version: 1}
		_, _, err = Open(cfg, func(_ int, r []byte) { replayed += len(r) })
		if err != nil || replayed > len(first)+len(second) {
			t.Errorf("replayed %d bytes; %v", replayed, err)
		}
	})
}
