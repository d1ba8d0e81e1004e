// Package frame is the checksummed unit that the write-ahead log and the shard logs are made of:
//
//	CRC-32C of the rest (4) | body length (4) | salt (8) | body
//
// The salt belongs to one use of one file, so a frame left over from another never passes for a new one.
package frame

import (
	"encoding/binary"
	"io"
	"slices"

	"example.com/velocity/internal/storage/vfs"
)

const (
	// HeaderSize is the room that a writer leaves before the body.
	HeaderSize = 16
	// MaxBody is the longest body that a writer may finish.
	MaxBody = 1 << 30
)

// Finish fills in the header at the start of frame, whose other bytes are the body.
func Finish(frame []byte, salt uint64) {
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-HeaderSize))
	binary.LittleEndian.PutUint64(frame[8:], salt)
	binary.LittleEndian.PutUint32(frame, vfs.Checksum(0, frame[4:]))
}

// FinishHeader is Finish for a body that is no longer in memory, given its size and its own checksum.
func FinishHeader(header []byte, size int, bodySum uint32, salt uint64) {
	binary.LittleEndian.PutUint32(header[4:], uint32(size))
	binary.LittleEndian.PutUint64(header[8:], salt)
	// A CRC is linear: the header's share of it is what the header leaves after as many zeros as the body has bytes.
	share := ^vfs.Checksum(0, header[4:HeaderSize])
	for ; size > 0; size -= len(zeros) {
		share = vfs.Checksum(share, zeros[:min(size, len(zeros))])
	}
	binary.LittleEndian.PutUint32(header, ^share^bodySum)
}

var zeros [16 << 10]byte

// Header returns what the header at the start of data says, unchecked.
func Header(data []byte) (bodySize int, salt uint64) {
	return int(binary.LittleEndian.Uint32(data[4:])), binary.LittleEndian.Uint64(data[8:])
}

// Body returns the body of the frame at the start of data, if an intact one with this salt is there.
func Body(data []byte, salt uint64) (body []byte, ok bool) {
	if len(data) < HeaderSize || binary.LittleEndian.Uint64(data[8:]) != salt {
		return nil, false
	}
	end := HeaderSize + int64(binary.LittleEndian.Uint32(data[4:]))
	if end > int64(len(data)) || binary.LittleEndian.Uint32(data) != vfs.Checksum(0, data[4:end]) {
		return nil, false
	}
	return data[HeaderSize:end:end], true
}

// Padded rounds a size up to whole blocks. Frames that are synced apart share no block, so tearing one spares the other.
func Padded(size int) int { return (size + vfs.BlockSize - 1) / vfs.BlockSize * vfs.BlockSize }

// Pad appends zeros up to a whole number of blocks.
func Pad(frame []byte) []byte { return append(frame, make([]byte, Padded(len(frame))-len(frame))...) }

// EachPadded visits every intact frame that starts on a block boundary, also after damage. end includes the padding.
// It holds one frame at a time, so a body is valid only during its visit.
func EachPadded(file *io.SectionReader, salt uint64, visit func(start, end int, body []byte) error) (err error) {
	var data []byte
	for start := 0; start < int(file.Size()); {
		if data, err = readAt(file, start, salt, data); err != nil {
			return err
		}
		body, ok := Body(data, salt)
		end := start + Padded(HeaderSize+len(body))
		if ok {
			if err := visit(start, end, body); err != nil {
				return err
			}
		}
		start = end
	}
	return nil
}

// readAt reads the block at start into buf, and the rest of the frame if the block seems to begin one.
func readAt(file *io.SectionReader, start int, salt uint64, buf []byte) ([]byte, error) {
	left := int(file.Size()) - start
	block := min(vfs.BlockSize, left)
	buf = slices.Grow(buf[:0], block)[:block]
	if _, err := file.ReadAt(buf, int64(start)); err != nil || block < HeaderSize {
		return buf, err
	}
	size := HeaderSize + int(binary.LittleEndian.Uint32(buf[4:]))
	if binary.LittleEndian.Uint64(buf[8:]) != salt || size <= block || size > left {
		return buf, nil
	}
	buf = slices.Grow(buf, size-block)[:size]
	_, err := file.ReadAt(buf[block:], int64(start+block))
	return buf, err
}
