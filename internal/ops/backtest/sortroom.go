package backtest

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// A sortRoom sorts one part of a run at a time.
type sortRoom struct {
	keys, spare []uint64
	tied        []placedOrder
	sorted      []byte
}

type placedOrder struct {
	order
	start uint32
}

// sort puts one part's items in sorted. It sorts plain numbers, with 32 bits of the group in each, and compares whole orders only where those tie.
func (r *sortRoom) sort(items []byte) {
	r.keys, r.sorted = r.keys[:0], r.sorted[:0]
	for start := 0; start < len(items); start += sizeOf(items[start:]) {
		r.keys = append(r.keys, event.ReadHash(items[start:]).Hi<<partBits>>32<<32|uint64(start))
	}
	r.sortKeys()
	for keys := r.keys; len(keys) > 0; {
		ties := 1
		for ties < len(keys) && keys[ties]>>32 == keys[0]>>32 {
			ties++
		}
		if ties > 1 {
			r.orderTies(keys[:ties], items)
		}
		for _, key := range keys[:ties] {
			item := items[uint32(key):]
			r.sorted = append(r.sorted, item[:sizeOf(item)]...)
		}
		keys = keys[ties:]
	}
}

// sortKeys deals the keys by their first bits, which are even, and leaves only a few at a time to be compared.
func (r *sortRoom) sortKeys() {
	const pileBits = 9
	var ends [1 << pileBits]uint32
	for _, key := range r.keys {
		ends[key>>(64-pileBits)]++
	}
	total := uint32(0)
	for pile, size := range ends {
		ends[pile], total = total, total+size
	}
	dealt := slices.Grow(r.spare[:0], len(r.keys))[:len(r.keys)]
	for _, key := range r.keys {
		dealt[ends[key>>(64-pileBits)]] = key
		ends[key>>(64-pileBits)]++
	}
	start := uint32(0)
	for _, end := range ends {
		if end-start > 1 {
			slices.Sort(dealt[start:end])
		}
		start = end
	}
	r.keys, r.spare = dealt, r.keys
}

func (r *sortRoom) orderTies(keys []uint64, items []byte) {
	r.tied = r.tied[:0]
	for _, key := range keys {
		r.tied = append(r.tied, placedOrder{orderOf(items[uint32(key):]), uint32(key)})
	}
	slices.SortFunc(r.tied, func(a, b placedOrder) int { return a.compare(&b.order) })
	for i := range keys {
		keys[i] = uint64(r.tied[i].start)
	}
}
