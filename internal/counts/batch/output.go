package batch

import (
	"slices"

	"example.com/velocity/internal/event"
)

// An output collects a recompute's values. The cold store takes them in order, and a large key's entries fall anywhere.
type output struct {
	values  []byte // encoders append here, and then call end
	entries []outputEntry
	order   tagList
}

type outputEntry struct {
	end       int
	expiresAt int64
}

func (o *output) reset() {
	o.values, o.entries, o.order.tags = o.values[:0], o.entries[:0], o.order.tags[:0]
}

// end makes all that was appended since the last call the value of key.
func (o *output) end(key event.Hash, expiresAt int64) {
	o.order.tags = append(o.order.tags, newTag(key, len(o.entries)))
	o.entries = append(o.entries, outputEntry{len(o.values), expiresAt})
}

func (o *output) value(t tag) []byte {
	start := 0
	if t.item > 0 {
		start = o.entries[t.item-1].end
	}
	return o.values[start:o.entries[t.item].end]
}

// commit writes the values and meta to the view in one atomic step.
func (o *output) commit(v *View, meta []byte, p *pacer) error {
	o.order.sort(p)
	w := v.NewWriter(p.pace)
	defer w.Abort()
	for _, t := range o.order.tags {
		if err := w.Put(t.hash(), o.value(t), o.entries[t.item].expiresAt); err != nil {
			return err
		}
	}
	return w.Commit(meta)
}

// An overlay is a Source that reads a sorted output on top of the version that it was made from.
type overlay struct {
	top  *output
	base Source
}

func (s overlay) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	tags := s.top.order.tags
	if i, found := slices.BinarySearchFunc(tags, key, func(t tag, key event.Hash) int {
		return compareHashes(t.hash(), key)
	}); found {
		return append(buf[:0], s.top.value(tags[i])...), true, nil
	}
	return s.base.Get(key, buf)
}
