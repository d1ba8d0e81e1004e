package frame

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"example.com/velocity/internal/storage/vfs"
)

func FuzzBody(f *testing.F) {
	f.Add([]byte("body"), uint(5))
	f.Add([]byte{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 7, 0, 0, 0, 0, 0, 0, 0}, uint(17))
	f.Add(bytes.Repeat([]byte("long"), len(zeros)/2+1), uint(9))
	f.Fuzz(func(t *testing.T, data []byte, flip uint) {
		const salt = 7
		if body, _ := Body(data, salt); len(body) > len(data) {
			t.Errorf("found %d bytes in %d", len(body), len(data))
		}
		framed := append(make([]byte, HeaderSize), data...)
		Finish(framed, salt)
		if body, ok := Body(Pad(framed), salt); !ok || !bytes.Equal(body, data) {
			t.Error("rejected an intact frame")
		}
		header := make([]byte, HeaderSize)
		if FinishHeader(header, len(data), vfs.Checksum(0, data), salt); !bytes.HasPrefix(framed, header) {
			t.Error("FinishHeader differs from Finish")
		}
		if _, ok := Body(framed, salt+1); ok {
			t.Error("accepted another salt")
		}
		framed[flip%uint(len(framed))] ^= 1
		if _, ok := Body(framed, salt); ok {
			t.Error("accepted a flipped bit")
		}
	})
}

func TestEachPaddedSkipsDamageAndATornEnd(t *testing.T) {
	const salt, long = 7, 3 * vfs.BlockSize
	var file []byte
	var starts []int
	for _, size := range []int{1, long, long, 0, long, long} {
		framed := make([]byte, HeaderSize+size)
		Finish(framed, salt)
		starts, file = append(starts, len(file)), append(file, Pad(framed)...)
	}
	file[starts[1]+5] ^= 0x40 // its length now covers the next frame
	file = file[:starts[5]+long]

	var found []int
	err := EachPadded(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), salt, func(start, _ int, _ []byte) error {
		found = append(found, start)
		return nil
	})
	if want := []int{0, starts[2], starts[3], starts[4]}; err != nil || !slices.Equal(found, want) {
		t.Errorf("found frames at %v, %v; want %v", found, err, want)
	}
}
