//go:build !linux

package link

import (
	"net"
	"time"
)

// A direct takes no short cuts here. It writes nothing, which leaves all of that to the link's blocking writer.
type direct struct{}

func (*direct) attach(net.Conn) {}

func (*direct) read(conn net.Conn, data []byte) (int, error) { return conn.Read(data) }

func (*direct) write([]byte) int { return 0 }

func (*direct) acknowledged(time.Duration) bool { return false }

func (*direct) expectGaps() {}
