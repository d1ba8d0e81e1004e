package wire

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
)

// Figures say what one row of a frame reads on one of its keys. They are laid out as:
//
//	row | slot, plus duplicateFlag and unusualFlag (1) | if unusual, the masks (4) and more flags (1) | any Chosen | a signed number for each feature
type Figures struct {
	Row       int // its place in the frame
	Slot      uint8
	Duplicate bool
	// These have a bit for each feature whose number means nothing. Erasing is by an erasure, and Unsure by displaced copies.
	Empty, Overflow, Erasing, Unsure uint8
	// Gone says that the replica no longer has the group. No numbers follow.
	Gone bool
	// Outranked says that one of the group's features goes by another copy of the row's id. Only a frame that Warns is told.
	Outranked bool
	// Chosen has what the frame's Windows read on the key.
	Chosen []Chosen
}

const (
	duplicateFlag = feature.MaxGroups << iota
	unusualFlag
)

// These follow the masks.
const (
	goneFlag = 1 << iota
	outrankedFlag
	chosenFlag
)

// flagIf returns a flag, or none.
func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// Append appends the figures and their numbers. A first_seen or last_seen is an event time.
func (f *Figures) Append(dst []byte, numbers []int64) []byte {
	head, more := f.Slot|flagIf(f.Duplicate, duplicateFlag), flagIf(f.Gone, goneFlag)|flagIf(f.Outranked, outrankedFlag)
	more |= flagIf(len(f.Chosen) > 0, chosenFlag)
	dst = binary.AppendUvarint(dst, uint64(f.Row))
	if f.Empty|f.Overflow|f.Erasing|f.Unsure|more == 0 {
		dst = append(dst, head)
	} else {
		dst = append(dst, head|unusualFlag, f.Empty, f.Overflow, f.Erasing, f.Unsure, more)
		if len(f.Chosen) > 0 {
			dst = appendChosen(dst, f.Chosen)
		}
	}
	for _, number := range numbers {
		if uint64(number) < 0x40 { // as most counts are
			dst = append(dst, byte(number<<1))
		} else {
			dst = binary.AppendVarint(dst, number)
		}
	}
	return dst
}

// Read reads all but the numbers.
func (f *Figures) Read(in *codec.Reader) {
	row, head := readPlace(in), in.Byte()
	*f = Figures{Row: row, Slot: head % feature.MaxGroups, Duplicate: head&duplicateFlag != 0, Chosen: f.Chosen[:0]}
	if head&unusualFlag != 0 {
		f.Empty, f.Overflow, f.Erasing, f.Unsure = in.Byte(), in.Byte(), in.Byte(), in.Byte()
		more := in.Byte()
		f.Gone, f.Outranked = more&goneFlag != 0, more&outrankedFlag != 0
		if more&chosenFlag != 0 {
			f.Chosen = readChosen(f.Chosen, in)
		}
	}
}

// Reading returns one feature's, given its number.
func (f *Figures) Reading(bit int, number int64) Reading {
	has := func(mask uint8) bool { return mask>>bit&1 != 0 }
	return Reading{number, has(f.Empty), has(f.Overflow), has(f.Erasing), has(f.Unsure)}
}
