package peer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host/simhost"
)

func TestARoundsItemsShareFramesInOrderAndPatientOnesWaitForTheTick(t *testing.T) {
	scheduler := simhost.New(1)
	var frames []string // each item's first letter
	o := newOutbox(scheduler.NewHost(), func() *cluster.Map { return &cluster.Map{Version: 7} }, func(_ cluster.NodeID, p Parcel) {
		p.Encode(nil, func(frame []byte) {
			r, letters := codec.NewReader(frame), ""
			if version := r.Uvarint(); version != 7 {
				t.Errorf("a frame has map version %d", version)
			}
			for r.Len() > 0 {
				letters += string(r.Take(int(r.Uint32()))[:1])
			}
			frames = append(frames, letters)
		})
	})
	of := func(letter string, size int) Item {
		return func(dst []byte) []byte { return append(dst, bytes.Repeat([]byte(letter), size)...) }
	}
	o.SendWithTick(2, of("p", 1))
	o.Send(2, of("a", 1))
	o.Send(3, of("x", 1))
	o.Send(2, of("b", fullFrame))
	o.Send(2, of("c", 1))
	scheduler.Run(time.Second)
	o.Send(2, of("d", fullFrame), of("e", 1))
	o.StartWith(2, func(cluster.NodeID) Item { return of("H", fullFrame) })
	scheduler.Run(time.Second)
	o.Tick()
	scheduler.Run(time.Second)
	if !slices.Equal(frames, []string{"ab", "c", "x", "Hd", "He", "p"}) {
		t.Errorf("the frames were %q", frames)
	}
}
