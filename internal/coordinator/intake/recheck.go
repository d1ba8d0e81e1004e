package intake

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// NeedsRecheck reports that a Request's error would be none under later definitions, or by another clock.
func NeedsRecheck(err error) bool {
	mistake, ok := errors.AsType[*Error](err)
	return ok && slices.Contains([]Code{UnknownField, UnknownType, UnknownFeature, InvalidTime}, mistake.Code)
}

// Probe prepares a read of one feature of a made-up key, which replicas answer only if its definitions and its time are right.
// The number chooses the key, and so the shard.
func (r *Request) Probe(defs *feature.Set, hasher *event.Hasher, number int) {
	r.reset(defs, hasher)
	defer r.dropDraft()
	f, value := defs.Features[0], "probe "+strconv.Itoa(number)
	for _, field := range f.Group.By {
		if defs.Fields[field].Type == feature.Label {
			r.builder.SetLabel(field, value)
		} else {
			r.setIdentifier(field, append(r.canonical[:0], value...))
		}
	}
	r.plan(f, f.Group.ByMask)
	r.Encoded = r.builder.Append(r.Encoded, hasher, event.Head{Version: defs.Version})
}

// Clone returns a copy that shares no memory, since a caller's strings may lie in a buffer.
func (e *Event) Clone() *Event {
	return &Event{strings.Clone(e.ID), strings.Clone(e.Type), e.Time, cloneFields(e.Fields), cloneNames(e.Features), e.stamped}
}

// Clone is as an Event's.
func (q *Query) Clone() *Query { return &Query{cloneFields(q.Fields), cloneNames(q.Features)} }

func cloneNames(names []string) (cloned []string) {
	for _, name := range names {
		cloned = append(cloned, strings.Clone(name))
	}
	return cloned
}

func cloneFields(fields []Field) []Field {
	fields = slices.Clone(fields)
	for i, f := range fields {
		fields[i].name, fields[i].text = strings.Clone(f.name), strings.Clone(f.text)
	}
	return fields
}
