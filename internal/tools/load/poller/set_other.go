//go:build !linux

package poller

import (
	"errors"
	"time"

	"example.com/velocity/internal/platform/descriptor"
)

// No Poller can be made here, so nothing but newSet is ever called.
type set struct{}

func newSet() (*set, error) { return nil, errors.ErrUnsupported }

func (*set) add(descriptor.Socket) error             { return errors.ErrUnsupported }
func (*set) remove(descriptor.Socket)                {}
func (*set) appendArrivals([]arrival, int) []arrival { return nil }
func (*set) awaitArrival() bool                      { return false }
func (*set) sleep(time.Duration) bool                { return false }
func (*set) interrupt()                              {}
func (*set) close()                                  {}
