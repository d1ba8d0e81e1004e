package server

import (
	"container/list"
	"sync"
)

// dismissSearch is how many hosts' lines are compared to find a long one.
const dismissSearch = 64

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
	called        chan bool
	line          *hostLine
	inAll, inLine *list.Element
}

func newTurns(atOnce int) *turns { return &turns{free: atOnce, byHost: map[string]*hostLine{}} }

// ask returns a channel that gives true once the turn has come, and the asker must then end or decline it. It gives false if the
// asker is dismissed.
func (t *turns) ask(host string) <-chan bool {
	w := &waiter{called: make(chan bool, 1)}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		w.called <- true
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
	t.removeLocked(w)
	w.called <- true
}

// dismiss sends away the oldest waiter of a host that has many, and reports false if none waits.
func (t *turns) dismiss() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting.Len() == 0 {
		return false
	}
	longest, looked := t.waiting.Front().Value.(*waiter).line, 0
	for e := t.round.Front(); e != nil && looked < dismissSearch; e, looked = e.Next(), looked+1 {
		if line := e.Value.(*hostLine); line.Len() > longest.Len() {
			longest = line
		}
	}
	w := longest.Front().Value.(*waiter)
	t.removeLocked(w)
	w.called <- false
	return true
}

func (t *turns) removeLocked(w *waiter) {
	t.waiting.Remove(w.inAll)
	w.line.Remove(w.inLine)
	if w.line.Len() == 0 {
		t.round.Remove(w.line.inRound)
		delete(t.byHost, w.line.host)
	}
}
