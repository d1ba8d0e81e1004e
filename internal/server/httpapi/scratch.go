package httpapi

import (
	"bytes"
	"sync"
)

const keptScratch = 256 << 10

// A scratch is memory for the bytes of one request. It is apart from the exchange so that a reply can be built in memory
// that its core has just used, rather than in some that has gone cold while the cluster answered.
type scratch struct {
	request        bytes.Buffer
	body, response []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func newScratch() *scratch { return scratches.Get().(*scratch) }

// release keeps it for reuse, unless a large batch has grown it.
func (s *scratch) release() {
	if s.request.Cap()+cap(s.body)+cap(s.response) <= keptScratch {
		scratches.Put(s)
	}
}
