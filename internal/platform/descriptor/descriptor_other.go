//go:build !linux

package descriptor

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// Duplicate fails, so no other function here is ever called.
func Duplicate(syscall.Conn) (Socket, error) { return 0, errors.ErrUnsupported }

func (Socket) Read([]byte) (int, error)        { return 0, errors.ErrUnsupported }
func (Socket) Write([]byte) (int, error)       { return 0, errors.ErrUnsupported }
func (Socket) Acknowledged(time.Duration) bool { return false }
func (Socket) Close() error                    { return errors.ErrUnsupported }
func (Socket) IntoConn() (net.Conn, error)     { return nil, errors.ErrUnsupported }
