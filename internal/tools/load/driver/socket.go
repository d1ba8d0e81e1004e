package driver

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"syscall"
	"time"

	"example.com/velocity/internal/tools/load/poller"
)

const (
	coresPerPoller = 4
	pollGap        = 50 * time.Microsecond // a reply may wait this long to be read, which counts as latency
	leastRead      = 1 << 10
)

// pollers read the replies of many connections, without a goroutine for each.
type pollers []*poller.Poller

// startPollers starts none where the system has no poller.
func startPollers() (started pollers) {
	for len(started) < max(runtime.GOMAXPROCS(0)/coresPerPoller, 1) {
		p, err := poller.New()
		if err != nil {
			break
		}
		p.Start(pollGap)
		started = append(started, p)
	}
	return started
}

func (ps pollers) close() {
	for _, p := range ps {
		p.Close()
	}
}

// dialSocket returns a connection with that deadline, and the socket under it. Under TLS it asks for the protocol.
func dialSocket(addr string, security *tls.Config, protocol string, deadline time.Time) (net.Conn, *poller.Socket, error) {
	tcp, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	socket := poller.NewSocket(tcp, tcp.(syscall.Conn))
	conn, err := net.Conn(socket), socket.SetDeadline(deadline)
	if err == nil && security != nil {
		security = security.Clone()
		security.NextProtos = []string{protocol}
		if security.ServerName == "" {
			security.ServerName, _, _ = net.SplitHostPort(addr) // it was dialled
		}
		secured := tls.Client(socket, security)
		conn, err = secured, secured.Handshake()
	}
	if err != nil {
		return nil, nil, errors.Join(err, socket.Close())
	}
	return conn, socket, nil
}
