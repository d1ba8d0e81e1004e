package wire

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
)

// A Window asks for one feature of one row over part of its window. It is no part of the row, and so is never stored.
type Window struct {
	Row       int // its place in the frame
	Slot, Bit uint8
	Label     uint8 // comes back in its Chosen
	feature.Span
}

func appendWindows(dst []byte, windows []Window) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(windows)))
	for _, w := range windows {
		dst = append(binary.AppendUvarint(dst, uint64(w.Row)), w.Slot, w.Bit, w.Label)
		dst = codec.AppendUvarints(dst, uint64(w.From/feature.Second), uint64(w.To/feature.Second))
	}
	return dst
}

func readWindows(in *codec.Reader) []Window {
	readTime := func() int64 { return int64(min(in.Uvarint(), uint64(feature.NoEnd/feature.Second))) * feature.Second }
	var windows []Window
	for left := in.Count(); left > 0 && in.Err() == nil; left-- {
		windows = append(windows, Window{readPlace(in), in.Byte(), in.Byte(), in.Byte(), feature.Span{From: readTime(), To: readTime()}})
	}
	return windows
}

// readPlace reads a place in a list.
func readPlace(in *codec.Reader) int { return int(min(in.Uvarint(), 1<<30)) }

// Chosen is what a Window reads.
type Chosen struct {
	Label uint8
	Reading
}

// A Reading is one feature's number. If any of the flags is set, as in Figures, the number means nothing.
type Reading struct {
	Number                           int64
	Empty, Overflow, Erasing, Unsure bool
}

// These share a byte of a Chosen. Its feature's own figures say whether it is being erased.
const (
	chosenEmpty = 1 << iota
	chosenOverflow
	chosenUnsure
)

func appendChosen(dst []byte, chosen []Chosen) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(chosen)))
	for _, c := range chosen {
		flags := flagIf(c.Empty, chosenEmpty) | flagIf(c.Overflow, chosenOverflow) | flagIf(c.Unsure, chosenUnsure)
		dst = binary.AppendVarint(append(dst, c.Label, flags), c.Number)
	}
	return dst
}

func readChosen(dst []Chosen, in *codec.Reader) []Chosen {
	for left := in.Count(); left > 0 && in.Err() == nil; left-- {
		label, flags := in.Byte(), in.Byte()
		dst = append(dst, Chosen{label, Reading{
			Number: in.Varint(), Empty: flags&chosenEmpty != 0, Overflow: flags&chosenOverflow != 0, Unsure: flags&chosenUnsure != 0,
		}})
	}
	return dst
}

func appendChoices(dst []byte, choices []feature.Choice) []byte {
	dst = append(dst, byte(len(choices)))
	for _, c := range choices {
		dst = binary.AppendUvarint(dst, uint64(c.Feature))
		dst = binary.AppendVarint(append(dst, byte(c.From.Kind)), c.From.Millis)
		dst = binary.AppendVarint(append(dst, byte(c.To.Kind)), c.To.Millis)
	}
	return dst
}

func readChoices(in *codec.Reader) []feature.Choice {
	readBound := func() feature.Bound { return feature.Bound{Kind: feature.BoundKind(in.Byte()), Millis: in.Varint()} }
	count := in.Byte()
	if count > feature.MaxChosen {
		in.Fail()
		return nil
	}
	choices := make([]feature.Choice, count)
	for i := range choices {
		choices[i] = feature.Choice{Feature: readPlace(in), From: readBound(), To: readBound()}
	}
	return choices
}
