package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minRedial   = 20 * time.Millisecond
	maxRedial   = 100 * time.Millisecond
	spareRedial = time.Second
	// redialShare is the pause between dials as a share of the outage so far.
	redialShare                  = 50
	clientShare, maxClientRedial = 10, 400 * time.Millisecond
	// A node that has said no is seldom about to say yes, and each dial costs it a handshake.
	refusedShare, maxRefusedRedial = 2, 5 * time.Second
	// staggerDials is how long a dial may hang before another is started beside it.
	staggerDials = 500 * time.Millisecond
	// maxWaiting bounds the bytes kept for a connection that isn't up yet.
	maxWaiting = 4 << 20
)

// Config says how a Link connects and whom it tells. Without Knock, Receive and Changed are never called at the same time.
type Config struct {
	Dial    func(ctx context.Context) (*Conn, error)
	Receive func(frame []byte) error
	// Changed is called with nil when a connection comes up, and with the cause when one is lost or can't be made.
	Changed func(down error)
	// IdleAfter, unless zero, is how long a link that nobody uses goes on. The next frame starts it again.
	// Only a link that is up goes idle, and Changed isn't told.
	IdleAfter time.Duration
	// OfClient says that thousands of such links may dial one node. So each has one dial at a time, and backs off further than a
	// node's link does, and for seconds while the node turns it away.
	OfClient bool
	// Spare, if set, reports that the owner can do without the link for now. It is then dialled about once a second.
	Spare func() bool
	// Knock, if set, has the link keep its connection through a pause of the node (dormant.go). It is the function Knock for
	// the addresses that Dial would try. Replies to earlier frames may then come after Changed has said that the link is down.
	Knock func(ctx context.Context) (answered bool)
}

// A Link keeps a connection to one node. It dials at the first frame, and again whenever the connection fails.
type Link struct {
	config  Config
	receive func(*Conn) error // until the connection ends
	names   *nameWatch
	ctx     context.Context
	cancel  context.CancelFunc
	hurry   chan struct{}
	done    sync.WaitGroup
	used    atomic.Bool // since the last check for idleness

	mu      sync.Mutex
	running bool
	conn    *Conn
	dormant bool // the owner has been told that conn is down
	waiting backlog
}

// A backlog is the frames that were sent while there was no connection. They are dropped when a dial fails.
type backlog struct {
	frames [][]byte
	bytes  int
}

func (b *backlog) keep(frame []byte) {
	if b.bytes < maxWaiting {
		b.frames, b.bytes = append(b.frames, slices.Clone(frame)), b.bytes+len(frame)
	}
}

// New returns a link that hasn't dialled yet.
func New(config Config) *Link {
	ctx, cancel := context.WithCancel(context.Background())
	receive := func(conn *Conn) error { return conn.Receive(config.Receive) }
	return &Link{config: config, receive: receive, names: hostNames, ctx: ctx, cancel: cancel, hurry: make(chan struct{}, 1)}
}

// Send copies a frame and starts writing it. It never blocks, and the frame may be lost.
func (l *Link) Send(frame []byte) {
	if conn := l.connOrKeep(frame); conn != nil {
		conn.Send(frame)
	}
}

// Queue copies a frame for the next Flush.
func (l *Link) Queue(frame []byte) {
	if conn := l.connOrKeep(frame); conn != nil {
		conn.Queue(frame)
	}
}

// Flush starts writing the queued frames.
func (l *Link) Flush() {
	l.mu.Lock()
	conn := l.conn
	l.mu.Unlock()
	if conn != nil {
		conn.Flush()
	}
}

// Connect dials before there is anything to send, or cuts short the pause before the next dial.
// It reports whether the link is up already.
func (l *Link) Connect() (up bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hurryLocked()
	l.startLocked()
	return l.conn != nil && !l.dormant
}

func (l *Link) hurryLocked() {
	if l.running && l.conn == nil {
		select {
		case l.hurry <- struct{}{}:
		default:
		}
	}
}

// Close ends the link, and waits for any call of Receive or Changed to return.
func (l *Link) Close() {
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	l.done.Wait()
}

func (l *Link) connOrKeep(frame []byte) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.used.Store(true)
	if l.conn == nil {
		l.waiting.keep(frame)
		l.startLocked()
	}
	return l.conn
}

func (l *Link) startLocked() {
	if !l.running && l.ctx.Err() == nil {
		l.running = true
		l.done.Go(l.run)
	}
}

func (l *Link) run() {
	for lost := time.Now(); ; {
		conn, err := l.dial()
		if err == nil {
			if err = l.serve(conn); err == nil {
				return
			}
			lost = time.Now()
		}
		if l.ctx.Err() != nil {
			return
		}
		l.use(nil)
		l.config.Changed(err)
		select {
		case <-time.After(l.pause(time.Since(lost), err)):
		case <-l.hurry:
		case <-l.ctx.Done():
			return
		}
	}
}

// pause returns how long to wait before the next dial.
func (l *Link) pause(outage time.Duration, cause error) time.Duration {
	if l.config.OfClient && errors.Is(cause, ErrRefused) {
		return min(max(outage/refusedShare, minRedial), maxRefusedRedial)
	}
	if l.config.Spare != nil && l.config.Spare() {
		return about(spareRedial)
	}
	if !l.config.OfClient {
		return min(max(outage/redialShare, minRedial), maxRedial)
	}
	return about(min(max(outage/clientShare, minRedial), maxClientRedial))
}

// about varies a pause, so that a crowd of callers doesn't return at once.
func about(pause time.Duration) time.Duration { return pause/2 + rand.N(pause) }

// dial returns the first result of a node's overlapping attempts. A slow handshake thus gets all the time that it needs,
// and one whose packets were lost doesn't delay the next after the network heals.
func (l *Link) dial() (*Conn, error) {
	if l.config.OfClient {
		return l.config.Dial(l.ctx)
	}
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	type result struct {
		conn *Conn
		err  error
	}
	first := make(chan result)
	for {
		l.done.Go(func() {
			conn, err := l.config.Dial(ctx)
			select {
			case first <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		})
		select {
		case r := <-first:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(staggerDials):
		}
	}
}

// serve uses a connection until it fails, and returns nil if it was given up as idle.
func (l *Link) serve(conn *Conn) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	l.names.add(ctx, conn, l.config.Dial)
	l.use(conn)
	l.config.Changed(nil)
	if l.config.IdleAfter > 0 {
		l.done.Go(func() { l.closeWhenIdle(ctx, conn) })
	}
	var sitting sync.WaitGroup
	if l.config.Knock != nil {
		spells := conn.allowDormancy(ctx)
		sitting.Go(func() { l.sitOutPauses(ctx, conn, spells) })
	}
	err := l.receive(conn)
	cancel()
	sitting.Wait()

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == conn {
		return err
	}
	l.running = false
	if l.used.Load() {
		l.startLocked()
	}
	return nil
}

// use switches to a connection or to none, and hands over or drops the waiting frames.
func (l *Link) use(conn *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn != nil {
		for _, frame := range l.waiting.frames {
			conn.Queue(frame)
		}
		conn.Flush()
	}
	l.conn, l.dormant, l.waiting = conn, false, backlog{}
}

func (l *Link) closeWhenIdle(ctx context.Context, conn *Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(l.config.IdleAfter):
		}
		l.mu.Lock()
		used := l.used.Swap(false)
		if !used && l.conn == conn && !l.dormant {
			l.conn = nil
			conn.Close()
		}
		l.mu.Unlock()
	}
}
