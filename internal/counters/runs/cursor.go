package runs

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/vfs"
)

// A cursor is a place in one table of one run. A block is entries and their checksum, and an entry is:
//
//	the value's length << 3 | the gap's length - 1 | gap | the key's low bits (4) | value
//
// The gap is the key's high bits, less those of the entry before.
type cursor struct {
	run       *Run
	table     *table
	file      vfs.File
	readAhead int64

	window   []byte // the file's bytes from windowAt
	windowAt int64
	block    int    // the one in hand, plus 1
	rest     []byte // of its entries
	key      event.Hash
	value    []byte
}

func (c *cursor) enter(block int) error {
	from, to := c.table.offsets[block], c.table.offsets[block+1]
	if from < c.windowAt || to > c.windowAt+int64(len(c.window)) {
		if err := c.read(from, to); err != nil {
			c.window = c.window[:0]
			return err
		}
	}
	data := c.window[from-c.windowAt : to-c.windowAt]
	entries := data[:len(data)-checksumSize]
	if vfs.Checksum(0, entries) != binary.LittleEndian.Uint32(data[len(entries):]) {
		return c.run.damaged("wrong checksum at offset %d", from)
	}
	c.block, c.rest, c.key = block+1, entries, event.Hash{Hi: c.table.firsts[block]}
	c.step()
	return nil
}

const (
	// nearBy is how close look-ups must come for one read of the disk to serve several.
	nearBy = 64 << 10
	// A call of the kernel costs as much as copying so many bytes from the page cache.
	bytesPerCall = 8 << 10
)

// read fills the window with a block, and with those after it if they will probably be wanted.
// While look-ups keep coming closer than a call is worth, each read is twice the last.
func (c *cursor) read(from, to int64) error {
	last, gap := int64(len(c.window)), from-c.windowAt-int64(len(c.window))
	ahead, near := c.readAhead, last > 0 && from > c.windowAt && gap < nearBy
	if ahead == 0 && near {
		if gap < bytesPerCall/2 {
			ahead = min(2*last, nearBy)
		}
		c.moveWindow(from, to, ahead)
		if c.file.ReadCachedAt(c.window, from) == nil {
			return nil
		}
		ahead = nearBy
	}
	c.moveWindow(from, to, ahead)
	return c.run.read(c.file, c.window, from)
}

// moveWindow makes room for a block, and for more of the table if that takes up to some bytes in all.
func (c *cursor) moveWindow(from, to, bytes int64) {
	size := int(max(to, min(from+bytes, c.table.offsets[len(c.table.firsts)])) - from)
	c.window, c.windowAt, c.block = slices.Grow(c.window[:0], size)[:size], from, 0
}

// lengthsAt decodes the start of an entry. Values of one and of two bytes are both common, so it doesn't branch between those.
func lengthsAt(entry []byte) (lengths uint64, size int) {
	first, second := uint64(entry[0]), uint64(entry[1])
	if first&second >= 0x80 {
		return binary.Uvarint(entry)
	}
	return first&0x7f | second*(first&0x80), int(1 + first>>7)
}

// gapAt may read past the entries, into the checksum that follows them.
func gapAt(key []byte, lengths uint64) uint64 {
	return binary.LittleEndian.Uint64(key[:8]) & (math.MaxUint64 >> (56 - lengths%8*8))
}

// step moves to the block's next entry, which must exist.
func (c *cursor) step() {
	rest := c.rest
	lengths, n := lengthsAt(rest)
	lowAt := n + int(lengths%8) + 1
	end := lowAt + 4 + int(lengths/8)
	c.key.Hi += gapAt(rest[n:n+8:n+8], lengths)
	c.key.Lo = binary.LittleEndian.Uint32(rest[lowAt : lowAt+4 : lowAt+4])
	c.value, c.rest = rest[lowAt+4:end], rest[end:]
}

// next moves to the table's next entry, and reports whether there is one.
func (c *cursor) next() (bool, error) {
	switch {
	case len(c.rest) > 0:
		c.step()
		return true, nil
	case c.block == len(c.table.firsts):
		return false, nil
	}
	return true, c.enter(c.block)
}

// likelyBlock is about where a key is, since hashes are spread evenly.
func (t *table) likelyBlock(p place) int { return int(p.among(uint64(len(t.firsts)))) }

// blocksUpTo counts the blocks up to the one that would have a key. It searches outward from the likely one, which touches few cache lines.
func (t *table) blocksUpTo(key event.Hash, p place) int {
	from := t.likelyBlock(p)
	to := from
	for step := 1; from > 0 && t.firsts[from] > key.Hi; step *= 2 {
		from, to = max(from-step, 0), from
	}
	for step := 1; to < len(t.firsts) && t.firsts[to] <= key.Hi; step *= 2 {
		from, to = to, min(to+step, len(t.firsts))
	}
	return from + sort.Search(to-from, func(i int) bool { return t.firsts[from+i] > key.Hi })
}

// find returns a key's value, or nil. Keys that come in order share the reading of a block.
func (c *cursor) find(key event.Hash) ([]byte, error) {
	block := c.table.blocksUpTo(key, c.run.placeOf(key))
	if block == 0 {
		return nil, nil
	}
	return c.findIn(block-1, key)
}

func (c *cursor) findIn(block int, key event.Hash) ([]byte, error) {
	if block+1 != c.block || key.Less(c.key) {
		if err := c.enter(block); err != nil {
			return nil, err
		}
	}
	for c.key.Less(key) && len(c.rest) > 0 {
		c.skipBelow(key.Hi)
		c.step()
	}
	if c.key != key {
		return nil, nil
	}
	return c.value, nil
}

// skipBelow passes over entries with lesser high bits, but not the block's last. step must follow.
func (c *cursor) skipBelow(high uint64) {
	rest, at, reached := c.rest, 0, c.key.Hi
	for {
		lengths, n := lengthsAt(rest[at:])
		end, next := at+n+int(lengths%8+lengths/8)+5, reached+gapAt(rest[at+n:], lengths)
		if next >= high || end == len(rest) {
			break
		}
		at, reached = end, next
	}
	c.rest, c.key.Hi = rest[at:], reached
}
