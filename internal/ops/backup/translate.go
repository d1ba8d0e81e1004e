package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A partHead is a part's first record.
type partHead struct {
	feature.Schema
	Origin event.Origin `json:"origin"` // of the events whose stamps have none
}

// A translated event is ready for the cluster.
type translated struct {
	encoded  []byte
	time     int64
	origin   event.Origin
	restored bool // the source had it from a backup
}

// translatePart visits those of a part's events that the cluster lacks and can still count, as an import would have encoded them,
// and with a stamp of their origin. Each is valid only during visit.
func (l *loader) translatePart(ctx context.Context, part file, visit func(translated) error) error {
	content, err := l.read(ctx, part)
	if err != nil {
		return err
	}
	text, records := cutHead(content)
	var head partHead
	if err := json.Unmarshal(text, &head); err != nil {
		return err
	}
	defs := l.view.Map.Features
	if field := head.RevisionField(); field != nil && !slices.Contains(defs.Fields, *field) {
		return refuse("the backup's events have revisions, and this cluster would take them for plain copies; "+
			"apply a feature file with the field %s of type revision, and restore again", field.Name)
	}
	numbers := defs.RenumberingFrom(&head.Schema)
	var builder event.Builder
	var encoded []byte
	return decodeEvents(records, func(e *event.Event) error {
		if int(e.Type) >= len(numbers.Types) {
			return codec.ErrMalformed
		}
		stamp, _ := e.Stamp()
		restored := stamp.Origin != event.Origin{}
		stamp.Origin = cmp.Or(stamp.Origin, head.Origin)
		eventType, declared := numbers.Type(e)
		if !declared || e.Time < l.loadsFrom || l.has(stamp.Origin, stamp.Origin.Round, e.Time) || l.onlyRestored && !restored {
			return nil
		}
		id, err := l.taggedID(e, &head, part.Round)
		if err != nil {
			return err
		}
		numbers.Fill(&builder, e)
		encoded = builder.Append(encoded[:0], l.Hasher, event.Head{ID: id, Type: eventType, Time: e.Time, Version: defs.Version})
		encoded = stamp.Append(encoded, e.Time)
		return visit(translated{encoded, e.Time, stamp.Origin, restored})
	})
}

// cutHead returns a part's first record, and the others.
func cutHead(content []byte) (head []byte, records *codec.Reader) {
	in := codec.NewReader(content)
	return in.Bytes(), &in
}

func decodeEvents(records *codec.Reader, visit func(*event.Event) error) (err error) {
	for e := new(event.Event); records.Len() > 0 && err == nil; err = visit(e) {
		if e.Decode(records.Bytes()) != nil {
			return codec.ErrMalformed
		}
	}
	return err
}

func hasAll[T comparable](list, items []T) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !slices.Contains(list, item) })
}
