package inline

import (
	"math"
	"math/bits"
	"sync/atomic"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// MostCells is enough that few keys find theirs taken. A shard at peak has a few thousand copies pending.
const MostCells = 32 << 10

// Pending holds the copies that a replica has stored and its log hasn't brought yet. The zero value is empty.
//
// Nearly always a copy is the only one pending on its key. It then lies in the cell that the key's hash picks, which is
// all the memory that it touches. A key with several copies, or whose cell is taken, has a Queue instead.
type Pending struct {
	Cells int // how many to make for the first copy; rounded down to a power of two

	cells  []cell
	place  atomic.Uintptr          // their address, plus log2 of their number
	_      [prefetch.LineSize]byte // what follows changes often
	queues queues
}

// A cell fills one cache line.
type cell struct {
	keyHi, idHi uint64
	time        int64
	operandsHi  [feature.MaxOperands]uint64
	operandsLo  [feature.MaxOperands]uint32
	keyLo, idLo uint32
	sender      event.Sender // with the bit taken; 0 in a free cell
	newIn       Epoch        // if not 0, that batch view has neither the copy's id nor its members
	queues      uint8        // of the keys that pick this cell; once at its greatest, it stays there
	counts      uint8
}

const taken event.Sender = 1 << 31

// An Epoch numbers the states of the batch view. 0 is none.
type Epoch uint16

// Next returns the following epoch. Nothing is pending for long enough to see one come round again.
func (e Epoch) Next() Epoch { return max(e+1, 1) }

func (c *cell) has(key event.Hash) bool {
	return c.keyHi == key.Hi && c.keyLo == key.Lo && c.sender != 0
}

func (c *cell) put(key event.Hash, fact *feature.Fact) {
	c.keyHi, c.keyLo, c.idHi, c.idLo, c.time, c.counts = key.Hi, key.Lo, fact.ID.Hi, fact.ID.Lo, fact.Time, fact.Counts
	for i, operand := range fact.Operands {
		c.operandsHi[i], c.operandsLo[i] = operand.Hi, operand.Lo
	}
	c.newIn, c.sender = 0, fact.Sender|taken
}

func (c *cell) fact() feature.Fact {
	return feature.Fact{
		ID: event.Hash{Hi: c.idHi, Lo: c.idLo}, Time: c.time, Sender: c.sender &^ taken, Counts: c.counts,
		Operands: [...]event.Hash{{Hi: c.operandsHi[0], Lo: c.operandsLo[0]}, {Hi: c.operandsHi[1], Lo: c.operandsLo[1]}},
	}
}

func (c *cell) is(fact *feature.Fact) bool {
	return c.idHi == fact.ID.Hi && c.idLo == fact.ID.Lo && c.time == fact.Time && c.counts == fact.Counts &&
		c.sender == fact.Sender|taken &&
		c.operandsHi[0] == fact.Operands[0].Hi && c.operandsLo[0] == fact.Operands[0].Lo &&
		c.operandsHi[1] == fact.Operands[1].Hi && c.operandsLo[1] == fact.Operands[1].Lo
}

// noCell stands in until there are cells. Nothing writes to it.
var noCell cell

func (p *Pending) cell(key event.Hash) *cell {
	if p.cells == nil {
		return &noCell
	}
	return &p.cells[key.Lo&uint32(len(p.cells)-1)]
}

// Home returns the address of a key's cell. Unlike the other methods, it may run beside any of them.
func (p *Pending) Home(key event.Hash) uintptr {
	place := p.place.Load()
	log := place % prefetch.LineSize
	return place - log + uintptr(key.Lo)&(1<<log-1)*prefetch.LineSize
}

func (p *Pending) queueIn(c *cell, key event.Hash) *Queue {
	if c.queues == 0 {
		return nil
	}
	return p.queues.of(key)
}

// Queue returns a key's copies as a queue, or nil if it has none. It is valid until the key's last copy is removed.
func (p *Pending) Queue(key event.Hash) *Queue {
	c := p.cell(key)
	if !c.has(key) {
		return p.queueIn(c, key)
	}
	fact := c.fact()
	c.sender = 0
	return p.startQueue(c, key, &fact)
}

func (p *Pending) startQueue(c *cell, key event.Hash, fact *feature.Fact) *Queue {
	if c.queues < math.MaxUint8 {
		c.queues++
	}
	return p.queues.add(nil, key, fact)
}

// Add adds a copy and returns how many its key then has, or 0 if that very copy was there already.
func (p *Pending) Add(key event.Hash, fact *feature.Fact) int {
	if p.cells == nil {
		log := bits.Len(uint(p.Cells|1)) - 1
		p.cells = offheap.Zeroed[cell](1 << log)
		p.place.Store(prefetch.Address(&p.cells[0]) + uintptr(log))
	}
	if p.Lone(key, fact) != nil {
		return 0
	}
	switch c, q := p.cell(key), p.Queue(key); {
	case q != nil:
		if same, _ := p.Find(q, fact); same != nil {
			return 0
		}
		return p.queues.add(q, key, fact).Len()
	case c.sender != 0:
		p.startQueue(c, key, fact)
	default:
		c.put(key, fact)
	}
	return 1
}

// Lone returns nil unless a copy lies in its key's cell. Set the result to the epoch of a batch view that has neither
// the copy's id nor its members, and Remove will know that.
func (p *Pending) Lone(key event.Hash, fact *feature.Fact) (newIn *Epoch) {
	if c := p.cell(key); c.has(key) && c.is(fact) {
		return &c.newIn
	}
	return nil
}

// Remove takes a copy out, if it is there. If its prior in the batch view of some epoch is known, it sets that.
func (p *Pending) Remove(key event.Hash, fact *feature.Fact, prior *tally.Prior) (held bool, known Epoch) {
	c := p.cell(key)
	if c.has(key) && c.is(fact) {
		c.sender = 0
		if c.newIn != 0 {
			prior.Reset(fact)
		}
		return true, c.newIn
	}
	q := p.queueIn(c, key)
	same, _ := p.Find(q, fact)
	if same == nil {
		return false, 0
	}
	*prior, known = same.Prior, same.Epoch
	p.queues.remove(q, same)
	if q.length == 0 && c.queues < math.MaxUint8 {
		c.queues--
	}
	return true, known
}

// Bytes returns the memory in use.
func (p *Pending) Bytes() int64 { return int64(len(p.cells))*prefetch.LineSize + p.queues.bytes() }

// Free empties the set, and gives its memory back.
func (p *Pending) Free() {
	offheap.Free(p.cells)
	p.cells = nil
	p.place.Store(0)
	p.queues.free()
}
