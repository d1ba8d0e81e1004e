package columns

import (
	"encoding/binary"
	"math/bits"
)

// An idForm says how a row's id is stored.
type idForm uint8

const (
	noText    idForm = iota // a slim row's: only its hash
	anyText                 // what differs from the id before
	lowerUUID               // 16 bytes
	upperUUID
)

const (
	uuidSize     = 16
	uuidTextSize = 36
)

// gather swaps the digits of a UUID's version and variant, which vary little, with its last two. It is its own inverse.
func gather(uuid *[uuidSize]byte) {
	const version, variant, last = 6, 8, uuidSize - 1
	uuid[version], uuid[variant], uuid[last] = uuid[last]&0xf0|uuid[version]&0xf, uuid[last]<<4|uuid[variant]&0xf, uuid[version]&0xf0|uuid[variant]>>4
}

const (
	lowerDigits = "0123456789abcdef"
	upperDigits = "0123456789ABCDEF"
)

// formOf returns an id's form, and fills uuid if it is one.
func formOf(id []byte, uuid *[uuidSize]byte) idForm {
	if len(id) == 0 {
		return noText
	}
	if len(id) != uuidTextSize || id[8] != '-' || id[13] != '-' || id[18] != '-' || id[23] != '-' {
		return anyText
	}
	le := binary.LittleEndian
	var notLower, notUpper uint64
	for i, text := range [...]uint64{
		le.Uint64(id), uint64(le.Uint32(id[9:])) | uint64(le.Uint32(id[14:]))<<32, uint64(le.Uint32(id[19:])) | uint64(le.Uint32(id[24:]))<<32, le.Uint64(id[28:]),
	} {
		// Eight characters at a time are taken for digits, and spelled again to see whether they were.
		const each = 0x0101010101010101
		digits := (text&(0xf*each) + 9*(text>>6&each)) & (0xf * each)
		letters := (digits + 6*each) >> 4 & each
		upper := digits + '0'*each + ('A'-'9'-1)*letters
		notLower, notUpper = notLower|(text^(upper+('a'-'A')*letters)), notUpper|(text^upper)
		pairs := (digits<<4 | digits>>8) & 0x00ff00ff00ff00ff
		pairs = (pairs | pairs>>8) & 0x0000ffff0000ffff
		le.PutUint32(uuid[4*i:], uint32(pairs|pairs>>16))
	}
	switch {
	case notLower == 0:
		return lowerUUID
	case notUpper == 0:
		return upperUUID
	}
	return anyText
}

// sharedLength returns how many bytes two ids begin with alike.
func sharedLength(a, b []byte) (n int) {
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// spellings has each byte's two digits, in lower case and in upper.
var spellings = func() (pairs [2][256]uint16) {
	for upper, digits := range [...]string{lowerDigits, upperDigits} {
		for b := range pairs[upper] {
			pairs[upper][b] = uint16(digits[b>>4]) | uint16(digits[b&0xf])<<8
		}
	}
	return pairs
}()

// spell writes a UUID's text, in whole words, since the hash that reads it next would have to wait for single bytes.
func spell(text *[uuidTextSize]byte, uuid *[uuidSize]byte, form idForm) {
	pairs := &spellings[form&1]
	p := func(i int) uint64 { return uint64(pairs[uuid[i]]) }
	binary.LittleEndian.PutUint64(text[0:], p(0)|p(1)<<16|p(2)<<32|p(3)<<48)
	binary.LittleEndian.PutUint64(text[8:], '-'|p(4)<<8|p(5)<<24|'-'<<40|p(6)<<48)
	binary.LittleEndian.PutUint64(text[16:], p(7)|'-'<<16|p(8)<<24|p(9)<<40|'-'<<56)
	binary.LittleEndian.PutUint64(text[24:], p(10)|p(11)<<16|p(12)<<32|p(13)<<48)
	binary.LittleEndian.PutUint32(text[32:], uint32(p(14)|p(15)<<16))
}
