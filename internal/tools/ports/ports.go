// Package ports finds ports on loopback for servers that have yet to start, or that will be restarted.
package ports

import (
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
)

// Ports are sought below the kernel's range for outgoing connections, any of which could take one meanwhile.
// On some machines that starts at 16384.
const first, count = 8000, 8000

// A Reservation keeps all others from choosing its ports, also in other processes. It holds the UDP ports of the same numbers.
type Reservation struct{ held []net.PacketConn }

// Take returns a free port that isn't one of some. It is the next from a port on, or any if that is zero.
func (r *Reservation) Take(from int, except ...int) (int, error) {
	if from == 0 {
		from = first + rand.IntN(count)
	}
	for port := from; port <= math.MaxUint16; port++ {
		if !slices.Contains(except, port) && r.hold(port) && Probe(port) == nil {
			return port, nil
		}
	}
	return 0, errors.New("too few free ports follow the first")
}

func (r *Reservation) hold(port int) bool {
	conn, err := net.ListenPacket("udp", Addr(port))
	if err == nil {
		r.held = append(r.held, conn)
	}
	return err == nil
}

// Release gives up all its ports.
func (r *Reservation) Release() {
	for _, conn := range r.held {
		_ = conn.Close() // nothing was sent
	}
	r.held = nil
}

// Probe returns why no server could listen on a port now, or nil.
func Probe(port int) error {
	listener, err := net.Listen("tcp", Addr(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// Addr returns the address of a port.
func Addr(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
