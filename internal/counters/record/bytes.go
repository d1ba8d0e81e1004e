package record

import "encoding/binary"

// A record is its shape's tag, the time of its newest event in timeSize bytes, and each series behind its size.
// Buckets are counted back from that of the newest event.
const (
	timeSize     = 6
	mostHeadSize = binary.MaxVarintLen64 + timeSize
)

// uvarint returns a varint and where it ends. Records are checked when they are read from a disk, so this trusts them.
func uvarint(b []byte, at int) (v uint64, end int) {
	v = uint64(b[at])
	for next, shift := v, 7; next >= 0x80; shift += 7 {
		at++
		next = uint64(b[at])
		v += (next - 1) << (shift & 63) // the 1 takes away the last byte's high bit
	}
	return v, at + 1
}

// tagOf is uvarint for a record's start. Most tags take two bytes.
func tagOf(record []byte) uint64 {
	if record[0] >= 0x80 && record[1] < 0x80 {
		return uint64(record[0]&0x7f) | uint64(record[1])<<7
	}
	tag, _ := uvarint(record, 0)
	return tag
}

func zigzag(v int64) uint64   { return uint64(v<<1) ^ uint64(v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// split returns a record's newest time, and its series or else its single event. No bytes stand for an empty record.
func split(record []byte) (newest int64, body []byte, single bool) {
	time, end := headOf(record)
	return time &^ singleBit, record[end:], time&singleBit != 0
}

// headOf returns a record's time with its singleBit, and where that ends. With a tag of two bytes, as most have, the head is one word.
func headOf(record []byte) (time int64, end int) {
	if len(record) >= 8 {
		if word := binary.LittleEndian.Uint64(record); word&0x8080 == 0x80 {
			return int64(word >> 16), 8
		}
	} else if len(record) == 0 {
		return 0, 0
	}
	_, at := uvarint(record, 0)
	return int64(binary.LittleEndian.Uint32(record[at:])) | int64(binary.LittleEndian.Uint16(record[at+4:]))<<32, at + timeSize
}

// nextSeries takes one series off the front.
func nextSeries(series []byte) (body, rest []byte) {
	if len(series) == 0 {
		return nil, nil
	}
	size, at := uvarint(series, 0)
	end := at + int(size)
	return series[at:end], series[end:]
}

func appendHead(dst []byte, s *Shape, time int64) []byte {
	if s.tag>>7-1 < 0x7f { // it takes two bytes
		return binary.LittleEndian.AppendUint64(dst, s.tag&0x7f|0x80|s.tag>>7<<8|uint64(time)<<16)
	}
	dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, s.tag), uint32(time))
	return binary.LittleEndian.AppendUint16(dst, uint16(time>>32))
}

// endSeries fills in the size of a series, for which one byte was left at start.
func endSeries(dst []byte, start int) []byte {
	if size := len(dst) - start - 1; size < 0x80 {
		dst[start] = byte(size)
		return dst
	}
	return endLongSeries(dst, start)
}

func endLongSeries(dst []byte, start int) []byte {
	size := len(dst) - start - 1
	var room [binary.MaxVarintLen32]byte
	prefix := binary.AppendUvarint(room[:0], uint64(size))
	dst = append(dst, prefix[1:]...)
	copy(dst[start+len(prefix):], dst[start+1:])
	copy(dst[start:], prefix)
	return dst
}

// Newest returns the time of a record's newest event or trace.
func Newest(record []byte) int64 {
	time, _ := headOf(record)
	return time &^ singleBit
}

// Exact returns a record without whatever bytes follow it.
func (s *Shape) Exact(padded []byte) []byte {
	time, rest, single := split(padded)
	if single {
		return padded[:len(padded)-len(s.readSingle(new(Edit), time, rest))]
	}
	for range s.series {
		_, rest = nextSeries(rest)
	}
	return padded[:len(padded)-len(rest)]
}
