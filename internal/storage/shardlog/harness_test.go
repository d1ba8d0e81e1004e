package shardlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/velocity/internal/storage/simfs"
)

const testDir = "/data/shard"

var testOptions = Options{FileSize: 16 << 10, Codec: testCodec{}}

// noise doesn't compress, so entries of it keep their size on disk.
var noise = func() []byte {
	data := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

// A model is the naive twin of a log. It never expires anything.
type model struct {
	seq     uint64
	state   State
	base    Entry // just before entries
	entries []Entry
}

func (m *model) last() uint64 { return m.base.Index + uint64(len(m.entries)) }

func (m *model) at(index uint64) Entry {
	if index == m.base.Index {
		return m.base
	}
	return m.entries[index-m.base.Index-1]
}

// A harness makes random changes to a log, and remembers the model after each.
type harness struct {
	t       *testing.T
	disk    *simfs.FS
	rand    *rand.Rand
	log     *Log
	history []model // by seq
	acked   uint64
	expired uint64 // no index from here on was allowed to go

	largeOneIn int // of so many entries, one is up to 1.5 MB; 1 means none

	version    byte // that the log is allowed
	keepsWaste bool
	haste      bool // in appendEight
}

func newHarness(t *testing.T, seed uint64) *harness {
	return &harness{t: t, disk: simfs.New(seed), rand: rand.New(rand.NewPCG(seed, 2)), history: []model{{}}, largeOneIn: 1}
}

// anyHarness has the log in columns on half the seeds, and joins nearly all files on half of those.
func anyHarness(t *testing.T, seed uint64) *harness {
	h := newHarness(t, seed)
	if seed%2 == 1 {
		h.version, h.keepsWaste = versionWithColumns, seed%4 == 1
	}
	return h
}

func (h *harness) open() (err error) {
	options := testOptions
	options.KeepsWaste = h.keepsWaste
	if h.log, err = Open(h.disk, testDir, options); err == nil {
		h.log.AllowVersion(h.version)
	}
	return err
}

// openWhole requires everything acknowledged, and carries on from what it finds.
func (h *harness) openWhole() {
	h.t.Helper()
	if err := h.open(); err != nil {
		h.t.Fatal(err)
	}
	if h.log.Seq() < h.acked {
		h.t.Fatalf("opened at change %d, but %d was acknowledged", h.log.Seq(), h.acked)
	}
	h.must(h.verify())
	h.acked = h.log.Seq()
	h.history = h.history[:h.acked+1]
}

func (h *harness) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

// verify compares the log with the model of its Seq. Wrong contents end the test; it returns only Scan's errors.
func (h *harness) verify() error {
	h.t.Helper()
	l, m := h.log, &h.history[h.log.Seq()]
	if !reflect.DeepEqual(l.State(), m.state) || l.Last() != m.last() {
		h.t.Fatalf("state %+v to %d, want %+v to %d", l.State(), l.Last(), m.state, m.last())
	}
	if l.First() <= m.base.Index || l.First() > max(m.base.Index+1, h.expired) {
		h.t.Fatalf("starts at %d, with base %d and expiry before %d", l.First(), m.base.Index, h.expired)
	}
	for index := l.First() - 1; index <= l.Last(); index++ {
		if term, ok := l.Term(index); !ok || term != m.at(index).Term {
			h.t.Fatalf("entry %d has term %d (%v), want %d", index, term, ok, m.at(index).Term)
		}
	}
	if err := h.verifyScan(m, l.First(), l.Last()); err != nil {
		return err
	}
	if err := h.verifyRead(m); err != nil {
		return err
	}
	h.verifyFind(m)
	if err := h.verifyScanFor(m); err != nil {
		return err
	}
	from := l.First() + h.rand.Uint64N(l.Last()-l.First()+2)
	return h.verifyScan(m, from, min(l.Last(), from+h.rand.Uint64N(8)))
}

func (h *harness) verifyRead(m *model) error {
	var indexes []uint64
	for index := h.log.First(); index <= h.log.Last(); index++ {
		if h.rand.IntN(4) == 0 {
			indexes = append(indexes, index)
		}
	}
	err := h.log.Read(indexes, func(e Entry) error {
		h.mustEqual(e, m.at(indexes[0]))
		indexes = indexes[1:]
		return nil
	})
	if err == nil && len(indexes) > 0 {
		h.t.Fatalf("a read left out %v", indexes)
	}
	return err
}

func (h *harness) mustEqual(e, want Entry) {
	if e.Index != want.Index || e.Term != want.Term || e.Type != want.Type || !bytes.Equal(e.Data, want.Data) {
		h.t.Fatalf("got a wrong entry (index %d, term %d) for %d", e.Index, e.Term, want.Index)
	}
}

func (h *harness) verifyScan(m *model, from, to uint64) error {
	next := from
	err := h.log.Scan(from, to, func(e Entry) error {
		h.mustEqual(e, m.at(next))
		next++
		return nil
	})
	if err == nil && next != to+1 {
		h.t.Fatalf("scan of %d to %d stopped before %d", from, to, next)
	}
	return err
}

// work makes random changes until one fails.
func (h *harness) work(steps int) (err error) {
	for ; steps > 0 && err == nil; steps-- {
		switch n := h.rand.IntN(100); {
		case n < 2:
			err = h.reset()
		case n < 10:
			keepFrom := h.rand.Uint64N(h.log.Last() + 2)
			h.expired = max(h.expired, keepFrom)
			err = h.log.Expire(h.log.State().Time-h.rand.Int64N(10), keepFrom)
		case n < 22:
			err = h.log.Archive.Seal(func() {})
		case n < 40:
			err = h.log.Archive.Pack(testPacking, func() {})
		case n < 42:
			err = h.log.Archive.StopPacking(n%2 == 0, func() {})
		default:
			err = h.append()
		}
	}
	return err
}

func (h *harness) append() error {
	m := h.history[h.acked]
	first := m.last() + 1
	count := h.rand.IntN(5)
	if count > 0 && h.rand.IntN(5) == 0 { // a new leader
		m.state.Term++
		first -= h.rand.Uint64N(m.last() - m.state.Commit + 1)
	}
	var entries []Entry
	for i := range uint64(count) {
		kind, size := byte(h.rand.Uint32()), h.rand.IntN(3000)
		if h.rand.IntN(h.largeOneIn) == 1 {
			size <<= h.rand.IntN(10)
		}
		data := noise[int(kind)<<10:][:size]
		if kind%8 == 0 {
			data = bytes.Repeat([]byte{kind}, size)
		}
		entries = append(entries, Entry{Index: first + i, Term: m.state.Term, Type: uint8(h.rand.IntN(3)), Data: data})
	}
	m.entries = slices.Concat(m.entries[:first-m.base.Index-1], entries)
	if h.rand.IntN(3) == 0 {
		m.state.Commit += h.rand.Uint64N(m.last() - m.state.Commit + 1)
	}
	return h.store(m, func(s State) error { return h.log.append(entries, s, m.seq%5 == 0) })
}

func (h *harness) reset() error {
	m := h.history[h.acked]
	m.base, m.entries = Entry{Index: h.rand.Uint64N(100), Term: m.state.Term}, nil
	m.state.Commit = m.base.Index
	m.state.RaftID++
	return h.store(m, func(s State) error { return h.log.Reset(m.base.Index, m.base.Term, s) })
}

// store notes the model that a change leads to, and makes the change.
func (h *harness) store(m model, change func(State) error) error {
	m.seq++
	m.state.Time++
	if m.state.Note = nil; m.seq%3 != 0 {
		m.state.Note = fmt.Append(nil, "note ", m.seq)
	}
	s := m.state
	s.Meta = nil
	if h.rand.IntN(8) == 0 {
		s.Meta = fmt.Append(nil, "meta ", m.seq)
		m.state.Meta = s.Meta
	}
	h.history = append(h.history[:m.seq], m)
	err := change(s)
	if err == nil {
		h.acked = m.seq
	}
	return err
}
