// Package views is all that a replica's parts, but for the request path, know of the counts over its log.
package views

import (
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/replica/files"
)

type (
	// Stats say how large the views are, and how far each has come.
	Stats = counts.Stats
	// A HotKey is one of the busiest.
	HotKey = counts.HotKey
	// An AuditResult lists where the buckets differ from the log.
	AuditResult = counts.AuditResult
	// A Bucket is one key's figure for a stretch of time.
	Bucket = counts.Bucket
)

// OpenBucketsToo is a closeAfter with which every bucket counts as closed.
const OpenBucketsToo = counts.OpenBucketsToo

// ErrExpired refuses a moment whose windows reach back before what the views still hold.
var ErrExpired = counts.ErrExpired

// Config is what views are opened with.
type Config struct {
	Files *files.Set // their folder, the log's rows, their jobs, and whom to tell of a fault
	Defs  *feature.Set
	// DropProvisional discards saved counts that no recompute has checked, since an erasure may have outdated them.
	DropProvisional bool
	// Progress is called on the loop when Full may have turned false, or a read that had to wait may be ready.
	Progress func()
}

// Views are a data shard's counts. All of them can be rebuilt from the log. These methods are for the loop.
type Views interface {
	Blocking

	// Position returns the last entry that is counted. After opening, the log is applied again from the next one.
	Position() uint64
	// Recomputed returns the last entry that the recompute has covered.
	Recomputed() uint64
	// Durable says that the log can be read up to index for good, and gives the agreed time that expiry follows.
	Durable(index uint64, logTime int64)
	// Recompute takes the recompute up to the applied position, once that is durable.
	Recompute(done func(error))
	// Full reports that memory has run out. No entry is applied until Config.Progress.
	Full() bool
	// ShortOfMemory reports that an import should wait for a recompute, which with hurry needn't wait for its turn.
	ShortOfMemory(hurry bool) bool

	// SetDefinitions follows a change of the definitions or of the tombstones.
	SetDefinitions(*feature.Set)
	// FlagErasures names the erasures that the views haven't been rebuilt for, or nil, so that they flag what those affect.
	FlagErasures(*event.Erasures)
	// FlaggedAll goes on finding the keys that those affect, and reports whether it has finished.
	FlaggedAll() bool

	// PinDigest returns a function for a job, which sums up the recomputed buckets as they are now. It must be called once.
	PinDigest(asOf int64) func() (uint64, error)
	Stats() Stats
	HotKeys(n int) []HotKey
	Close() error
}

// Blocking are the methods for jobs.
type Blocking interface {
	// Audit recounts the closed buckets from the whole log, and compares them with the recomputed ones.
	Audit(asOf, closeAfter int64) (AuditResult, error)
	// Buckets visits the recomputed buckets that are closed, of some keys or with nil of all.
	Buckets(asOf, closeAfter int64, keys map[event.Hash]bool, visit func(Bucket) error) error
	// Repair recomputes from the whole log while the old buckets serve, and then switches.
	Repair() error
	// DropProvisional does what Config.DropProvisional does.
	DropProvisional() error
}
