// Package poller watches many sockets in rounds, without a goroutine for each.
//
// Go's own poller wakes a thread and a goroutine for every small message, which costs more than handling it.
// While messages keep coming, a Poller sleeps between rounds, so that one wake-up serves all that came meanwhile.
// The first message after a lull is handled at once.
package poller

import (
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/platform/descriptor"
)

// socketsPerGoroutine is the most that a round handles in a row. A larger round is spread over the cores.
const socketsPerGoroutine = 16

// The most sockets in a round.
const shortRound, longestRound = 3, 512

// A Poller is safe for concurrent use.
type Poller struct {
	set     *set
	running sync.WaitGroup
	polled  []arrival

	mu      sync.Mutex
	sockets map[descriptor.Socket]*Socket
}

// New returns a Poller, which needs either Start or calls of Poll. Except on Linux, it fails with errors.ErrUnsupported.
func New() (*Poller, error) {
	set, err := newSet()
	if err != nil {
		return nil, err
	}
	return &Poller{set: set, sockets: map[descriptor.Socket]*Socket{}}, nil
}

// Start makes rounds in the background, which begin at least gap apart.
func (p *Poller) Start(gap time.Duration) { p.running.Go(func() { p.run(gap) }) }

// Poll makes one short round, so that its caller is soon free to send. Only one goroutine may call it.
func (p *Poller) Poll() {
	p.polled = p.arrivals(p.polled[:0], shortRound)
	notify(p.polled)
}

// Close ends the rounds. Its sockets must be closed first.
func (p *Poller) Close() {
	p.set.interrupt()
	p.running.Wait()
	p.set.close()
}

func (p *Poller) run(gap time.Duration) {
	var round []arrival
	var helpers sync.WaitGroup
	for open := true; open; {
		began := time.Now()
		if round = p.arrivals(round[:0], longestRound); len(round) == 0 {
			open = p.set.awaitArrival()
			continue
		}
		own := round[:min(len(round), socketsPerGoroutine)]
		for others := range slices.Chunk(round[len(own):], socketsPerGoroutine) {
			helpers.Go(func() { notify(others) })
		}
		notify(own)
		helpers.Wait()
		open = p.set.sleep(gap - time.Since(began))
	}
}

// An arrival is the news that a socket has more to read.
type arrival struct {
	fd     descriptor.Socket
	ending bool // the other end has closed, or the connection has failed
	socket *Socket
}

func (p *Poller) arrivals(dst []arrival, most int) []arrival {
	dst = p.set.appendArrivals(dst, most)
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range dst {
		dst[i].socket = p.sockets[dst[i].fd]
	}
	return dst
}

func notify(arrivals []arrival) {
	for _, a := range arrivals {
		if a.socket != nil { // it may have just left
			a.socket.arrive(a.ending)
		}
	}
}

func (p *Poller) add(fd descriptor.Socket, s *Socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.set.add(fd)
	if err == nil {
		p.sockets[fd] = s
	}
	return err
}

func (p *Poller) remove(fd descriptor.Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.set.remove(fd)
	delete(p.sockets, fd)
}
