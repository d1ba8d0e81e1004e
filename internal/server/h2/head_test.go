package h2

import (
	"bytes"
	"reflect"
	"testing"
)

// Blocks of HPACK. The first three indexes are a method, a scheme and a path.
const (
	addsA       = "\x83\x86\x84\x40\x01x\x01a" // which puts x: a first in the table
	addsB       = "\x83\x86\x84\x40\x01x\x01b"
	namesFirst  = "\x83\x86\x84\xbe"
	namesSecond = "\x83\x86\x84\xbf"
)

func TestARepeatedBlockFollowsTheTable(t *testing.T) {
	var r headReader
	r.init()
	for i, step := range []struct {
		block, want string
		repeatable  bool
	}{
		{addsA, "a", false}, {namesFirst, "a", true}, {namesFirst, "a", true},
		{addsB, "b", false}, {namesFirst, "b", true}, {namesSecond, "a", true},
		{addsB, "b", false}, {addsB, "b", false}, {namesSecond, "b", true},
	} {
		if err := r.read([]byte(step.block), true); err != nil || !r.valid() || r.head.Get("x") != step.want || r.repeatable() != step.repeatable {
			t.Fatalf("block %d gave %+v and %v", i, r.head, err)
		}
	}
}

// The input is fragments, which end in a comma if the block goes on, and otherwise in a line end.
func FuzzARepeatedBlockMeansWhatDecodingWouldFind(f *testing.F) {
	f.Add([]byte(addsA + "\n" + namesFirst + "\n" + namesFirst + "\n" + addsB + "\n" + namesFirst + "\n"))
	f.Add([]byte(addsA + "\n" + namesFirst + "\n" + namesFirst + ",\n" + namesFirst + "\n" + namesFirst + "\n\n\n"))
	f.Add([]byte(addsA + "\n" + namesFirst + "\n\x20\n" + namesFirst + "\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var quick, slow headReader
		quick.init()
		slow.init()
		for fragment := range bytes.SplitSeq(input, []byte("\n")) {
			fragment, goesOn := bytes.CutSuffix(fragment, []byte(","))
			slow.block = nil
			got, want := quick.read(fragment, !goesOn), slow.read(fragment, !goesOn)
			if (got == nil) != (want == nil) || quick.valid() != slow.valid() || !reflect.DeepEqual(quick.head, slow.head) {
				t.Fatalf("read %+v and %v; want %+v and %v", quick.head, got, slow.head, want)
			}
			if want != nil {
				return
			}
		}
	})
}
