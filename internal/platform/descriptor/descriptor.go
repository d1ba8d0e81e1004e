// Package descriptor reads and writes sockets that Go's poller doesn't know of.
package descriptor

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is the descriptor of a connection that never blocks.
type Socket int

// Duplicate returns a second descriptor for a connection. Closing conn then takes it out of Go's poller.
func Duplicate(conn syscall.Conn) (Socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fd int
	var failure error
	err = raw.Control(func(original uintptr) { fd, failure = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return Socket(fd), errors.Join(err, failure)
}

// Write returns how much the kernel took.
func (fd Socket) Write(b []byte) (int, error) { return unlessFull(fd.write(b)) }

// Send is Write for a socket alone.
func (fd Socket) Send(b []byte) (int, error) { return unlessFull(fd.send(b)) }

func unlessFull(n int, err error) (int, error) {
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, err
}

// Close closes the connection, unless it has another descriptor.
func (fd Socket) Close() error { return unix.Close(int(fd)) }

// IntoConn uses the descriptor up, even if it fails.
func (fd Socket) IntoConn() (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	return net.FileConn(file)
}

// Poll reports whether a read would return at once, and whether the other end will send nothing more.
func (fd Socket) Poll() (readable, hungUp bool) {
	polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | pollHangUp}}
	_, _ = unix.Poll(polled, 0) // if it fails, there are no events
	return polled[0].Revents != 0, polled[0].Revents&(pollHangUp|unix.POLLHUP|unix.POLLERR) != 0
}
