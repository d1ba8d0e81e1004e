package wire

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
)

func voice(seat uint8, known ...uint64) Voice {
	v := Voice{Seat: seat, Seats: uint8(len(known))}
	copy(v.Known[:], known)
	return v
}

func coverOf(voices ...Voice) (m Majority) {
	m.Find(voices[0], voices[1:])
	return m
}

var (
	frames = []Frame{
		{Kind: Write, Shard: 300, ID: FrameID{1 << 63, 1 << 40}, Flags: Alone | Again, Definitions: 7, AsOf: 1_800_000_000_000, Rows: []byte("rows")},
		{Kind: Read, ID: FrameID{1, 2}, AsOf: -1, Rows: []byte{0}},
		{Kind: Read, ID: FrameID{1, 4}, Rows: []byte{0}, Windows: []Window{{300, 63, 7, 15, feature.Span{From: feature.Day, To: feature.NoEnd}}}},
		{Kind: Confirm, Shard: 2, ID: FrameID{1, 3}},
	}
	replies = []Reply{
		{Number: 1, Refusal: Overloaded},
		{Number: 1 << 40, Synced: true, Voice: voice(2, 1, 2, 1<<31)},
		{Number: 3, Cover: coverOf(voice(0, 1, 2, 3), voice(1, 1, 2, 3)), Values: []byte("values")},
		{Number: 4, Age: 100 * 24 * time.Hour, Values: []byte("values")},
	}
	figures = []Figures{
		{}, {Row: 1000, Slot: 63, Duplicate: true}, {Slot: 1, Empty: 1, Overflow: 2, Erasing: 4}, {Unsure: 8}, {Gone: true}, {Outranked: true},
		{Chosen: []Chosen{{0, Reading{Number: -7}}, {15, Reading{Empty: true}}, {1, Reading{Overflow: true}}, {2, Reading{Unsure: true}}}},
	}
)

func TestARequestsFramesReadBack(t *testing.T) {
	request := BeginRequest(nil, 9)
	for _, f := range frames {
		request = f.Append(request)
	}
	in := codec.NewReader(request)
	if version := in.Uvarint(); version != 9 {
		t.Errorf("the map version is %d", version)
	}
	for _, want := range frames {
		var got Frame
		if got.Read(&in); !reflect.DeepEqual(got, want) || in.Err() != nil {
			t.Errorf("got %+v and %v, want %+v", got, in.Err(), want)
		}
	}
}

func TestAFrameThatIsCutShortOrOfNoKindIsMalformed(t *testing.T) {
	whole := frames[0].Append(nil)
	inputs := [][]byte{append([]byte{0}, whole[1:]...), append([]byte{byte(Recall) + 1}, whole[1:]...)}
	for size := range whole {
		inputs = append(inputs, whole[:size])
	}
	for _, input := range inputs {
		in := codec.NewReader(input)
		if new(Frame).Read(&in); in.Err() == nil {
			t.Errorf("%x was read", input)
		}
	}
}

func decode(t *testing.T, message []byte) (r Reply) {
	t.Helper()
	if err := r.Decode(message[1:]); err != nil || message[0] != ReplyMessage {
		t.Fatalf("%x: %v", message, err)
	}
	if len(r.Values) == 0 {
		r.Values = nil
	}
	return r
}

func TestRepliesReadBack(t *testing.T) {
	for _, want := range replies {
		if got := decode(t, want.Append(nil)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAnAgeIsRoundedUp(t *testing.T) {
	for sent, want := range map[time.Duration]time.Duration{1: time.Millisecond, time.Millisecond + 1: 2 * time.Millisecond} {
		if got := decode(t, (&Reply{Age: sent}).Append(nil)).Age; got != want {
			t.Errorf("%v arrived as %v", sent, got)
		}
	}
}

func TestFiguresReadBack(t *testing.T) {
	for _, want := range figures {
		var got Figures
		in := codec.NewReader(want.Append(nil, []int64{-5}))
		if got.Read(&in); !reflect.DeepEqual(got, want) || in.Varint() != -5 || in.Len() > 0 {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAMajorityHasNoVoiceThatAnotherOutdates(t *testing.T) {
	for name, c := range map[string]struct {
		voices []Voice
		want   bool
	}{
		"one seat":                 {[]Voice{voice(0, 1)}, true},
		"one of three":             {[]Voice{voice(0, 1, 2, 3)}, false},
		"two of three":             {[]Voice{voice(0, 1, 2, 3), voice(1, 1, 2, 3)}, true},
		"one seat twice":           {[]Voice{voice(0, 1, 2, 3), voice(0, 4, 2, 3)}, false},
		"the first is replaced":    {[]Voice{voice(0, 1, 2, 3), voice(1, 4, 2, 3)}, false},
		"the second is replaced":   {[]Voice{voice(0, 1, 4, 3), voice(1, 1, 2, 3)}, false},
		"a third is replaced":      {[]Voice{voice(0, 1, 2, 3), voice(1, 1, 2, 4)}, true},
		"two without the replaced": {[]Voice{voice(0, 1, 2, 3), voice(1, 4, 2, 3), voice(2, 4, 2, 3)}, true},
		"one peer outdates another": {
			[]Voice{voice(0, 1, 2, 3, 4, 5), voice(1, 1, 2, 3, 4, 5), voice(2, 1, 6, 3, 4, 5)}, false,
		},
		"the search goes back on a choice": {
			[]Voice{voice(0, 1, 2, 3, 4, 5), voice(1, 1, 2, 3, 4, 5), voice(2, 1, 6, 3, 4, 5), voice(3, 1, 6, 3, 4, 5)}, true,
		},
	} {
		if got := HasMajority(c.voices); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, frame := range frames {
		f.Add(frame.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Frame
		in := codec.NewReader(data)
		if first.Read(&in); in.Err() != nil {
			return
		}
		in = codec.NewReader(first.Append(nil))
		if second.Read(&in); !reflect.DeepEqual(first, second) || in.Err() != nil || in.Len() > 0 {
			t.Errorf("%+v came back as %+v", first, second)
		}
	})
}

func FuzzReply(f *testing.F) {
	for _, reply := range replies {
		f.Add(reply.Append(nil)[1:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first Reply
		if first.Decode(data) != nil {
			return
		}
		HasMajority(append(first.Cover.Voices(), first.Voice)) // whatever was decoded is safe to use
		encoded := first.Append(nil)
		if second := decode(t, encoded); !bytes.Equal(second.Append(nil), encoded) || first.Age < 0 || first.Refusal.Reason() == "" {
			t.Errorf("%+v came back as %+v", first, second)
		}
	})
}

func FuzzFigures(f *testing.F) {
	for _, each := range figures {
		f.Add(each.Append(nil, nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Figures
		in := codec.NewReader(data)
		first.Read(&in)
		in = codec.NewReader(first.Append(nil, nil))
		if second.Read(&in); !reflect.DeepEqual(first, second) || first.Row < 0 {
			t.Errorf("%+v came back as %+v", first, second)
		}
	})
}
