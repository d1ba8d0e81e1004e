package wal

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/scheduler"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/witness"
)

const testDir = "/data/wal"

// A harness runs one process after another on the same disk, and knows what each was promised.
type harness struct {
	t       *testing.T
	disk    *simfs.FS
	sched   *simhost.Scheduler
	host    *simhost.Host
	rand    *rand.Rand
	log     *Log
	witness *witness.Witness

	fileSize int64
	version  int

	records         map[uint64]record // by position
	appended        uint64            // the end of what a running log took since the power last failed
	acked, released uint64
	failure         error
}

type record struct {
	version int
	bytes   []byte
}

func newHarness(t *testing.T, seed uint64) *harness {
	return &harness{
		t: t, disk: simfs.New(seed), sched: simhost.New(seed), rand: rand.New(rand.NewPCG(seed, 2)),
		fileSize: 32 << 10, version: 1, records: map[uint64]record{}, witness: witness.InMemory(),
	}
}

// open kills the last process, and checks that the next one replays only true records, in order and, unless it
// reports damage, without gaps.
func (h *harness) open() (Recovery, error) {
	h.t.Helper()
	if h.host != nil {
		h.host.Kill()
	}
	h.host = h.sched.NewHost()
	var replayed []record
	log, found, err := Open(h.config(), func(version int, bytes []byte) { replayed = append(replayed, record{version, bytes}) })
	h.log, h.failure = log, nil
	if err != nil {
		return found, err
	}
	next := found.Start
	for _, got := range replayed {
		pos := binary.LittleEndian.Uint64(got.bytes)
		if want := h.records[pos]; got.version != want.version || !bytes.Equal(got.bytes, want.bytes) || pos < next || pos > next && !found.Damaged() {
			h.t.Fatalf("replayed a wrong record for position %d, expecting %d; %+v", pos, next, found)
		}
		next = pos + uint64(len(got.bytes))
	}
	if !found.Damaged() && next != found.End {
		h.t.Fatalf("replayed to %d; %+v", next, found)
	}
	return found, nil
}

func (h *harness) config() Config {
	return Config{
		FS: h.disk, Dir: testDir, Host: h.host, Witness: h.witness, Version: h.version, FileSize: h.fileSize,
		Background: scheduler.New(h.disk, h.host).For(host.Stream),
		Synced: func(pos uint64) {
			if pos <= h.acked || pos > h.log.End() || h.failure != nil {
				h.t.Fatalf("%d synced after %d, of %d; failure: %v", pos, h.acked, h.log.End(), h.failure)
			}
			h.acked = pos
		},
		Failed: func(err error) {
			if h.failure != nil {
				h.t.Fatalf("failed twice: %v and %v", h.failure, err)
			}
			h.failure = err
		},
	}
}

// reboot empties the machine's memory.
func (h *harness) reboot() { h.witness, h.appended = witness.InMemory(), 0 }

func (h *harness) cutPower() {
	h.disk.Crash()
	h.reboot()
}

func (h *harness) mustOpen() Recovery {
	h.t.Helper()
	found, err := h.open()
	if err != nil {
		h.t.Fatal(err)
	}
	return found
}

// openWhole requires every promise to have been kept.
func (h *harness) openWhole() Recovery {
	h.t.Helper()
	found := h.mustOpen()
	if !h.whole(found) {
		h.t.Fatalf("%+v, but %d was released, %d acknowledged and %d appended", found, h.released, h.acked, h.appended)
	}
	h.acked = found.End // what was replayed is durable
	return found
}

func (h *harness) whole(found Recovery) bool {
	return !found.Damaged() && !found.Forgot && found.Start <= h.released && found.End >= max(h.acked, h.appended)
}

// append adds a record that starts with its own position, unless the log has stopped.
func (h *harness) append(size int) {
	if h.log.Err() == nil {
		h.appendBytes(bytes.Repeat([]byte{byte(h.rand.Uint32())}, size))
	}
}

func (h *harness) appendBytes(rest []byte) {
	pos, size := h.log.End(), len(rest)
	head := binary.LittleEndian.AppendUint64(nil, pos)
	h.records[pos] = record{h.version, slices.Concat(head, rest)}
	if h.appended = h.log.Append(head, rest); h.appended != pos+uint64(len(head)+size) {
		h.t.Fatalf("%d bytes at %d end at %d", len(head)+size, pos, h.appended)
	}
}

func (h *harness) release() {
	h.released = h.acked
	h.log.Release(h.acked)
}

func (h *harness) settle() { h.sched.Run(10 * time.Millisecond) }

// work appends groups of every size, some larger than a file, and releases now and then.
func (h *harness) work(steps int, releasing bool) {
	for range steps {
		h.append(h.rand.IntN([]int{100, 100, 9000, 9000, 40000}[h.rand.IntN(5)]))
		h.sched.Run(time.Duration(h.rand.IntN(500)) * time.Microsecond)
		if releasing && h.rand.IntN(6) == 0 {
			h.release()
		}
	}
	h.settle()
}

func (h *harness) tryClose() (err error) {
	h.t.Helper()
	closed := false
	h.log.Close(func(result error) { err, closed = result, true })
	if !h.sched.RunUntil(func() bool { return closed }, time.Second) {
		h.t.Fatal("the log didn't close")
	}
	return err
}

func (h *harness) close() {
	h.t.Helper()
	if err := h.tryClose(); err != nil {
		h.t.Fatal(err)
	}
}
