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

// nearBy is how close look-ups must come for one read to serve several.
const nearBy = 64 << 10

// read fills the window with a block, and with those after it if they will probably be wanted.
func (c *cursor) read(from, to int64) error {
	ahead, near := c.readAhead, len(c.window) > 0 && from > c.windowAt && from < c.windowAt+int64(len(c.window))+nearBy
	c.window, c.windowAt, c.block = slices.Grow(c.window[:0], int(to-from))[:to-from], from, 0
	if ahead == 0 && near {
		if c.file.ReadCachedAt(c.window, from) == nil {
			return nil
		}
		ahead = nearBy
	}
	size := int(max(to, min(from+ahead, c.table.offsets[len(c.table.firsts)])) - from)
	c.window = slices.Grow(c.window[:0], size)[:size]
	return c.run.read(c.file, c.window, from)
}

// step moves to the block's next entry, which must exist.
func (c *cursor) step() {
	lengths, n := uint64(c.rest[0]), 1
	if lengths >= 0x80 {
		lengths, n = binary.Uvarint(c.rest)
	}
	gapSize, key := lengths%8+1, c.rest[n:]
	gap := binary.LittleEndian.Uint64(key[:8]) & (math.MaxUint64 >> (64 - 8*gapSize)) // the checksum follows a short entry
	c.key = event.Hash{Hi: c.key.Hi + gap, Lo: binary.LittleEndian.Uint32(key[gapSize:])}
	c.value, c.rest = key[gapSize+4:][:lengths/8], key[gapSize+4+lengths/8:]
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

// blocksUpTo counts the blocks up to the one that would have a key.
func (t *table) blocksUpTo(key event.Hash) int {
	return sort.Search(len(t.firsts), func(i int) bool { return t.firsts[i] > key.Hi })
}

// find returns a key's value, or nil. Keys that come in order share the reading of a block.
func (c *cursor) find(key event.Hash) ([]byte, error) {
	block := c.table.blocksUpTo(key)
	if block == 0 {
		return nil, nil
	}
	if block != c.block || key.Less(c.key) {
		if err := c.enter(block - 1); err != nil {
			return nil, err
		}
	}
	for c.key.Less(key) && len(c.rest) > 0 {
		c.step()
	}
	if c.key != key {
		return nil, nil
	}
	return c.value, nil
}
