package server

import (
	"container/list"
	"sync"
)

// turns let a few handshakes work at a time, and choose the next among those that wait.
//
// Every other turn goes to the newest, whose dialer has the most time left. In the order of arrival, a crowd with short timeouts
// would all get theirs just before they hang up. The turns between go round the dialers' hosts, each time to a host's oldest.
// So nobody waits for ever, and another node, an operator or a probe doesn't wait behind all of a scorer's connections.
type turns struct {
	mu         sync.Mutex
	free       int
	newestNext bool
	waiting    list.List // of *waiter, oldest first
	round      list.List // of *hostLine, the next first
	byHost     map[string]*hostLine
}

// A hostLine has one host's waiters, oldest first. It is never empty.
type hostLine struct {
	list.List
	host    string
	inRound *list.Element
}

type waiter struct {
	called        chan struct{}
	line          *hostLine
	inAll, inLine *list.Element
}

func newTurns(atOnce int) *turns { return &turns{free: atOnce, byHost: map[string]*hostLine{}} }

// ask returns a channel that is closed once the turn has come. The asker must then end or decline it.
func (t *turns) ask(host string) <-chan struct{} {
	w := &waiter{called: make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		close(w.called)
		return w.called
	}
	if w.line = t.byHost[host]; w.line == nil {
		w.line = &hostLine{host: host}
		w.line.inRound, t.byHost[host] = t.round.PushBack(w.line), w.line
	}
	w.inAll, w.inLine = t.waiting.PushBack(w), w.line.PushBack(w)
	return w.called
}

// end follows a turn that was used.
func (t *turns) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.newestNext = !t.newestNext
	t.callNextLocked()
}

// decline passes a turn on without counting it, so those that have hung up leave the lines as fast as they come.
func (t *turns) decline() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.callNextLocked()
}

func (t *turns) callNextLocked() {
	if t.waiting.Len() == 0 {
		t.free++
		return
	}
	w := t.waiting.Back().Value.(*waiter)
	if !t.newestNext {
		line := t.round.Front().Value.(*hostLine)
		t.round.MoveToBack(line.inRound)
		w = line.Front().Value.(*waiter)
	}
	t.waiting.Remove(w.inAll)
	w.line.Remove(w.inLine)
	if w.line.Len() == 0 {
		t.round.Remove(w.line.inRound)
		delete(t.byHost, w.line.host)
	}
	close(w.called)
}
