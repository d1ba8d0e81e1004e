package counts

import (
	"cmp"
	"sync"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

// Config is what a Store needs from its replica.
type Config struct {
	FS     vfs.FS
	Dir    string // the store's own folder; all of it can be rebuilt from the log
	Host   host.Host
	Lock   sync.Locker // the replica's mutex, which jobs take to touch the store
	Budget *Budget
	Defs   *feature.Set
	Marker event.Marker

	// Rows visits the rows of committed log entries on disk, from one index to another, inclusive. It may block,
	// is safe for concurrent use, and starts at the log's first entry if from is before that.
	Rows func(from, to uint64, visit func(index uint64, row *event.Row) error) error

	// RecomputeEvery is about how long an applied entry waits for a recompute, if memory allows. The default is a minute.
	RecomputeEvery time.Duration
	Tuning         Tuning

	// Progress is called under Lock when a read that was Fetching may be ready, or Full may have turned false.
	Progress func()
	// Failed is called under Lock after damage or a disk error. The job is tried again later unless the store is closed.
	Failed func(error)
}

// Tuning holds thresholds that change no count. Tests lower them to reach rare paths. Zero means the default.
type Tuning struct {
	BusyAfter     int           // a key with more copies in one generation gets indexes; at most 255
	SmallLimit    int           // a key with more copies in the batch view is stored as buckets
	MaxList       int           // the most entries in a snapshot's pending list, and in its recent list
	TapeAfter     int           // coordinators are asked to follow a key with more pending copies
	ResolveInRead int           // the most copies that a read resolves itself, before it leaves them to a job
	RecentFor     time.Duration // how long applied copies stay in recent lists
	SaveAfter     time.Duration // a stream generation's age when it is first saved; then at each doubling of that
}

func (c *Config) setDefaults() {
	t := &c.Tuning
	c.RecomputeEvery = cmp.Or(c.RecomputeEvery, time.Minute)
	t.BusyAfter = min(cmp.Or(t.BusyAfter, 8), 255)
	t.SmallLimit = cmp.Or(t.SmallLimit, 24)
	t.MaxList = cmp.Or(t.MaxList, 1024)
	t.TapeAfter = cmp.Or(t.TapeAfter, 24)
	t.ResolveInRead = cmp.Or(t.ResolveInRead, 64)
	t.RecentFor = cmp.Or(t.RecentFor, 250*time.Millisecond)
	t.SaveAfter = cmp.Or(t.SaveAfter, 30*time.Second)
}
