package replica

import (
	"errors"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
)

// A replica that has given up its log gets most of the same entries again from its peers, and the disk may not hold them twice.
// So the kept files go as the new log comes to have their entries. The node never lacks an entry that it had.
//
// Two logs that share an entry share all before it. Index and term don't show that, since a shard that goes on from older
// copies uses them again. Nor do the bytes, which packing and erasures change. So an entry is known by its time and first event.

// searchedEntries is how far past the end of a file an entry with a time and an event is sought.
const searchedEntries = 64

// An Overlap finds the files of a kept log whose entries a replica's log has too.
type Overlap struct {
	kept *shardlog.Log
	// The files before compared have had their turn, and the replica has saved every entry before shared.
	compared, shared uint64
}

// OpenOverlap reads far less than OpenRemains. It blocks.
func OpenOverlap(dir string, scheduled func(host.Priority) vfs.FS, hasher *event.Hasher) (*Overlap, error) {
	inBackground := func(host.Priority) vfs.FS { return scheduled(host.Stream) }
	log, err := shardlog.OpenRemains(dir, shardlog.Options{Scheduled: inBackground, Codec: columns.New(hasher)})
	return &Overlap{kept: log}, err
}

// Shared returns the first entry that the replica's log isn't known to have.
func (o *Overlap) Shared() uint64 { return o.shared }

// RemoveOverlap deletes those files, if the disk has no ample room for their entries a second time. It then calls done on the loop.
// No other job may use the kept log meanwhile.
func (r *Replica) RemoveOverlap(o *Overlap, done func(error)) {
	open := r.core.Files
	if open == nil || r.config.Space.AmpleAfter(o.kept.Size()) || o.kept.EndOfFile(o.compared) > open.Log.State().Commit {
		done(nil)
		return
	}
	open.Jobs.Run(host.Stream, func() error {
		o.compareWith(open.Log)
		return o.kept.RemoveRemains(o.shared)
	}, done)
}

// compareWith passes over a file that differs or can't be read. If a later one is shared, so is that.
func (o *Overlap) compareWith(own *shardlog.Log) {
	saved := own.State().Commit
	for end := o.kept.EndOfFile(o.compared); end <= saved; end = o.kept.EndOfFile(o.compared) {
		theirs, found := firstMark(o.kept, end-1, min(end+searchedEntries, o.kept.Last()))
		if found && theirs.index > saved {
			return
		}
		if ours, has := firstMark(own, theirs.index, theirs.index); found && has && ours == theirs {
			o.shared = end
		}
		o.compared = end
	}
}

// A mark tells an entry from any other.
type mark struct {
	index   uint64
	logged  int64
	eventID string
}

// firstMark returns that of the first entry in a range that has one. It blocks.
func firstMark(log *shardlog.Log, from, to uint64) (m mark, found bool) {
	reader := entry.Reader{Log: log, Failed: func(error) {}}
	err := reader.Rows(from, to, func(index uint64, row *event.Row) error {
		m = mark{index: index, eventID: string(row.Event.ID())}
		return entry.ErrEnough
	})
	if errors.Is(err, entry.ErrEnough) {
		m.logged = reader.TimeAt(m.index, m.index)
	}
	return m, m.logged != 0
}
