package coldstore

import (
	"encoding/binary"
	"math"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
)

const (
	checksumSize    = 4
	entryHeaderSize = event.HashSize + 4 // key and expiry; the value's length follows
)

// checksum covers the bytes and where they belong, so that a block in the wrong place or file fails too.
func checksum(data []byte, segmentID uint64, offset int64) uint32 {
	return vfs.Checksum(uint32(segmentID*0x9e3779b1)^uint32(offset), data)
}

// An expiry is a time in whole Unix seconds.
type expiry uint32

const never = expiry(math.MaxUint32)

// expiryAt rounds up, so that no value goes early.
func expiryAt(ms int64) expiry {
	return expiry((min(max(ms, 0), int64(never)*1000) + 999) / 1000)
}

// horizonAt returns the lowest expiry that is still alive at a time.
func horizonAt(ms int64) expiry { return expiry(min(max(ms, 0)/1000+1, int64(never))) }

// An entry is one key's record in a block.
type entry struct {
	key     event.Hash
	expires expiry
	value   []byte
}

func (e *entry) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(e.key.Append(dst), uint32(e.expires))
	return append(binary.AppendUvarint(dst, uint64(len(e.value))), e.value...)
}

// decode reads the entry that starts block, without copying its value, and returns what follows it.
func (e *entry) decode(block []byte) (rest []byte, ok bool) {
	if len(block) <= entryHeaderSize {
		return nil, false
	}
	size, width := uint64(block[entryHeaderSize]), 1
	if size >= 0x80 {
		size, width = binary.Uvarint(block[entryHeaderSize:])
	}
	if width <= 0 || size > uint64(len(block)-entryHeaderSize-width) {
		return nil, false
	}
	e.key = event.ReadHash(block)
	e.expires = expiry(binary.LittleEndian.Uint32(block[event.HashSize:]))
	rest = block[entryHeaderSize+width:]
	e.value = rest[:size:size]
	return rest[size:], true
}

// seek skips the entries below key and returns the block from there on. If that isn't empty, e is its first entry.
func (e *entry) seek(block []byte, key event.Hash) (from []byte, ok bool) {
	for len(block) > entryHeaderSize && binary.BigEndian.Uint64(block) < key.Hi {
		size := int(block[entryHeaderSize])
		if size >= 0x80 || entryHeaderSize+size >= len(block) {
			break // only short values take this fast path
		}
		block = block[entryHeaderSize+1+size:]
	}
	for len(block) > 0 {
		rest, ok := e.decode(block)
		if !ok || !e.key.Less(key) {
			return block, ok
		}
		block = rest
	}
	return nil, true
}
