package frame

import (
	"bytes"
	"testing"
)

func FuzzBody(f *testing.F) {
	f.Add([]byte("body"), uint(5))
	f.Add([]byte{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 7, 0, 0, 0, 0, 0, 0, 0}, uint(17))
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
		if _, ok := Body(framed, salt+1); ok {
			t.Error("accepted another salt")
		}
		framed[flip%uint(len(framed))] ^= 1
		if _, ok := Body(framed, salt); ok {
			t.Error("accepted a flipped bit")
		}
	})
}
