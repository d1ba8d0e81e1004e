package inline

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// evictedShare of a worker's room remembers about twice as many keys as are resident.
	evictedShare = 24
	// With keysPerWord, a full generation errs for one key in 30.
	keysPerWord = 8
)

// evictedKeys is a Bloom filter of the keys that a worker has evicted lately. Any other absent key has been absent for long,
// so it is in none of the newer runs, which are most of them. This one filter thus stands in for all of theirs.
//
// It is in parts like the table, and each has two generations. So forgetting the older one takes no time.
type evictedKeys struct {
	// forgottenThrough is how far the runs went when a key that the filter lacks last became absent.
	forgottenThrough uint64
	bytes            int64
	parts            []evictedPart // nil until a key is evicted
}

type evictedPart struct {
	cells []evictedCell
	// The newer generation has so many keys, and began when the runs went so far.
	keys  int
	began uint64
	_     [24]byte // so that it lies in one cache line
}

type evictedCell struct{ newer, older uint64 }

const evictedCellSize = 16

// cell goes by the same bits as a key's slot, so eviction fills the cells in sequence.
func (p *evictedPart) cell(key event.Hash) *evictedCell {
	return &p.cells[uint64(uint32(key.Hi))*uint64(len(p.cells))>>32]
}

// bitsOf uses none of the bits that choose a key's worker, part or cell.
func bitsOf(key event.Hash) uint64 {
	return 1<<(key.Lo&63) | 1<<(key.Lo>>6&63) | 1<<(key.Lo>>12&63) | 1<<(key.Lo>>18&63)
}

// add takes a key that is evicted while the runs go through some entry. The whole filter should take about size bytes.
func (e *evictedKeys) add(key event.Hash, through uint64, size int64) {
	if e.parts == nil {
		e.parts = make([]evictedPart, 1<<partBits)
	}
	p := &e.parts[partNumber(key)]
	if p.keys >= keysPerWord*len(p.cells) {
		e.renew(p, through, max(int(size>>partBits/evictedCellSize), 1))
	}
	p.cell(key).newer |= bitsOf(key)
	p.keys++
}

// renew starts a generation. A part that has far from the right number of cells forgets both of the last.
func (e *evictedKeys) renew(p *evictedPart, through uint64, cells int) {
	forgotten := p.began
	if 2*len(p.cells) < cells || len(p.cells) > 2*cells {
		if p.keys > 0 {
			forgotten = through
		}
		e.bytes += evictedCellSize * int64(cells-len(p.cells))
		offheap.Free(p.cells)
		p.cells = offheap.Zeroed[evictedCell](offheap.ForRequests, cells)
	}
	for i, c := range p.cells {
		p.cells[i] = evictedCell{older: c.newer}
	}
	e.forgottenThrough = max(e.forgottenThrough, forgotten)
	if p.keys > 0 { // otherwise no key went before this generation
		p.keys, p.began = 0, through
	}
}

// cellOf returns nil if no key of that part has been evicted.
func (e *evictedKeys) cellOf(key event.Hash) *evictedCell {
	if e.parts == nil || e.parts[partNumber(key)].cells == nil {
		return nil
	}
	return e.parts[partNumber(key)].cell(key)
}

func (e *evictedKeys) mayHave(key event.Hash) bool {
	c, bits := e.cellOf(key), bitsOf(key)
	return c != nil && (c.newer&bits == bits || c.older&bits == bits)
}

func (e *evictedKeys) isEmpty() bool { return e.parts == nil }

func (e *evictedKeys) prefetchCell(lines *prefetch.Burst, key event.Hash) {
	if c := e.cellOf(key); c != nil {
		lines.Add(prefetch.First(c))
	}
}

func (e *evictedKeys) release() {
	for i := range e.parts {
		offheap.Free(e.parts[i].cells)
	}
	*e = evictedKeys{}
}
