package link

import (
	"context"
	"errors"

	"example.com/velocity/internal/platform/host"
)

// ErrWrongWay reports a frame on a link that carries them only from the dialer.
var ErrWrongWay = errors.New("a frame came the wrong way")

// A Prompt is a Link that a loop writes itself, and that carries frames one way.
type Prompt struct {
	link *Link

	// The loop's:
	send    func(frame []byte) // nil while there is no connection
	waiting backlog
	started bool
}

// NewPrompt returns a link that hasn't dialled yet.
func NewPrompt(loop host.Rounds, dial func(context.Context) (*Conn, error)) *Prompt {
	p := new(Prompt)
	p.link = New(Config{Dial: dial, Changed: func(down error) {
		if down != nil {
			loop.After(0, func() { p.waiting = backlog{} })
		}
	}})
	p.link.receive = func(conn *Conn) error { return conn.ServeOn(loop, p.begin) }
	return p
}

// Send copies a frame for the end of the round. Only the loop may call it, and the frame may be lost.
func (p *Prompt) Send(frame []byte) {
	if p.send != nil {
		p.send(frame)
		return
	}
	if p.waiting.keep(frame); !p.started {
		p.started = true
		p.link.Connect()
	}
}

// Hurry cuts short the pause before the next dial, if the link is in one.
func (p *Prompt) Hurry() {
	p.link.mu.Lock()
	defer p.link.mu.Unlock()
	p.link.hurryLocked()
}

// Close ends the link. It waits for the loop, which therefore must not call it.
func (p *Prompt) Close() { p.link.Close() }

func (p *Prompt) begin(send func(frame []byte)) Handler {
	for _, frame := range p.waiting.frames {
		send(frame)
	}
	p.send, p.waiting = send, backlog{}
	return promptHandler{p}
}

type promptHandler struct{ prompt *Prompt }

func (promptHandler) Handle([]byte) error { return ErrWrongWay }
func (h promptHandler) End()              { h.prompt.send = nil }
