//go:build !linux

package descriptor

import (
	"time"

	"golang.org/x/sys/unix"
)

// Read returns EAGAIN if nothing has arrived, and no bytes and no error at the end of the stream.
func (fd Socket) Read(b []byte) (int, error) {
	n, err := unix.Read(int(fd), b)
	return max(n, 0), err
}

func (fd Socket) write(b []byte) (int, error) {
	n, err := unix.Write(int(fd), b)
	return max(n, 0), err
}

// Receive is Read for a socket alone.
func (fd Socket) Receive(b []byte) (int, error) { return fd.Read(b) }

// StampArrivals does nothing, since only Linux stamps a stream's packets.
func (Socket) StampArrivals() {}

// ReceiveStamped is Receive, with no time of arrival.
func (fd Socket) ReceiveStamped(b []byte) (n int, arrived int64, err error) {
	n, err = fd.Receive(b)
	return n, 0, err
}

func (fd Socket) send(b []byte) (int, error) { return fd.write(b) }

// AvoidPacing does nothing, since only Linux paces by default.
func (Socket) AvoidPacing() {}

// Acknowledged is always false, since only Linux says.
func (Socket) Acknowledged(time.Duration) bool { return false }

// Delivered is always true, since only Linux says.
func (Socket) Delivered() bool { return true }

// pollHangUp is the nearest that every system has to Linux's.
const pollHangUp = unix.POLLHUP
