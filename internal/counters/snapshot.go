package counters

import (
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// leastJobMemory is a quarter of what one scan takes for its buffer, so less would save nothing, and only multiply the passes.
const leastJobMemory = 64 << 10

// A Snapshot is the runs as they were at one moment, for a job that reads them. Its Pace fails once the store is closed.
type Snapshot struct {
	runs.Scan
	Runs runs.Set
	IDs  tiers.Set
	// Position is the last log entry that the exact ones have.
	Position uint64
	// Amended are the erasures that the exact ones are counted with. The Rules may have later ones too.
	Amended *event.Erasures
	Log     runs.Log
	// Memory is about how much the job may use.
	Memory int64
	// Scratch returns a file without a name, unless the disk lacks room for so many bytes. It blocks, and may be nil.
	Scratch func(size int64) (vfs.File, error)

	store    *Store
	streamed inline.Epoch
}

// Snapshot retains the runs until Release.
func (s *Store) Snapshot() *Snapshot { return s.SnapshotAs(host.Batch) }

// SnapshotAs is Snapshot for a job of some priority.
func (s *Store) SnapshotAs(p host.Priority) *Snapshot {
	s.nextEpoch()
	return &Snapshot{
		Scan: s.scan(p), Runs: s.catalog.current.Retain(), IDs: s.catalog.ids.Retain(), Position: s.position, Amended: s.Amended(), Log: s.Log,
		Memory: max(s.Memory()/8, leastJobMemory), Scratch: s.Folder.Scratch, store: s, streamed: s.setting.Streamed,
	}
}

// Tail returns the logged rows that a snapshot of this moment lacks, and the job that adds them to its runs.
func (s *Store) Tail(of *Snapshot) ([]*stream.Piece, fold.Job) {
	return s.loggedTail(), s.foldJob(host.Stream, fold.Files{Runs: of.Runs, IDs: of.IDs})
}

// Release may be called from any thread, and more than once.
func (v *Snapshot) Release() {
	v.Runs.Release()
	v.IDs.Release()
	v.Runs, v.IDs = nil, nil
}

// Stalled returns the failure that has stopped the store's own jobs, or nil.
func (s *Store) Stalled() error { return s.jobs.stalled }

// Stats describes a store. Batch ≤ Stream ≤ Applied are the log positions that divide the paths.
type Stats struct {
	Applied      uint64 `json:"applied"`
	Stream       uint64 `json:"stream"`
	Batch        uint64 `json:"batch"`
	StreamBehind int64  `json:"stream_behind"` // logged rows that no run has

	StreamLag    time.Duration `json:"stream_lag_ns"`    // the age of the oldest such row; 0 if there is none
	RecomputeLag time.Duration `json:"recompute_lag_ns"` // the age of the oldest logged row that no exact run has

	Recomputes        int64         `json:"recomputes"`        // since the store was opened
	RecomputedCopies  int64         `json:"recomputed_copies"` // likewise, in rows, here or by a peer that vouched
	RewrittenRuns     int64         `json:"rewritten_runs"`    // likewise, the provisional ones that differed from the recompute
	RecomputedRuns    int64         `json:"recomputed_runs"`   // likewise, those that this replica recomputed
	VouchedRuns       int64         `json:"vouched_runs"`      // and those that it left to a peer
	LastRecompute     int64         `json:"last_recompute_ms"` // when it ended, in Unix milliseconds; 0 if none has
	LastRecomputeTook time.Duration `json:"last_recompute_ns"`

	LiveKeys      int64 `json:"live_keys"`  // resident records, of keys and of members
	ColdKeys      int64 `json:"cold_keys"`  // records in runs; one that is in several counts in each
	Loads         int64 `json:"loads"`      // records that were sought in the runs
	LoadReads     int64 `json:"load_reads"` // the blocks that were read for those
	Hits          int64 `json:"hits"`       // touches of a key that didn't wait
	ResidentBytes int64 `json:"resident_bytes"`
	Evictions     int64 `json:"evictions"`
	LeavesKeys    bool  `json:"leaves_keys"` // to its peers, on the request path
	MemoryBytes   int64 `json:"memory_bytes"`
	DiskBytes     int64 `json:"disk_bytes"`
	Runs          int   `json:"runs"` // the base counts as one

	Laps       int64 `json:"laps"`        // since the store was opened
	SlicesLeft int   `json:"slices_left"` // of the lap under way

	IDTiers       int   `json:"id_tiers"`
	IDFiles       int   `json:"id_files"`
	IDFilterBytes int64 `json:"id_filter_bytes"` // in RAM
	IDLookups     int64 `json:"id_lookups"`      // ids that the request path has sought on disk
	IDReads       int64 `json:"id_reads"`        // pages of id files that were read for look-ups, on any path
}

// Stats returns the store's figures.
func (s *Store) Stats() Stats {
	r, now, sizes := &s.recomputer, s.Host.Now(), s.catalog.current.Sizes()
	lag := s.stream.Lag(now)
	stats := Stats{
		Applied: s.applied, Stream: s.stream.Position(), Batch: r.position, StreamBehind: lag.Rows, StreamLag: lag.Age, RecomputeLag: lag.Age,
		Recomputes: r.count, RecomputedCopies: r.rows, RewrittenRuns: r.rewritten, RecomputedRuns: r.recomputedRuns + r.turns.taken, VouchedRuns: r.vouchedRuns,
		LastRecompute: r.endedAt, LastRecomputeTook: r.took,
		ColdKeys: sizes.Records, DiskBytes: sizes.Disk - sizes.Held, Runs: len(s.catalog.current), LeavesKeys: s.Leaving(),
	}
	if len(r.owed) > 0 {
		stats.RecomputeLag = r.lag()
	}
	stats.LiveKeys, stats.ResidentBytes = s.workers.Resident()
	idFiles, idBytes := s.catalog.ids.Disk()
	stats.IDFiles, stats.DiskBytes = idFiles, stats.DiskBytes+idBytes
	stats.IDTiers, stats.IDFilterBytes, stats.IDReads = len(s.catalog.ids), s.IDFolder.Memory(), s.IDFolder.Reads()
	stats.IDLookups = s.judge.LookedUp()
	held, _ := s.Folder.Held()
	stats.MemoryBytes = stats.ResidentBytes + held + sizes.Memory + stats.IDFilterBytes + s.judge.Bytes()
	stats.Loads, stats.LoadReads, stats.Evictions = s.workers.Loads()
	_, written, slices := s.catalog.current.Lap()
	stats.Laps, stats.SlicesLeft = s.lapper.count, slices-written
	stats.Hits = s.workers.Hits()
	return stats
}
