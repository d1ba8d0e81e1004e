package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"testing/iotest"
)

func TestFramesSurviveAnyCutOfTheStream(t *testing.T) {
	var frames [][]byte
	var stream []byte
	for i, size := range []int{0, 1, minReadBuffer - headerSize, minReadBuffer, 3 * keptBuffer, 7, 100_000, 0, 5} {
		frames = append(frames, bytes.Repeat([]byte{byte(i)}, size))
		stream = appendFrame(stream, frames[i])
	}
	for name, cut := range map[string]func(io.Reader) io.Reader{
		"bytes": iotest.OneByteReader, "halves": iotest.HalfReader, "error with the last data": iotest.DataErrReader,
	} {
		reader := frameReader{source: cut(bytes.NewReader(stream))}
		for i, want := range frames {
			if got, err := reader.next(MaxFrame); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%s: frame %d has %d bytes, error %v; want %d", name, i, len(got), err, len(want))
			}
		}
		if _, err := reader.next(MaxFrame); !errors.Is(err, io.EOF) {
			t.Errorf("%s: after the last frame: %v", name, err)
		}
	}
}

func TestAFrameOverTheLimitIsRefusedUnread(t *testing.T) {
	reader := frameReader{source: bytes.NewReader(binary.LittleEndian.AppendUint32(nil, MaxFrame+1))}
	if _, err := reader.next(MaxFrame); !errors.Is(err, ErrFrameTooLarge) {
		t.Errorf("got %v", err)
	}
}

// FuzzFrameReader checks that what is read is what was sent, and that memory follows bytes received, not lengths claimed.
func FuzzFrameReader(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("one")), nil))
	f.Add(binary.LittleEndian.AppendUint32(nil, MaxFrame))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(stream))}
		var again []byte
		for frame, err := reader.next(MaxFrame); err == nil; frame, err = reader.next(MaxFrame) {
			again = appendFrame(again, frame)
		}
		if !bytes.HasPrefix(stream, again) {
			t.Errorf("read %x from %x", again, stream)
		}
		if len(reader.buffer) > max(2*len(stream), minReadBuffer) {
			t.Errorf("%d bytes of input took a buffer of %d", len(stream), len(reader.buffer))
		}
	})
}
