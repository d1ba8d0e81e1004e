package legacy

import (
	"sync/atomic"
	"time"
	"unsafe"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

const (
	leastRows    = 1 << 10
	chainsPerRow = 8
)

// A share is what one shard has to log of one copy of an event.
type share struct {
	copy     event.CopyID
	sender   event.Sender
	families event.FamilyMask
	home     bool
}

func shareOf(row *event.Row) share {
	return share{row.Event.Copy, row.Event.Sender, row.Families, row.Flags&event.Home != 0}
}

func (s *share) flags() event.RowFlags {
	if s.home {
		return event.Home
	}
	return 0
}

func (s *share) imported() bool { return s.sender == 0 }

func (s *share) hash() uint64 { return s.copy.Hi ^ uint64(s.copy.Variant^uint32(s.sender)) }

func (s *share) covers(other *share) bool {
	return s.copy == other.copy && s.sender == other.sender && other.families&^s.families == 0 && (s.home || !other.home)
}

type pendingRow struct {
	share
	orderedIn uint32 // the round in which this replica proposed it
	appliedAt uint64 // zero while pending
	encoded   []byte // the whole event, while pending
	receipt   receipt
	arrived   time.Duration
	older     uint64 // the position of the previous row in its hash chain
}

// pendingRows is a ring of rows in order of arrival. Those before head are applied, and stay until they are overwritten,
// so that a request which the log overtook is recognised. Positions start at 1.
type pendingRows struct {
	rows      []pendingRow
	chains    []uint32 // by hash, the low bits of the newest row's position. Most are stale, so most searches read no row
	head, end uint64   // the oldest pending row, and one past the newest row
	widest    int      // the greatest span since the last shrink
	// lastApplied is the latest entry with a row. A replica that reopens must get that far again.
	lastApplied    uint64
	appliedArrival time.Duration // when the newest row that is applied had arrived

	// These are read without the lock, so they keep away from the fields that change.
	_         [prefetch.LineSize]byte
	chainsAt  atomic.Uintptr
	chainMask atomic.Uint64
	_         [prefetch.LineSize]byte
}

func (p *pendingRows) at(position uint64) *pendingRow { return &p.rows[position&uint64(len(p.rows)-1)] }

// span counts the rows from the oldest pending one on.
func (p *pendingRows) span() int { return int(p.end - p.head) }

func (p *pendingRows) chain(s *share) *uint32 {
	return &p.chains[s.hash()&uint64(len(p.chains)-1)]
}

func (p *pendingRows) newest(s *share) uint64 { return p.end - uint64(uint32(p.end)-*p.chain(s)) }

// chainAddress returns where a copy's chain probably is. It needs no lock.
func (p *pendingRows) chainAddress(s *share) uintptr {
	return p.chainsAt.Load() + uintptr(s.hash()&p.chainMask.Load())*unsafe.Sizeof(p.chains[0])
}

// prefetchRow lists the newest row of a copy's chain.
func (p *pendingRows) prefetchRow(lines *prefetch.List, s *share) {
	if p.rows == nil {
		return
	}
	if position := p.newest(s); p.holds(position) {
		prefetch.WriteItem(lines, p.at(position))
	}
}

// prefetchNext lists where the next rows will go.
func (p *pendingRows) prefetchNext(lines *prefetch.List, rows int) {
	for i := range min(rows, len(p.rows)) {
		prefetch.WriteItem(lines, p.at(p.end+uint64(i)))
	}
}

// prefetchEvents starts loading the events of some rows, and as many rows after those.
func (p *pendingRows) prefetchEvents(from, rows uint64) {
	var lines prefetch.List
	for position := from; position < min(from+rows, p.end); position++ {
		lines.ReadBytes(p.at(position).encoded)
		lines.ReadAll(prefetch.Address(p.at(position+rows)), unsafe.Sizeof(pendingRow{}))
	}
	lines.Issue()
}

func (p *pendingRows) holds(position uint64) bool {
	return position != 0 && p.end-position-1 < uint64(len(p.rows))
}

// find returns the newest row that covers s, or nil.
func (p *pendingRows) find(s *share) *pendingRow {
	if p.rows == nil {
		return nil
	}
	for position := p.newest(s); p.holds(position); position = p.at(position).older {
		if row := p.at(position); row.covers(s) {
			return row
		}
	}
	return nil
}

// add returns a new row, which is valid until the next.
func (p *pendingRows) add(s *share, encoded []byte, arrived time.Duration) *pendingRow {
	if 2*p.span() >= len(p.rows) {
		p.resize(max(leastRows, 2*len(p.rows)))
	}
	row := p.link(s)
	row.encoded, row.arrived = encoded, arrived
	p.widest = max(p.widest, p.span())
	return row
}

func (p *pendingRows) link(s *share) *pendingRow {
	row := p.at(p.end)
	*row = pendingRow{}
	row.share = *s
	if older := p.newest(s); older != p.end {
		row.older = older
	}
	*p.chain(s) = uint32(p.end)
	p.end++
	return row
}

// resize keeps the rows from head on, at their positions.
func (p *pendingRows) resize(size int) {
	old := pendingRows{rows: p.rows, head: p.head, end: p.end}
	p.head = max(p.head, 1)
	p.rows, p.chains, p.end = make([]pendingRow, size), make([]uint32, chainsPerRow*size), p.head
	p.chainsAt.Store(prefetch.Address(&p.chains[0]))
	p.chainMask.Store(uint64(len(p.chains) - 1))
	for position := old.head; position < old.end; position++ {
		from := old.at(position)
		row := p.link(&from.share)
		from.older = row.older
		*row = *from
	}
}

// shrink gives back the memory of a past backlog.
func (p *pendingRows) shrink() {
	if len(p.rows) > max(leastRows, 8*p.widest) {
		p.resize(len(p.rows) / 2)
	}
	p.widest = p.span()
}

// applied marks the rows that a logged one covers.
func (p *pendingRows) applied(s *share, index uint64) {
	if p.rows == nil {
		p.resize(leastRows)
	}
	p.lastApplied = max(p.lastApplied, index) // a request that comes after the row is acknowledged on its strength
	known := false
	for position := p.newest(s); p.holds(position); position = p.at(position).older {
		if row := p.at(position); s.covers(&row.share) {
			row.appliedAt, row.encoded, row.receipt, known = index, nil, receipt{}, true
			p.appliedArrival = max(p.appliedArrival, row.arrived)
		}
	}
	if !known && !s.imported() && 2*p.span() < len(p.rows) {
		p.link(s).appliedAt = index
	}
	for p.head < p.end && p.at(p.head).appliedAt != 0 {
		p.head++
	}
}

// forgetApplied is for a replica that has lost the log in which they were applied.
func (p *pendingRows) forgetApplied() {
	for i := range p.rows {
		if p.rows[i].appliedAt != 0 {
			p.rows[i].share = share{}
		}
	}
	p.lastApplied = 0
}

// each visits the rows that are still pending.
func (p *pendingRows) each(visit func(*pendingRow)) {
	for position := p.head; position < p.end; position++ {
		if row := p.at(position); row.appliedAt == 0 {
			visit(row)
		}
	}
}

// decode returns a pending row's event, which was checked when it arrived.
func (row *pendingRow) decode(e *event.Event) *event.Event {
	_ = e.Decode(row.encoded)
	return e
}
