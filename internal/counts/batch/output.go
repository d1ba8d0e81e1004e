package batch

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/event"
)

// An output collects values for the cold store, which takes them in order. Records come in that order,
// but a large key's entries fall among them.
type output struct {
	value              []byte // encoders append here, and then call end or endInOrder
	inOrder, scattered spool
	order              tagList // of the scattered
}

// A put is an item of an output: key (12) | when it expires (8) | whether it is rare (1) | value.
type put []byte

const (
	rareAt  = event.HashSize + 8
	valueAt = rareAt + 1
)

func (p put) writeTo(w *coldstore.Writer, pacer *pacer) error {
	pacer.did(1)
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

// flush writes the values, whose keys must all start with the same so many bits, and empties the output.
func (o *output) flush(w *coldstore.Writer, sameBits uint, p *pacer) error {
	defer o.free()
	o.order.sort(sameBits, p)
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
	return nil
}

// first returns the first of the scattered values that are left.
func (o *output) first(rest []tag) put {
	o.scattered.warmAhead(rest)
	return o.scattered.at(rest[0].item)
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
