package peer

import (
	"sync"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// A Sender is where a frame came from.
type Sender struct {
	ID         cluster.NodeID
	MapVersion uint64
}

// A Decoder reads what follows an item's kind, on any thread, and returns what the loop must do about it. It mustn't keep the bytes.
type Decoder func(from Sender, item codec.Reader) (take func(), err error)

// An Inbox has the decoder of each kind of item. They are all given before the first frame comes.
type Inbox struct{ decoders [endOfKinds]Decoder }

// Handle gives a kind its decoder.
func (in *Inbox) Handle(kind byte, decode Decoder) { in.decoders[kind] = decode }

// HandleBare is Handle for a kind that nothing follows. take is called on the loop.
func (in *Inbox) HandleBare(kind byte, take func(from Sender)) {
	in.Handle(kind, func(from Sender, _ codec.Reader) (func(), error) { return func() { take(from) }, nil })
}

// A Frame is a peer's items, decoded.
type Frame struct {
	From  Sender
	steps []step
}

// A step is what the loop must do about an item.
type step struct {
	take  func()
	heed  func() // unless nil, it takes the frame's reminders, which may have had to wait for a map in that frame
	isMap bool
}

// Decode may be called on any thread. With an error, the frame has the items before the one that is malformed or unknown.
func (in *Inbox) Decode(from cluster.NodeID, encoded []byte) (Frame, error) {
	r := codec.NewReader(encoded)
	frame := Frame{From: Sender{from, r.Uvarint()}}
	var heed func()
	for r.Len() > 0 {
		item := codec.NewReader(r.Take(int(r.Uint32())))
		kind := item.Byte()
		if kind >= endOfKinds || in.decoders[kind] == nil {
			return frame, codec.ErrMalformed
		}
		take, err := in.decoders[kind](frame.From, item)
		if err != nil {
			return frame, err
		}
		if kind == RemindersItem {
			heed = sync.OnceFunc(take)
		} else {
			frame.steps = append(frame.steps, step{take, heed, kind == MapItem || kind == TombstonesItem})
		}
	}
	return frame, nil
}

// Take acts on the items in their order, on the loop. While awaitsMap reports true, it skips all but maps and their tombstones.
func (f Frame) Take(awaitsMap func() bool) {
	for _, s := range f.steps {
		if !s.isMap && awaitsMap() {
			continue
		}
		if !s.isMap && s.heed != nil {
			s.heed()
		}
		s.take()
	}
}

// Maps returns what the loop must do about each of the frame's maps and tombstones.
func (f Frame) Maps() (takes []func()) {
	for _, s := range f.steps {
		if s.isMap {
			takes = append(takes, s.take)
		}
	}
	return takes
}
