//go:build !linux

package link

import "net"

// A directWriter writes nothing here, which leaves all of it to the link's blocking writer.
type directWriter struct{}

func (*directWriter) attach(net.Conn) {}

func (*directWriter) write([]byte) int { return 0 }
