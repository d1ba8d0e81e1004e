package backup

import (
	"cmp"
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A translator gives a backup's events the numbers that another cluster has for their types and fields.
type translator struct {
	types, fields []int // by the backup's numbers; -1 for one that the cluster lacks, or has as another kind
	builder       event.Builder
}

// A partHead is a part's first record.
type partHead struct {
	feature.Schema
	Origin event.Origin `json:"origin"` // of the events whose stamps have none
}

// translatePart visits those of a part's events that the cluster lacks and can still count, as an import would have encoded them,
// and with a stamp of their origin. Each is valid only during visit.
func (l *loader) translatePart(content []byte, visit func(encoded []byte)) error {
	in, defs := codec.NewReader(content), l.view.Map.Features
	var head partHead
	if err := json.Unmarshal(in.Bytes(), &head); err != nil {
		return err
	}
	t := translator{types: placesIn(defs.Types, head.Types), fields: placesIn(defs.Fields, head.Fields)}
	var e event.Event
	var encoded []byte
	for in.Len() > 0 {
		if err := e.Decode(in.Bytes()); err != nil || int(e.Type) >= len(t.types) {
			return codec.ErrMalformed
		}
		stamp, _ := e.Stamp()
		stamp.Origin = cmp.Or(stamp.Origin, head.Origin)
		if t.types[e.Type] < 0 || e.Time < l.oldest || l.has(stamp.Origin, e.Time) || l.onlyRestored && !e.IsRestored() {
			continue
		}
		t.copyFields(&e)
		encoded = t.builder.Append(encoded[:0], l.Hasher, event.Head{ID: string(e.ID()), Type: uint8(t.types[e.Type]), Time: e.Time, Version: defs.Version})
		encoded = stamp.Append(encoded, e.Time)
		visit(encoded)
	}
	return nil
}

func hasAll[T comparable](list, items []T) bool { return !slices.Contains(placesIn(list, items), -1) }

func placesIn[T comparable](list, items []T) (places []int) {
	for _, item := range items {
		places = append(places, slices.Index(list, item))
	}
	return places
}

func (t *translator) copyFields(e *event.Event) {
	t.builder.Reset()
	for i, to := range t.fields {
		switch from := uint8(i); {
		case to < 0:
		case e.Identifiers.Has(from):
			t.builder.SetIdentifier(uint8(to), e.Identifier(from))
		case e.Integers.Has(from):
			t.builder.SetInteger(uint8(to), e.Integer(from))
		case e.Labels.Has(from):
			t.builder.SetLabel(uint8(to), string(e.Label(from)))
		}
	}
}
