package routing

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// A ShardID names a shard for the life of a cluster.
type ShardID uint16

// A Range gives a shard the keys whose hash is at least From, up to the next range's.
type Range struct {
	From  uint64  `json:"from"`
	Shard ShardID `json:"shard"`
}

// A Table is ranges in order, the first from zero. It is read-only.
type Table []Range

// EvenShard returns a hash's shard in Even(shards).
func EvenShard(shards int, hash uint64) ShardID {
	shard, _ := bits.Mul64(hash, uint64(shards))
	return ShardID(shard)
}

// Even returns the table of a new cluster, which gives each shard one range of the same width.
func Even(shards int) Table {
	t := make(Table, shards)
	for i := range t {
		from, rest := bits.Div64(uint64(i), 0, uint64(shards))
		t[i] = Range{from + min(rest, 1), ShardID(i)}
	}
	return t
}

// ShardOf returns the shard whose range has a hash.
func (t Table) ShardOf(hash uint64) ShardID {
	for len(t) > 1 {
		if half := len(t) / 2; t[half].From <= hash {
			t = t[half:]
		} else {
			t = t[:half]
		}
	}
	return t[0].Shard
}

// Has reports whether a shard has any range.
func (t Table) Has(shard ShardID) bool {
	return slices.ContainsFunc(t, func(r Range) bool { return r.Shard == shard })
}

// Valid reports that the ranges start at zero, and are in order.
func (t Table) Valid() bool {
	return len(t) > 0 && t[0].From == 0 && slices.IsSortedFunc(t, byStart)
}

func byStart(a, b Range) int { return cmp.Compare(a.From, b.From) }

// Shares returns the part of all keys that each shard has.
func (t Table) Shares() map[ShardID]float64 {
	shares := map[ShardID]float64{}
	for i, r := range t {
		shares[r.Shard] += t.share(i)
	}
	return shares
}

const allKeys = float64(math.MaxUint64)

func (t Table) share(i int) float64 { return float64(t.last(i)-t[i].From) / allKeys }

func (t Table) last(i int) uint64 {
	if i+1 < len(t) {
		return t[i+1].From - 1
	}
	return math.MaxUint64
}
