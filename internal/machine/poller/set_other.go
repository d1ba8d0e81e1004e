//go:build !linux

package poller

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// No Poller can be made here, so nothing but newSet is ever called.
type (
	set        struct{}
	descriptor int
)

func newSet() (*set, error) { return nil, errors.ErrUnsupported }

func (*set) add(descriptor) error               { return errors.ErrUnsupported }
func (*set) remove(descriptor)                  {}
func (*set) appendArrivals([]arrival) []arrival { return nil }
func (*set) awaitArrival() bool                 { return false }
func (*set) sleep(time.Duration) bool           { return false }
func (*set) interrupt()                         {}
func (*set) close()                             {}

func duplicate(syscall.Conn) (descriptor, error) { return 0, errors.ErrUnsupported }

func (descriptor) read([]byte) (int, error)    { return 0, errors.ErrUnsupported }
func (descriptor) write([]byte) (int, error)   { return 0, errors.ErrUnsupported }
func (descriptor) close() error                { return errors.ErrUnsupported }
func (descriptor) intoConn() (net.Conn, error) { return nil, errors.ErrUnsupported }
