//go:build !linux

package poller

import "errors"

// Turns need Linux.
type Turns struct{}

// NewTurns fails.
func NewTurns() (*Turns, error) { return nil, errors.ErrUnsupported }

// Pass fails.
func (*Turns) Pass() error { return errors.ErrUnsupported }
