package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// appendUnsynced leaves one group in a write that hangs, and another behind it.
func (h *harness) appendUnsynced() {
	h.host.Hold(host.Urgent)
	for range 2 {
		h.append(h.rand.IntN(20000))
		h.append(10)
		h.settle()
	}
}

// openAfterKills lets each Open get one operation further than the last.
func (h *harness) openAfterKills() {
	h.t.Helper()
	for ops := 0; ; ops += 1 + h.rand.IntN(3) {
		h.disk.Restart()
		h.disk.CrashAfter(ops)
		if _, err := h.open(); err == nil {
			break
		}
	}
	h.disk.Restart()
	h.openWhole()
}

func TestAKillAtAnyOperationLosesNoRecord(t *testing.T) {
	for ops, crashed := 0, true; crashed; ops++ {
		h := newHarness(t, uint64(ops))
		h.openWhole()
		h.disk.CrashAfter(ops)
		h.work(40, true)
		crashed = h.disk.Crashed()
		h.appendUnsynced()
		h.version += ops % 2
		h.openAfterKills()
		h.appendUnsynced()
		h.disk.Restart()
		h.openWhole()
		h.cutPower() // what was replayed is durable
		h.openWhole()
	}
}

func TestAPowerCutDuringAChangeOfVersionLosesNothing(t *testing.T) {
	for ops, crashed := 0, true; crashed; ops++ {
		h := newHarness(t, uint64(ops))
		h.openWhole()
		h.work(20, true)
		h.appendUnsynced()
		h.disk.Restart()
		h.disk.CrashAfter(ops)
		h.version = 2
		if _, err := h.open(); err == nil {
			h.acked = h.appended
			h.work(5, false)
		}
		crashed = h.disk.Crashed()
		h.cutPower()
		h.openWhole()
		h.work(100, true)
		for _, path := range h.disk.Files(testDir) {
			if !strings.HasSuffix(path, ".v2.wal") {
				t.Fatalf("%s was never reused", path)
			}
		}
	}
}

func TestRecordsInTheWitnessJoinOnlyTheirOwnLog(t *testing.T) {
	// Each returns a disk to start from in place of the real one.
	others := map[string]func(h *harness) *simfs.FS{
		"an empty disk": func(*harness) *simfs.FS { return simfs.New(2) },
		"an old copy": func(h *harness) *simfs.FS {
			older := h.disk.Clone()
			h.work(1, false)
			return older
		},
		"a copy that has gone as far on its own": func(h *harness) *simfs.FS {
			twin := newHarness(t, 2)
			twin.disk, twin.records = h.disk.Clone(), h.records
			twin.openWhole()
			twin.log.Append(bytes.Repeat([]byte{1}, 100))
			twin.log.Release(twin.log.End())
			h.append(92)
			twin.settle()
			h.settle()
			return twin.disk
		},
	}
	for name, makeOther := range others {
		h := newHarness(t, 1)
		h.openWhole()
		h.work(3, false)
		other := makeOther(h)
		h.appendUnsynced()
		h.disk = other
		if found := h.mustOpen(); !found.Forgot || found.End > h.acked {
			t.Errorf("%s: %+v, with %d acknowledged", name, found, h.acked)
		}
	}
}

func TestAForgottenRecordIsReportedUntilTheWitnessIsCleared(t *testing.T) {
	causes := map[string]func(h *harness){
		"too large for the witness": func(h *harness) { h.append(10); h.append(witness.BufferSize) },
		"a full disk":               func(h *harness) { h.append(2 * int(h.fileSize)); h.disk.SetFull(true) },
	}
	for name, cause := range causes {
		h := newHarness(t, 1)
		h.openWhole()
		h.work(3, false)
		cause(h)
		for range 2 {
			h.disk.Restart()
			if found := h.mustOpen(); found != (Recovery{End: h.acked, Forgot: true}) {
				t.Errorf("%s: %+v, with %d acknowledged", name, found, h.acked)
			}
		}
		h.witness.Clear()
		h.appended = 0
		h.openWhole()
	}
}

func TestAGroupTooLargeForTheWitnessIsStillWritten(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	for range 3 {
		h.append(10)
		h.append(witness.BufferSize)
		h.work(3, false)
	}
	h.appendUnsynced()
	h.disk.Restart()
	h.openWhole()
}

const writerFolder = "WAL_TEST_WRITER_FOLDER"

// numbered returns a record that says where it starts.
func numbered(pos uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, pos), 1+int(pos/8%1021))
}

func TestARealKillLosesNoRecord(t *testing.T) {
	dir := os.Getenv(writerFolder)
	if dir != "" {
		appendUntilKilled(t, dir)
	}
	needs.FullRun(t)
	dir = t.TempDir()
	t.Cleanup(func() { must.Succeed(t, witness.Remove(dir)) })
	for round := range 5 {
		w, err := witness.Open(dir, 0)
		if errors.Is(err, witness.ErrUnavailable) {
			needs.Missing(t, err)
		}
		must.Succeed(t, err)
		writer := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), writerFolder+"="+dir)
		ends, err := writer.StdoutPipe()
		must.Succeed(t, errors.Join(err, writer.Start()))
		var appended uint64
		for lines := 0; err == nil; lines++ {
			if lines == 100*(1+round) {
				must.Succeed(t, writer.Process.Kill())
			}
			_, err = fmt.Fscanln(ends, &appended)
		}
		if _ = writer.Wait(); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}

		log := openReal(t, dir, w)
		var pos uint64
		for _, record := range log.replayed {
			if !bytes.Equal(record, numbered(pos)) {
				t.Fatalf("a wrong record at %d", pos)
			}
			pos += uint64(len(record))
		}
		if log.found != (Recovery{End: pos}) || pos < appended {
			t.Errorf("%+v, but %d was appended and %d replayed", log.found, appended, pos)
		}
		must.Succeed(t, errors.Join(log.close(), w.Close()))
	}
}

func appendUntilKilled(t *testing.T, dir string) {
	w, err := witness.Open(dir, 0)
	must.Succeed(t, err)
	log := openReal(t, dir, w)
	var next func()
	next = func() {
		if record := numbered(log.End()); log.Room(len(record)) {
			fmt.Println(log.Append(record))
		}
		log.loop.After(time.Microsecond, next)
	}
	log.loop.After(0, next)
	for range log.synced { // drained, so that the loop never waits
	}
}
