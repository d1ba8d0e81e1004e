package link

import (
	"context"
	"net"
	"time"
)

// A paused node's machine still acknowledges packets, and so may a proxy in front of a dead node. A new connection gains nothing
// in either case until some process takes it. And if every client dialled, all their handshakes would end as the node resumed.
//
// So a link that can knock keeps a silent connection, which is then dormant. Its owner is told that it is down, and so stops sending.
// It is up again once the node is heard. It is closed once its packets are lost, or a knock is answered and it stays silent.

const (
	knockTimeout = 4 * time.Second
	// wakeWithin is how long a node that has answered a knock has to answer on its old connection.
	wakeWithin = time.Second
)

// Knock reports whether a process takes connections at any of some addresses. It opens one and says nothing, which a node
// answers by closing it. That costs neither end a handshake.
func Knock(ctx context.Context, addrs []string) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, knockTimeout)
	defer cancel()
	answers := make(chan bool, len(addrs))
	for _, addr := range addrs {
		go func() { answers <- knockAt(ctx, addr) }()
	}
	for range addrs {
		if <-answers {
			return true
		}
	}
	return false
}

func knockAt(ctx context.Context, addr string) (answered bool) {
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.(*net.TCPConn).CloseWrite() // if the other end has gone, the read says so too
	_, _ = conn.Read(make([]byte, 1))    // whatever ends it is an answer
	return ctx.Err() == nil
}

// A dormancy tells a link when its connection's watch finds that dormant.
type dormancy struct {
	conn  context.Context      // ends with the connection
	began chan context.Context // each ends when the connection wakes
	end   context.CancelFunc   // nil while it is awake
}

// note is called after each check, and doesn't block. It may be called on nil.
func (d *dormancy) note(dormant bool) {
	switch {
	case d == nil || dormant == (d.end != nil):
	case !dormant:
		d.end()
		d.end = nil
	case len(d.began) == 0:
		var spell context.Context
		spell, d.end = context.WithCancel(d.conn)
		d.began <- spell
	}
}

// allowDormancy comes before Receive or ServeOn. ctx must end with the connection.
func (c *Conn) allowDormancy(ctx context.Context) <-chan context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch.dormancy = &dormancy{conn: ctx, began: make(chan context.Context, 1)}
	return c.watch.dormancy.began
}

// sitOutPauses tells the owner whenever a connection falls dormant or wakes, until ctx ends.
func (l *Link) sitOutPauses(ctx context.Context, conn *Conn, spells <-chan context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case spell := <-spells:
			if !l.setDormant(conn, true) {
				return
			}
			if l.isReplaced(spell) {
				_ = conn.fail(ErrSilent)
				return
			}
			if ctx.Err() == nil && l.setDormant(conn, false) {
				l.config.Changed(nil)
			}
		}
	}
}

// setDormant reports false if the link has given the connection up as idle.
func (l *Link) setDormant(conn *Conn, dormant bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dormant = dormant && l.conn == conn
	return l.conn == conn
}

// isReplaced knocks until a spell of dormancy ends, and reports true if some process answers that isn't the connection's.
// The owner hears of each vain knock, as of a dial that has failed.
func (l *Link) isReplaced(spell context.Context) bool {
	for {
		l.config.Changed(ErrSilent)
		if l.config.Knock(spell) {
			return lastsFor(spell, wakeWithin)
		}
		if !lastsFor(spell, about(maxClientRedial)) {
			return false
		}
	}
}

// lastsFor waits, and reports false if ctx ends first.
func lastsFor(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
