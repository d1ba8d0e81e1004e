package ingest

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
)

// splitStep is how many events are split between pauses.
const splitStep = 256

// A Split turns events into rows for their shards. Most of a long history is too old for most of its keys'
// windows, and gets no row there. The home shard keeps the whole event in any case.
type Split struct {
	layout     *cluster.Map
	horizon    int64
	home, rest delivery.RowsByShard
	step       int // the size of a full list
	listBytes  int // a guess at a home list's size

	event   event.Event
	parts   []cluster.Part
	encoded []byte
}

// newSplit takes the agreed time, or zero, with which nothing is too old.
func newSplit(m *cluster.Map, agreed int64, step int, events [][]byte) *Split {
	s := &Split{
		layout: m, horizon: entry.Horizon(agreed), step: step,
		home: delivery.RowsByShard{}, rest: delivery.RowsByShard{},
	}
	if len(events) > 0 {
		s.listBytes = min(len(events)*len(events[0])/len(m.Shards), step) / 4 * 5
	}
	return s
}

func (s *Split) addAll(events [][]byte, pace func()) error {
	for i, encoded := range events {
		if err := s.add(encoded); err != nil {
			return err
		}
		if s.layout.Coverage.Standby != nil && !s.event.IsRestored() {
			return ErrStandby
		}
		if i%splitStep == splitStep-1 {
			pace()
		}
	}
	return nil
}

func (s *Split) add(encoded []byte) error {
	e, defs := &s.event, s.layout.Features
	if err := e.Decode(encoded); err != nil {
		return err
	}
	if e.Version > defs.Version {
		return errNewerDefinitions
	}
	e.Version = defs.Version
	affected := defs.Affected(e, s.horizon)
	s.parts = s.layout.Split(s.parts[:0], e)
	for _, part := range s.parts {
		groups := part.Groups & affected
		if part.Home {
			s.encoded = e.AppendWhole(s.encoded[:0])
			s.home.Add(part.Shard, event.Home|event.Forward, groups, s.encoded, s.step, s.listBytes)
		} else if groups != 0 {
			s.encoded = e.AppendSlim(s.encoded[:0], defs.Needs(groups))
			s.rest.Add(part.Shard, 0, groups, s.encoded, s.step, s.listBytes/4)
		}
	}
	return nil
}

// offers returns those of one kind. Every home shard gets an ImportRest, whose acknowledgement says that reads count both.
func (s *Split) offers(kind delivery.OfferKind) (offers []addressedOffer) {
	for _, shard := range s.layout.Shards {
		id, lists := shard.ID, s.home[shard.ID]
		if kind == delivery.ImportRest && (lists == nil || s.rest[id] != nil) {
			lists = s.rest[id]
		} else if kind == delivery.ImportRest {
			lists = delivery.RowLists{nil}
		}
		for _, rows := range lists {
			offer := delivery.Offer{Definitions: s.layout.Features.Version, Kind: kind, Rows: rows}
			offers = append(offers, addressedOffer{Offer: offer, to: id})
		}
	}
	return offers
}

// AddLogged takes a row from a log. A slim one can only go to the groups that it names.
func (s *Split) AddLogged(row *event.Row, logged int64) error {
	e, defs := row.Event, s.layout.Features
	if len(e.ID()) > 0 {
		return s.add(e.AppendArrived(nil, entry.Arrival(&e, logged)))
	}
	s.parts = s.layout.SplitWrite(s.parts[:0], &e, defs.FilledBy(row, s.horizon))
	e.Version = defs.Version
	for _, part := range s.parts {
		s.encoded = e.AppendSlim(s.encoded[:0], defs.Needs(part.Groups))
		s.rest.Add(part.Shard, 0, part.Groups, s.encoded, s.step, 0)
	}
	return nil
}
