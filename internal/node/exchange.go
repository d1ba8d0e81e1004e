package node

import (
	"sync"

	"example.com/velocity/internal/request/wire"
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// An exchange holds back every answer to a frame until the frame is served and its events are on disk.
type exchange struct {
	send   func(frame []byte)
	first  *[]byte // the answers that were ready at once
	timing timing

	mu      sync.Mutex
	awaited int // of those two
	held    []byte
}

func (x *exchange) setFirst(frame []byte) {
	x.first, _ = frameBuffers.Get().(*[]byte)
	*x.first = append((*x.first)[:0], frame...)
}

func (x *exchange) reply(section []byte) {
	x.mu.Lock()
	released := x.awaited == 0
	if !released {
		x.held = append(x.held, section...)
	}
	x.mu.Unlock()
	if released {
		x.send(append([]byte{wire.ReplyFrame}, section...))
	}
}

// done ends one of the waits. A failed sync ends none, so the exchange says nothing: the events may or may not be on disk.
func (x *exchange) done() {
	x.mu.Lock()
	if x.awaited--; x.awaited > 0 {
		x.mu.Unlock()
		return
	}
	frame := x.first
	*frame = append(*frame, x.held...)
	x.first, x.held = nil, nil
	x.mu.Unlock()
	x.send(*frame) // even without answers, since silence would make the coordinator give the node up
	frameBuffers.Put(frame)
	x.timing.stop()
}
