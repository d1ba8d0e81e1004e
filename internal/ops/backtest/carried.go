package backtest

import (
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// An export may have an event both under its own id and as a carried copy. The copy's id spells a hash under the cluster's secret,
// so here the two look like different events. The event is therefore recognized by its key, its time, and its amounts or its revision.

// sameArrival is how far apart two shards may date one arrival, in milliseconds.
const sameArrival = 60_000

// A matcher takes the touches that one lifetime key has in one millisecond, and passes them on to a judge.
// It gives each carried copy the id of its event, if the input has another copy of that.
type matcher struct {
	rules   *record.Rules
	repeats *inlet

	group              event.Hash
	originals, carried []arrival
	lowest             map[event.Hash]int64      // each original id's lowest revision
	joined             map[event.Hash]event.Hash // the carried id that each has taken. Two would hide each other
	body               []byte
}

// An arrival is one copy's touch.
type arrival struct {
	order
	record.Change
	id event.Hash
}

// take is given whether the copy is carried, and then its id, its key and its touch.
func (m *matcher) take(o order, body []byte) error {
	if o.group != m.group {
		if err := m.passCarried(); err != nil {
			return err
		}
		m.group = o.group
	}
	a, keyed := arrival{order: o, id: event.ReadHash(body[1:])}, body[1+event.HashSize:]
	readTouch(new(codec.NewReader(keyed[event.HashSize:])), &a.Change, event.ReadHash(keyed), m.rules)
	if body[0] != 0 {
		m.carried = append(m.carried, a)
		return nil
	}
	m.originals = append(m.originals, a)
	return m.pass(&a, a.id)
}

// passCarried ends a millisecond.
func (m *matcher) passCarried() error {
	if len(m.carried) > 0 {
		m.lowest, m.joined = make(map[event.Hash]int64, len(m.originals)), map[event.Hash]event.Hash{}
		for _, original := range m.originals {
			if lowest, known := m.lowest[original.id]; !known || original.Revision < lowest {
				m.lowest[original.id] = original.Revision
			}
		}
	}
	for i := range m.carried {
		for _, id := range m.idsOf(&m.carried[i]) {
			if err := m.pass(&m.carried[i], id); err != nil {
				return err
			}
		}
	}
	m.originals, m.carried = m.originals[:0], m.carried[:0]
	return nil
}

// idsOf returns the ids under which a carried copy counts: none if its original arrived with it.
// Several do no harm, since a lifetime feature only keeps an extreme.
func (m *matcher) idsOf(carried *arrival) (ids []event.Hash) {
	for _, original := range m.originals {
		covered := covers(&original.Change, &carried.Change)
		switch {
		case covered && original.arrived <= carried.arrived+sameArrival:
			return nil
		case covered, m.lowest[original.id] > carried.Revision: // it was loaded again, or is a revision whose first copy has expired
			if other, taken := m.joined[original.id]; !taken || other == carried.id {
				ids = append(ids, original.id)
			}
		}
	}
	for _, id := range ids {
		m.joined[id] = carried.id
	}
	if len(ids) == 0 {
		return []event.Hash{carried.id}
	}
	return ids
}

func (m *matcher) pass(a *arrival, id event.Hash) error {
	m.body = appendTouch(a.Key.Append(m.body[:0]), &a.Change)
	return m.repeats.add(order{id.Combine(a.Key), a.arrived, a.place}, m.body)
}

// covers reports whether an original gives each feature all that a carried copy would.
func covers(original, carried *record.Change) bool {
	for bit, f := range carried.Shape.Group.Features {
		if f.Hidden || carried.Features>>bit&1 == 0 {
			continue
		}
		if original.Features>>bit&1 == 0 || f.Of != "" && original.Operands[f.Operand] != carried.Operands[f.Operand] {
			return false
		}
	}
	return true
}

func (m *matcher) finish() error {
	if err := m.passCarried(); err != nil {
		return err
	}
	return m.repeats.flush()
}
