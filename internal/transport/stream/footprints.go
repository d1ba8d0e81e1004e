package stream

import (
	"crypto/tls"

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
	found = f.Reading.AddPath(c, "rawInput", "buf")
	for half, way := range map[string]*prefetch.Footprint{"in": &f.Reading, "out": &f.Writing} {
		way.Add(c)
		way.AddPath(c, "conn", "Conn", "Socket") // as a port wraps a socket
		way.AddPath(c, "conn", "Socket")         // and as a dialer does
		found = way.AddPath(c, half, "cipher", "aead") && found
	}
	return found
}
