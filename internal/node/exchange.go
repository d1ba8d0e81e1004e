package node

import (
	"sync"

	"example.com/velocity/internal/request/wire"
)

// An exchange holds back every answer to a frame until the frame's events are on disk.
type exchange struct {
	send   func(frame []byte)
	first  *[]byte // the answers that were ready at once
	timing timing

	mu     sync.Mutex
	synced bool
	held   []byte
}

func (x *exchange) reply(section []byte) {
	x.mu.Lock()
	synced := x.synced
	if !synced {
		x.held = append(x.held, section...)
	}
	x.mu.Unlock()
	if synced {
		x.send(append([]byte{wire.ReplyFrame}, section...))
	}
}

// release says nothing after a failed sync, since the events may or may not be on disk.
func (x *exchange) release(err error) {
	if err != nil {
		return
	}
	x.mu.Lock()
	frame := x.first
	*frame = append(*frame, x.held...)
	x.synced, x.first, x.held = true, nil, nil
	x.mu.Unlock()
	x.send(*frame) // even without answers, since silence would make the coordinator give the node up
	frameBuffers.Put(frame)
	x.timing.stop()
}
