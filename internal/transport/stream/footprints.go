package stream

import (
	"crypto/tls"
	"io"

	"example.com/velocity/internal/platform/prefetch"
)

// Footprints are the memory that a connection alone uses to take a message, and to send one.
type Footprints struct{ Reading, Writing prefetch.Footprint }

// Add lists objects that are used both ways.
func (f *Footprints) Add(objects ...any) {
	f.Reading.Add(objects...)
	f.Writing.Add(objects...)
}

// AddTLS lists the memory that TLS uses for a small record, and reports whether it has found the keys.
// It knows where the standard library keeps those. If they move, requests only get slower, and a test says so.
func (f *Footprints) AddTLS(c *tls.Conn) (found bool) {
	f.Add(c, c.NetConn())
	for under, wraps := c.NetConn().(Wrapper); wraps; {
		var inner io.ReadWriter
		inner, _ = under.Unwrap() // the handshake has left nothing unread
		f.Add(inner)
		under, wraps = inner.(Wrapper)
	}
	return f.Reading.AddPath(c, "rawInput", "buf") && f.Reading.AddPath(c, "in", "cipher", "aead") && f.Writing.AddPath(c, "out", "cipher", "aead")
}
