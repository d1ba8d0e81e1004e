package batch

import (
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// Digest sums up the stored buckets that are in scope, as an audit does, but without the recount.
func (v *Version) Digest(s Scope) (sum uint64, err error) {
	err = v.eachRecord(&s, func(record *Record, _ []byte) error {
		return record.eachBucket(&s, func(f *feature.Feature, b Bucket) error {
			sum += bucketDigest(record.key, f, b)
			return nil
		})
	})
	return sum, err
}

func bucketDigest(key event.Hash, f *feature.Feature, b Bucket) uint64 {
	return key.Combine(event.Hash{Hi: uint64(b.Start), Lo: uint32(f.Bit)}).
		Combine(event.Hash{Hi: uint64(b.Total.Lo), Lo: uint32(b.Total.Hi)}).Combine(event.Hash{}).Hi
}
