package batch

import (
	"slices"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// An output collects a recompute's values. The cold store takes them in order, and a large key's entries fall anywhere.
type output struct {
	value   []byte // encoders append here, and then call end
	chunks  [][]byte
	entries table.Arena[outputEntry]
	order   tagList
}

// chunkSize is the unit in which an output grows, so that growing copies nothing.
const chunkSize = 64 << 10

// valuesWarmed is how many values are prefetched at a time.
const valuesWarmed = 16

type outputEntry struct {
	chunk, start, end uint32
	rare              bool
	expiresAt         int64
}

// reset makes room in an empty output for about so many values.
func (o *output) reset(values int) {
	o.value = o.value[:0]
	o.order.reset(values)
}

// free empties the output, and gives back the memory of its values.
func (o *output) free() {
	for _, chunk := range o.chunks {
		offheap.Free(chunk)
	}
	o.chunks = nil
	o.entries.Free()
}

// end stores o.value under key, and empties it. A rare key is new to the view, and has had one copy.
func (o *output) end(key event.Hash, expiresAt int64, rare bool) {
	if len(o.chunks) == 0 || len(o.chunks[len(o.chunks)-1])+len(o.value) > chunkSize {
		o.chunks = append(o.chunks, offheap.Make[byte](max(chunkSize, len(o.value)))[:0])
	}
	chunk := &o.chunks[len(o.chunks)-1]
	n, entry := o.entries.New()
	*entry = outputEntry{uint32(len(o.chunks) - 1), uint32(len(*chunk)), uint32(len(*chunk) + len(o.value)), rare, expiresAt}
	o.order.tags = append(o.order.tags, newTag(key, int(n)))
	*chunk, o.value = append(*chunk, o.value...), o.value[:0]
}

func (o *output) entry(t tag) *outputEntry { return o.entries.At(table.Ref(t.item)) }

func (o *output) valueOf(t tag) []byte {
	e := o.entry(t)
	return o.chunks[e.chunk][e.start:e.end]
}

// commit writes the values and meta to the view in one atomic step.
func (o *output) commit(v *View, meta []byte, p *pacer) error {
	o.order.sort(p)
	w := v.NewWriter(p.pace)
	defer w.Abort()
	for i, t := range o.order.tags {
		if i%valuesWarmed == 0 {
			o.warm(o.order.tags[i:])
		}
		put := (*coldstore.Writer).Put
		if o.entry(t).rare {
			put = (*coldstore.Writer).PutRare
		}
		if err := put(w, t.hash(), o.valueOf(t), o.entry(t).expiresAt); err != nil {
			return err
		}
	}
	return w.Commit(meta)
}

// warm prefetches the values of the next step, and the entries of the one after it.
func (o *output) warm(tags []tag) {
	var lines prefetch.List
	for i := valuesWarmed; i < min(3*valuesWarmed, len(tags)); i++ {
		if e := o.entry(tags[i]); i < 2*valuesWarmed {
			lines.Read(prefetch.Address(&o.chunks[e.chunk][e.start]))
		} else {
			lines.Read(prefetch.Address(e))
		}
	}
	lines.Issue()
}

// An overlay is a Source that reads a sorted output on top of the version that it was made from.
type overlay struct {
	top  *output
	base Source
}

func (s overlay) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	tags := s.top.order.tags
	if i, found := slices.BinarySearchFunc(tags, key, func(t tag, key event.Hash) int {
		return t.hash().Compare(key)
	}); found {
		return append(buf[:0], s.top.valueOf(tags[i])...), true, nil
	}
	return s.base.Get(key, buf)
}
