package batch

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// keySize is about what a key takes in an export's memory, besides its record.
const keySize = 96

// Export visits the stored buckets that are in scope. key has the text of each field of the feature's key.
//
// Records hold only a key's hash, so it gathers as many as fit in memory, finds their texts in the log, and repeats.
func (v *Version) Export(s Scope, visit func(f *feature.Feature, key []string, b Bucket) error) error {
	// A long export outlasts the horizon. It then lacks the buckets that have left their windows since it began.
	if late := v.Horizon - s.AsOf; late > 0 {
		s.AsOf, s.CloseAfter = s.AsOf+late, s.CloseAfter+late
	}
	gathered, size := map[event.Hash][]byte{}, 0
	err := v.eachRecord(&s, func(record *Record, value []byte) error {
		if s.Keys != nil && !s.Keys[record.key] {
			return nil
		}
		if err := record.eachBucket(&s, func(*feature.Feature, Bucket) error { return errEnough }); !errors.Is(err, errEnough) {
			return err
		}
		gathered[record.key] = slices.Clone(value)
		size += len(value) + keySize
		if int64(size) < s.Memory() {
			return nil
		}
		size = 0
		return v.exportGathered(&s, gathered, visit)
	})
	if err != nil || len(gathered) == 0 {
		return err
	}
	return v.exportGathered(&s, gathered, visit)
}

// exportGathered visits the buckets of some records, and leaves the map empty.
func (v *Version) exportGathered(
	s *Scope, records map[event.Hash][]byte, visit func(*feature.Feature, []string, Bucket) error,
) error {
	var record Record
	err := s.eachKey(1, v.Position, func(_ uint64, family *feature.Family, e *event.Event) error {
		record.family, record.key = family, family.Key(e)
		value, wanted := records[record.key]
		if !wanted {
			return nil
		}
		delete(records, record.key)
		if err := record.decode(value); err != nil {
			return err
		}
		text := keyText(family, e)
		return record.eachBucket(s, func(f *feature.Feature, b Bucket) error { return visit(f, text, b) })
	})
	if err == nil && len(records) > 0 {
		return fmt.Errorf("%d keys of the batch view are not in the log: %w", len(records), vfs.ErrDamaged)
	}
	return err
}

func keyText(family *feature.Family, e *event.Event) []string {
	text := make([]string, len(family.By))
	for i, field := range family.By {
		switch {
		case e.Identifiers.Has(field):
			text[i] = e.Identifier(field).String()
		case e.Labels.Has(field):
			text[i] = string(e.Label(field))
		default:
			text[i] = strconv.FormatInt(e.Integer(field), 10)
		}
	}
	return text
}
