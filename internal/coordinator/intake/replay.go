package intake

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Replay is Record for an event of the past, which has a time and may be of any age. Its identifiers may be hashed already.
func (r *Request) Replay(defs *feature.Set, hasher *event.Hasher, e *Event, hashed bool, arrived int64) error {
	r.reset(defs, hasher)
	defer r.dropDraft()
	r.Time = e.Time.UnixMilli()
	return r.prepareEvent(e, arrived, hashed)
}

// AppendServed appends a bit for each feature, by its Index, which is set if the reply has the cluster's value of it.
func (r *Request) AppendServed(dst []byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, (len(r.defs.Features)+7)/8)...)
	for _, p := range r.answers {
		if p.isAsked() {
			dst[start+int(p.index/8)] |= 1 << (p.index % 8)
		}
	}
	return dst
}
