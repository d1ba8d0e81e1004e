package wire

import (
	"reflect"
	"testing"
	"time"

	"example.com/velocity/internal/model/codec"
)

func TestAPassageStandsBeforeItsFrame(t *testing.T) {
	want := Passage{Targets: Targets{1, 300, 2, 4, 5, 6}, Patience: 3 * time.Millisecond}
	in := codec.NewReader(frames[0].Append(want.Append(nil)))
	var got Passage
	var frame Frame
	if !got.Read(&in) || got != want || got.Read(&in) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	if frame.Read(&in); !reflect.DeepEqual(frame, frames[0]) {
		t.Errorf("the frame came back as %+v", frame)
	}
}

func FuzzDoorMessages(f *testing.F) {
	f.Add((&Passage{Targets: Targets{1, 2}}).Append(nil))
	f.Add([]byte{PassageItem, 200})
	for _, reply := range replies {
		f.Add(AppendPassedBack(nil, 3, &reply))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var passage Passage
		if in := codec.NewReader(data); passage.Read(&in) && passage.Patience > LongestTimeout {
			t.Errorf("read %+v", passage)
		}
		var first, second Reply
		in := codec.NewReader(data)
		if from := ReadPassedBack(&in, &first); in.Err() == nil {
			in = codec.NewReader(AppendPassedBack(nil, from, &first))
			if again := ReadPassedBack(&in, &second); again != from || !reflect.DeepEqual(first, second) {
				t.Errorf("%+v came back as %+v", first, second)
			}
		}
	})
}
