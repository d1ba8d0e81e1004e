package routing

import (
	"cmp"
	"math"
	"slices"
)

// slack is how far a shard's share may be from an even one, as a part of that. Every giver reads its whole log, and every piece
// lengthens the table, so no piece is much smaller.
const slack = 1.0 / 16

type piece struct {
	from  uint64
	share float64
}

type holder struct {
	shard  ShardID
	share  float64
	pieces []piece
}

// Spread returns the table that divides the keys about evenly among some shards, and moves few of them.
func (t Table) Spread(shards []ShardID) Table { return t.SpreadFrom(nil, shards) }

// SpreadFrom is Spread for keys with Origins, which may be nil. The keys of a shard that goes return to theirs while that has room.
func (t Table) SpreadFrom(origins Table, shards []ShardID) Table {
	holders, orphans := make([]*holder, len(shards)), new(holder)
	for i, shard := range shards {
		holders[i] = &holder{shard: shard}
	}
	formerlyOf := make([]holder, len(shards)) // the orphans that came from each
	cuts := cutsOf(t, origins)
	for i, cut := range cuts {
		h := orphans
		if at := slices.Index(shards, t.ShardOf(cut.From)); at >= 0 {
			h = holders[at]
		} else if origins != nil && slices.Contains(shards, origins.ShardOf(cut.From)) {
			h = &formerlyOf[slices.Index(shards, origins.ShardOf(cut.From))]
		}
		h.take(piece{cut.From, cuts.share(i)})
	}
	even, byShare := 1/float64(len(shards)), func(a, b *holder) int { return cmp.Compare(a.share, b.share) }
	for i, h := range holders {
		formerlyOf[i].give(h, (1+slack)*even-h.share, 0)
		formerlyOf[i].give(orphans, math.Inf(1), 0)
	}
	for {
		giver, taker := slices.MaxFunc(holders, byShare), slices.MinFunc(holders, byShare)
		surplus, lack := giver.share-even, even-taker.share
		if len(orphans.pieces) > 0 {
			giver, surplus = orphans, orphans.share
		} else if max(surplus, lack) <= slack*even {
			return tableOf(holders)
		}
		giver.give(taker, max(min(surplus, lack), slack*even*3/4), slack*even/8)
	}
}

func (h *holder) take(p piece) { h.pieces, h.share = append(h.pieces, p), h.share+p.share }

// give hands over about some share. Small pieces go first and whole, so that a table stops growing however often it is spread.
func (h *holder) give(to *holder, share, tolerance float64) {
	slices.SortStableFunc(h.pieces, func(a, b piece) int { return cmp.Compare(a.share, b.share) })
	for share > tolerance && len(h.pieces) > 0 {
		given := h.pieces[0]
		if given.share > share+tolerance {
			h.pieces[0], given.share = piece{given.from + uint64(share*allKeys), given.share - share}, share
		} else {
			h.pieces = h.pieces[1:]
		}
		to.take(given)
		h.share, share = h.share-given.share, share-given.share
	}
}

func tableOf(holders []*holder) (t Table) {
	for _, h := range holders {
		for _, p := range h.pieces {
			t = append(t, Range{p.from, h.shard})
		}
	}
	slices.SortFunc(t, byStart)
	return slices.CompactFunc(t, sameShard)
}

func sameShard(a, b Range) bool { return a.Shard == b.Shard }
