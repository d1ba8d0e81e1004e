package wal

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/host/simhost"
)

const testDir = "/data/wal"

// A harness runs one process after another on the same disk, and knows what each was promised.
type harness struct {
	t     *testing.T
	disk  *simfs.FS
	sched *simhost.Scheduler
	host  *simhost.Host
	rand  *rand.Rand
	log   *Log

	fileSize int64

	records                 map[uint64][]byte // by position
	synced, acked, released uint64
	failures                int
}

func newHarness(t *testing.T, seed uint64) *harness {
	return &harness{
		t: t, disk: simfs.New(seed), sched: simhost.New(seed), rand: rand.New(rand.NewPCG(seed, 2)),
		fileSize: 32 << 10, records: map[uint64][]byte{},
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
	var replayed [][]byte
	cfg := Config{FS: h.disk, Dir: testDir, Host: h.host, FileSize: h.fileSize, Synced: func(pos uint64) { h.synced = pos }}
	log, found, err := Open(cfg, func(record []byte) { replayed = append(replayed, record) })
	h.log = log
	if err != nil {
		return found, err
	}
	next := found.Start
	for _, record := range replayed {
		pos := binary.LittleEndian.Uint64(record)
		if !bytes.Equal(record, h.records[pos]) || pos < next || pos > next && !found.Damaged {
			h.t.Fatalf("replayed a wrong record for position %d, expecting %d; %+v", pos, next, found)
		}
		next = pos + uint64(len(record))
	}
	if !found.Damaged && next != found.End {
		h.t.Fatalf("replayed to %d; %+v", next, found)
	}
	return found, nil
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
		h.t.Fatalf("%+v, but %d was released and %d acknowledged", found, h.released, h.acked)
	}
	h.acked = found.End // what was replayed is durable
	return found
}

func (h *harness) whole(found Recovery) bool {
	return !found.Damaged && found.Start <= h.released && found.End >= h.acked
}

// append adds a record that starts with its own position.
func (h *harness) append(size int) {
	pos := h.log.End()
	record := append(binary.LittleEndian.AppendUint64(nil, pos), bytes.Repeat([]byte{byte(h.rand.Uint32())}, size)...)
	end := pos + uint64(len(record))
	h.records[pos] = record
	h.log.Append(record, func(err error) {
		if err != nil {
			h.failures++
			return
		}
		if pos != h.acked || h.synced < end {
			h.t.Fatalf("record %d to %d acknowledged after %d, with %d synced", pos, end, h.acked, h.synced)
		}
		h.acked = end
	})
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

func (h *harness) close() {
	h.t.Helper()
	if err := h.log.Close(); err != nil {
		h.t.Fatal(err)
	}
}
