package cluster

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/routing"
)

// ShardOf returns the shard from which a route's key is read.
func (m *Map) ShardOf(route event.Hash) ShardID {
	if ranges := m.Features.Routing.Reads(); ranges != nil {
		return ranges.ShardOf(route.Hi)
	}
	return routing.EvenShard(m.FirstShards, route.Hi)
}

// A Part is the share of an event or a read that falls to one shard.
type Part struct {
	Shard    ShardID
	Home     bool
	Families event.FamilyMask
	// Unread are those of the families whose key is moving, and is read from another shard.
	Unread event.FamilyMask
}

// Split appends the parts of an event. The first is its home, so even an event with no key has one.
func (m *Map) Split(dst []Part, e *event.Event) []Part {
	var applying event.FamilyMask
	for _, f := range m.Features.Families {
		if e.Version >= f.Since && f.Applies(e) {
			applying |= 1 << f.Slot
		}
	}
	first := len(dst)
	dst = m.SplitWrite(dst, e, applying)
	if len(dst) == first {
		dst = append(dst, Part{Shard: m.keylessHome(e)})
	}
	dst[first].Home = true
	return dst
}

// keylessHome goes by the event's id. As for a key it is the taker, from when a giver no longer passes on what it stores.
func (m *Map) keylessHome(e *event.Event) ShardID {
	if routes := &m.Features.Routing; routes.WritesTwice() {
		return routes.Target.ShardOf(e.Copy.Hi)
	}
	return m.ShardOf(e.Copy.ID())
}

// SplitFamilies appends a part for each shard from which e's key in one of the families is read.
func (m *Map) SplitFamilies(dst []Part, e *event.Event, families event.FamilyMask) []Part {
	parts := dst[len(dst):]
	for ; families != 0; families &= families - 1 {
		slot := families.First()
		parts = AddToPart(parts, Part{Shard: m.ShardOf(m.Features.Family(slot).Route(e)), Families: 1 << slot})
	}
	return append(dst, parts...)
}

// SplitWrite is SplitFamilies for the shards that must store e. A taker comes before its giver, so that it is the home.
func (m *Map) SplitWrite(dst []Part, e *event.Event, families event.FamilyMask) []Part {
	routes := &m.Features.Routing
	if !routes.WritesTwice() {
		return m.SplitFamilies(dst, e, families)
	}
	parts := dst[len(dst):]
	for ; families != 0; families &= families - 1 {
		slot := families.First()
		hash := m.Features.Family(slot).Route(e).Hi
		taker, giver := Part{Shard: routes.Target.ShardOf(hash), Families: 1 << slot}, Part{Shard: routes.Ranges.ShardOf(hash), Families: 1 << slot}
		switch {
		case taker.Shard == giver.Shard || routes.ReadsBoth():
		case routes.ReadsTakers():
			giver.Unread = giver.Families
		default:
			taker.Unread = taker.Families
		}
		parts = AddToPart(AddToPart(parts, taker), giver)
	}
	return append(dst, parts...)
}

// AddToPart adds some families to their shard's part, which it appends if there is none.
func AddToPart(parts []Part, more Part) []Part {
	for i := range parts {
		if p := &parts[i]; p.Shard == more.Shard {
			p.Families, p.Unread = p.Families|more.Families, p.Unread|more.Unread
			return parts
		}
	}
	return append(parts, more)
}
