// Package inline is the request path's view of a shard: the copies that are pending, and those that are applied but
// not yet recomputed. It keeps the short windows, and the long-window increments that the stream hasn't consumed.
//
// An applied copy goes through two steps. Add records it, without I/O. Resolve decides what it adds to each
// feature, which needs to know what the batch view has. A key's copies are resolved in log order.
//
// Nothing here is safe for concurrent use.
package inline

import (
	"slices"
	"sort"
	"time"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A KeyRef numbers a generation's keys in the order that the log brought them. 0 is none.
type KeyRef table.Ref

// A CopyRef numbers a generation's copies likewise.
type CopyRef table.Ref

// A BusyRef numbers a generation's busy keys in the order that they became so.
type BusyRef table.Ref

// A Generation holds the copies of a run of log entries. It is dropped whole when a recompute has covered them.
type Generation struct {
	// Each log entry changes the fields before index, so they lie together.
	keys        table.Arena[keyState]
	copies      table.Arena[node]
	entries     table.Arena[Entry]
	retractions table.Arena[retraction]
	busy        table.Arena[busyKey]
	buckets     tally.Buckets
	lastEntry   Entry
	digest      uint64

	index       table.Index // of keys
	busyIDs     table.Index // of busy keys' copies
	busyMembers table.Index // of the copies that put busy keys' members in their latest buckets
	sameID      []CopyRef   // scratch
	scratch     tally.Totals

	BusyAfter int // a key with more copies gets indexes and buckets; at most 255
	families  []*feature.Family
}

// An Entry is a log entry that brought copies.
type Entry struct {
	Index uint64
	At    time.Duration // when it was applied
	Last  CopyRef
}

// A keyState fills one cache line.
type keyState struct {
	hi          uint64
	lo          uint32
	first, last CopyRef
	unresolved  CopyRef   // the oldest such copy; all later ones are unresolved too
	busy        table.Ref // set once the key has too many copies to walk
	family      uint16
	walked      uint8 // the number of copies, until the key is busy
	flags       uint8
	early       [8]CopyRef // its first copies, so that they can be prefetched side by side
}

const (
	keyBridged  = 1 << iota // a copy may have joined two events, so the key is exact only after a recompute
	keyDetached             // the stream's buckets for the key are void, and its increments all stay here
)

func (k *keyState) hash() event.Hash { return event.Hash{Hi: k.hi, Lo: k.lo} }

func (k *keyState) resolved(c CopyRef) bool { return k.unresolved == 0 || c < k.unresolved }

// A node is an applied copy, packed into one cache line.
type node struct {
	idHi       uint64
	time       int64
	operandsHi [feature.MaxOperands]uint64
	operandsLo [feature.MaxOperands]uint32
	idLo       uint32
	sender     event.Sender

	key         KeyRef
	prev, next  CopyRef // on the same key
	retractions table.Ref

	counts  uint8
	wins    uint8 // the features on which it is its event's first copy
	tallied uint8 // wins, without the distinct features in which its member was in that bucket or a later one
	flags   uint8
}

const (
	copyDecided  = 1 << iota // wins is set, for good
	copySpread               // see tally.Prior.Spread
	copyOfBusy               // its key was busy when it came, or became so
	copyMadeBusy             // the latter
)

func (n *node) id() event.Hash { return event.Hash{Hi: n.idHi, Lo: n.idLo} }

func (n *node) operand(i uint8) event.Hash {
	return event.Hash{Hi: n.operandsHi[i], Lo: n.operandsLo[i]}
}

func (n *node) fact() feature.Fact {
	return feature.Fact{
		ID: n.id(), Time: n.time, Sender: n.sender, Counts: n.counts, Operands: [...]event.Hash{n.operand(0), n.operand(1)},
	}
}

func (g *Generation) key(k KeyRef) *keyState { return g.keys.At(table.Ref(k)) }

func (g *Generation) node(c CopyRef) *node { return g.copies.At(table.Ref(c)) }

// Find returns a key, or 0.
func (g *Generation) Find(key event.Hash) KeyRef {
	for r := range g.index.Candidates(key.Hi) {
		if g.keys.At(r).hash() == key {
			return KeyRef(r)
		}
	}
	return 0
}

// AddKey adds a key that Find didn't find.
func (g *Generation) AddKey(family *feature.Family, key event.Hash) KeyRef {
	number := slices.Index(g.families, family)
	if number < 0 {
		number, g.families = len(g.families), append(g.families, family)
	}
	r, state := g.keys.New()
	state.hi, state.lo, state.family = key.Hi, key.Lo, uint16(number)
	g.index.Insert(key.Hi, r)
	return KeyRef(r)
}

// Add appends an unresolved copy.
func (g *Generation) Add(k KeyRef, fact *feature.Fact) CopyRef {
	state := g.key(k)
	r, n := g.copies.New()
	c := CopyRef(r)
	n.idHi, n.idLo, n.time, n.counts = fact.ID.Hi, fact.ID.Lo, fact.Time, fact.Counts
	for i, operand := range fact.Operands {
		n.operandsHi[i], n.operandsLo[i] = operand.Hi, operand.Lo
	}
	n.key, n.prev, n.sender = k, state.last, fact.Sender
	if state.last == 0 {
		state.first = c
	} else {
		g.node(state.last).next = c
	}
	state.last = c
	if state.unresolved == 0 {
		state.unresolved = c
	}
	g.digest += (state.hi ^ fact.ID.Hi) * uint64(2*r+1)
	g.noteCopy(k, c)
	return c
}

// EndEntry says that the copies added since the last call came from the log entry at index.
func (g *Generation) EndEntry(index uint64, now time.Duration) {
	if g.lastEntry.Last != g.Last() {
		_, entry := g.entries.New()
		*entry, g.lastEntry = Entry{index, now, g.Last()}, Entry{index, now, g.Last()}
	}
}

// LastEntry returns the last ended log entry that brought copies, or zero.
func (g *Generation) LastEntry() Entry { return g.lastEntry }

// EntryOf returns the ended log entry that brought a copy.
func (g *Generation) EntryOf(c CopyRef) (_ Entry, found bool) {
	if c > g.lastEntry.Last {
		return Entry{}, false
	}
	before := sort.Search(int(g.entries.Last()), func(i int) bool { return g.entries.At(table.Ref(i+1)).Last >= c })
	return *g.entries.At(table.Ref(before + 1)), true
}

// Last returns the newest copy, which is also the number of copies.
func (g *Generation) Last() CopyRef { return CopyRef(g.copies.Last()) }

// Keys returns the number of keys.
func (g *Generation) Keys() int { return int(g.keys.Last()) }

// Digest identifies the sequence of copies so far, and so what each BusyRef and CopyRef stands for.
func (g *Generation) Digest() uint64 { return g.digest + uint64(g.BusyAfter) }

// KeyOf returns a copy's key.
func (g *Generation) KeyOf(c CopyRef) KeyRef { return g.node(c).key }

// Fact returns a copy's fact.
func (g *Generation) Fact(c CopyRef) feature.Fact { return g.node(c).fact() }

// Next returns the next copy on the same key, or 0.
func (g *Generation) Next(c CopyRef) CopyRef { return g.node(c).next }

// Hash returns a key's hash.
func (g *Generation) Hash(k KeyRef) event.Hash { return g.key(k).hash() }

// Family returns a key's family.
func (g *Generation) Family(k KeyRef) *feature.Family { return g.families[g.key(k).family] }

// Free empties the generation, and gives its memory back.
func (g *Generation) Free() {
	g.lastEntry = Entry{}
	for _, part := range [...]interface{ Free() }{
		&g.index, &g.keys, &g.copies, &g.entries, &g.retractions, &g.busy, &g.busyIDs, &g.busyMembers, &g.buckets,
	} {
		part.Free()
	}
}

// Bytes returns the memory in use.
func (g *Generation) Bytes() int64 {
	return g.index.Bytes() + g.keys.Bytes() + g.copies.Bytes() + g.entries.Bytes() + g.retractions.Bytes() +
		g.busy.Bytes() + g.busyIDs.Bytes() + g.busyMembers.Bytes() + g.buckets.Bytes()
}
