package link

import (
	"context"
	"errors"

	"example.com/velocity/internal/platform/host"
)

// ErrWrongWay reports a frame on a link that carries them only from the dialer.
var ErrWrongWay = errors.New("a frame came the wrong way")

// An OnLoop is a Link that a loop reads and writes itself.
type OnLoop struct {
	link *Link

	// The loop's:
	send    func(frame []byte) // nil while there is no connection
	waiting backlog
}

// NewOnLoop returns a link that hasn't dialled yet. Its Receive and Changed run on the loop.
func NewOnLoop(loop host.Rounds, config Config) *OnLoop {
	p, changed := new(OnLoop), config.Changed
	config.Changed = func(down error) {
		loop.After(0, func() {
			if down != nil {
				p.waiting = backlog{}
			}
			changed(down)
		})
	}
	p.link = New(config)
	p.link.receive = func(conn *Conn) error { return conn.ServeOn(loop, p.begin) }
	return p
}

// NewPrompt returns an OnLoop that carries frames one way.
func NewPrompt(loop host.Rounds, dial func(context.Context) (*Conn, error)) *OnLoop {
	return NewOnLoop(loop, Config{Dial: dial, Receive: func([]byte) error { return ErrWrongWay }, Changed: func(error) {}})
}

// Queue copies a frame for the end of the round. Only the loop may call it, and the frame may be lost.
func (p *OnLoop) Queue(frame []byte) {
	p.link.used.Store(true)
	if p.send != nil {
		p.send(frame)
		return
	}
	p.waiting.keep(frame)
	p.link.mu.Lock()
	defer p.link.mu.Unlock()
	p.link.startLocked()
}

// Flush leaves the frames to the end of the round.
func (p *OnLoop) Flush() {}

// Connect is as a Link's.
func (p *OnLoop) Connect() (up bool) { return p.link.Connect() }

// Hurry cuts short the pause before the next dial, if the link is in one.
func (p *OnLoop) Hurry() {
	p.link.mu.Lock()
	defer p.link.mu.Unlock()
	p.link.hurryLocked()
}

// Close ends the link. It waits for the loop, which therefore must not call it.
func (p *OnLoop) Close() { p.link.Close() }

func (p *OnLoop) begin(send func(frame []byte)) Handler {
	for _, frame := range p.waiting.frames {
		send(frame)
	}
	p.send, p.waiting = send, backlog{}
	return receiver{p.link.config.Receive, func() { p.send = nil }}
}

// A receiver is a Handler made of functions.
type receiver struct {
	handle func(frame []byte) error
	end    func()
}

func (r receiver) Handle(frame []byte) error { return r.handle(frame) }
func (r receiver) End()                      { r.end() }
