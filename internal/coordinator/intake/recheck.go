package intake

import (
	"errors"
	"math"
	"slices"
	"strconv"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// NeedsRecheck reports that a Request's error would be none under later definitions, or by another clock.
func NeedsRecheck(err error) bool {
	mistake, ok := errors.AsType[*Error](err)
	return ok && slices.Contains([]Code{UnknownField, UnknownType, UnknownFeature, InvalidTime, InvalidWindow}, mistake.Code)
}

// Probe prepares a read of one feature of a made-up key, which replicas answer only if its definitions and its time are right.
// The number chooses the key, and so the shard.
func (r *Request) Probe(defs *feature.Set, hasher *event.Hasher, number int) {
	r.reset(defs, hasher)
	defer r.dropDraft()
	f, value := defs.Features[0], "probe "+strconv.Itoa(number)
	for _, field := range f.Group.By {
		switch defs.Fields[field].Type {
		case feature.Label:
			r.builder.SetLabel(field, value)
		case feature.Integer:
			r.builder.SetInteger(field, math.MinInt64+int64(number))
		default:
			r.setIdentifier(field, append(r.canonical[:0], value...))
		}
	}
	r.Groups = 1 << f.Slot // even if the feature needs more than its key, as a same does
	r.Encoded = r.builder.Append(r.Encoded, hasher, event.Head{Version: defs.Version})
}
