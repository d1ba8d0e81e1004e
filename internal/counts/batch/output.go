package batch

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// An output collects a recompute's values for the cold store, which takes them in order. Records come in that order,
// but a large key's entries fall anywhere.
type output struct {
	value              []byte // encoders append here, and then call end or endInOrder
	inOrder, scattered spool
	order              tagList // of the scattered
}

// valuesWarmed is how many scattered values are prefetched at a time.
const valuesWarmed = 16

// A put is an item of an output: key (12) | when it expires (8) | whether it is rare (1) | value.
type put []byte

const (
	rareAt  = event.HashSize + 8
	valueAt = rareAt + 1
)

func (p put) writeTo(w *coldstore.Writer, pacer *pacer) error {
	pacer.skimmed(skimsPerItem / 2)
	key, expiresAt := event.ReadHash(p), int64(binary.LittleEndian.Uint64(p[event.HashSize:]))
	if p[rareAt] != 0 {
		return w.PutRare(key, p[valueAt:], expiresAt)
	}
	return w.Put(key, p[valueAt:], expiresAt)
}

// free empties the output, and gives back the memory of its values.
func (o *output) free() {
	o.inOrder.free()
	o.scattered.free()
	o.order.reset(0)
	o.value = o.value[:0]
}

// end stores o.value under key, and empties it. A rare key is new to the view, and will probably never be read.
func (o *output) end(key event.Hash, expiresAt int64, rare bool) {
	o.order.add(key, o.endIn(&o.scattered, key, expiresAt, rare))
}

// endInOrder is end for a key above those that it has had.
func (o *output) endInOrder(key event.Hash, expiresAt int64, rare bool) {
	o.endIn(&o.inOrder, key, expiresAt, rare)
}

func (o *output) endIn(s *spool, key event.Hash, expiresAt int64, rare bool) (place uint32) {
	place, item := s.add(valueAt + len(o.value))
	codec.AppendBool(binary.LittleEndian.AppendUint64(key.Append(item[:0]), uint64(expiresAt)), rare)
	copy(item[valueAt:], o.value)
	o.value = o.value[:0]
	return place
}

// commit writes the values and meta to the view in one atomic step.
func (o *output) commit(v *View, meta []byte, p *pacer) error {
	o.order.sort(0, p)
	w := v.NewWriter(p.pace)
	defer w.Abort()
	scattered := o.order.tags
	for _, item := range o.inOrder.all() {
		for ; len(scattered) > 0 && scattered[0].hash().Less(event.ReadHash(item)); scattered = scattered[1:] {
			if err := o.first(scattered).writeTo(w, p); err != nil {
				return err
			}
		}
		if err := put(item).writeTo(w, p); err != nil {
			return err
		}
	}
	for ; len(scattered) > 0; scattered = scattered[1:] {
		if err := o.first(scattered).writeTo(w, p); err != nil {
			return err
		}
	}
	return w.Commit(meta)
}

// first returns the first of some scattered values, and now and then prefetches later ones.
func (o *output) first(tags []tag) put {
	if len(tags)%valuesWarmed == 0 && len(tags) > valuesWarmed {
		var lines prefetch.List
		for _, t := range tags[valuesWarmed : 2*valuesWarmed] {
			lines.ReadAll(prefetch.Address(&o.scattered.from(t.item)[0]), prefetch.LineSize)
		}
		lines.Issue()
	}
	return o.scattered.at(tags[0].item)
}

// An overlay is a Source that reads an output's scattered values, once sorted, on top of the version that it was made from.
type overlay struct {
	Source
	top *output
}

func (s overlay) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	tags := s.top.order.tags
	if i, found := slices.BinarySearchFunc(tags, key, func(t tag, key event.Hash) int {
		return t.hash().Compare(key)
	}); found {
		return append(buf[:0], s.top.scattered.at(tags[i].item)[valueAt:]...), true, nil
	}
	return s.Source.Get(key, buf)
}
