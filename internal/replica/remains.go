package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"path/filepath"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// Remains are what can be read of a log that a replica has given up. Their methods block.
type Remains struct {
	// Defs are the last definitions that can be read, or nil. They name the fields and types of the log's events.
	Defs *feature.Set
	// Later are definitions from the node's map, which name those of events that the log has lost its own for. They may be nil.
	Later *feature.Set
	// mayHideDefs says that a damaged entry may have had later ones.
	mayHideDefs bool
	// Tombstones are those of the log that can still be read.
	Tombstones event.Sequence
	// Damaged counts the entries that Read has passed over.
	Damaged int
	// Diverged says that the cluster may have given the versions of Defs to other definitions.
	Diverged bool
	Overlap  *Overlap

	reader   entry.Reader
	unlogged []byte
	breaks   region.Breaks    // of its history
	salvaged *feature.Set     // the definitions of its node's map then, or nil
	undone   []feature.Undone // of its history
}

// OpenRemains blocks.
func OpenRemains(dir string, scheduled func(host.Priority) vfs.FS, hasher *event.Hasher) (*Remains, error) {
	overlap, err := OpenOverlap(dir, scheduled, hasher)
	if err != nil {
		return nil, err
	}
	log := overlap.kept
	r := &Remains{Overlap: overlap, reader: entry.Reader{Log: log, Failed: func(error) {}}}
	if r.unlogged, err = vfs.ReadChecked(scheduled(host.Stream), filepath.Join(dir, files.UnloggedFile)); err != nil && !smallfile.Gone(err) {
		return nil, err
	}
	note, err := files.ReadMapNote(scheduled(host.Stream), dir)
	if err != nil {
		return nil, err
	}
	r.salvaged = note.Defs
	s, err := decodeState(log.State().Meta)
	if err != nil || json.Unmarshal(s.JSON, &r.Defs) != nil {
		r.Defs = note.Defs
		if log.Last() > 0 {
			s.Backfill.Breaks = region.Breaks{{From: region.Unproven, Until: region.Whole}}
		}
	}
	if r.breaks = s.Backfill.Breaks; r.Defs != nil {
		r.undone = s.Backfill.Undone
	}
	file := files.TombstonesOfLog(scheduled(host.Stream), dir)
	if err := s.Tombstones.Load(&file); smallfile.Gone(err) {
		s.Index = 0 // the entries may still have them
	} else if err != nil {
		return nil, err
	}
	r.Tombstones = s.Tombstones.Sequence().Union(note.Tombstones, note.Tombstones.Len())
	if from := max(s.Index+1, log.First()); from <= log.Last() {
		if err := r.addEntries(from, log.Last()); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// LastDefs returns the definitions that the log ended with, or nil if it can't show them. Only those can prove what the cluster has of it.
func (r *Remains) LastDefs() *feature.Set {
	if r.mayHideDefs {
		return nil
	}
	return r.Defs
}

// Names returns all that the log's events may have been stored under, oldest first.
func (r *Remains) Names() (all []*feature.Schema) {
	for i := range r.undone {
		all = append(all, &r.undone[i].Schema)
	}
	for _, defs := range []*feature.Set{r.Defs, r.Later} {
		if defs != nil {
			all = append(all, &defs.Schema)
		}
	}
	return all
}

// FirstBreak returns a time before which the log's history has had none, or region.Whole.
func (r *Remains) FirstBreak() int64 {
	if len(r.breaks) == 0 {
		return region.Whole
	}
	return r.breaks[0].From
}

// addEntries takes the tombstones of the sound entries that the state lacks. If the state is lost, it also takes their newest definitions.
func (r *Remains) addEntries(from, to uint64) error {
	var newest *feature.Set
	take := func(stored shardlog.Entry) error {
		from = stored.Index + 1
		e, err := raft.DecodeEntry(stored)
		if err != nil || entry.KindOf(e) == 0 {
			return err
		}
		switch body := codec.NewReader(e.Data); body.Byte() {
		case entry.Tombstones:
			body.Uvarint() // their place in the log's sequence
			list := event.TombstoneList(body.Rest())
			r.Tombstones = r.Tombstones.Union(list, list.Len())
		case entry.Document, entry.Renewal:
			var defs *feature.Set
			if version := body.Uvarint(); (newest == nil || version > uint64(newest.Version)) && json.Unmarshal(body.Rest(), &defs) == nil {
				newest = defs
			}
		}
		return nil
	}
	damaged := false
	for ; from <= to; from++ {
		if err := r.reader.Log.Scan(from, to, take); err == nil {
			break
		} else if !smallfile.Gone(err) {
			return err
		}
		damaged = true
	}
	if r.Defs == nil {
		r.Defs, r.mayHideDefs = newest, damaged
	}
	return nil
}

// FirstFrom returns an index before which every entry was logged before a time.
func (r *Remains) FirstFrom(logTime int64) uint64 {
	log := r.reader.Log
	return r.reader.LastBefore(logTime, log.First()-1, log.Last()) + 1
}

// SpanAfter returns when the first row after some time was logged, and the time of the log's end. Without such a row, both are zero.
func (r *Remains) SpanAfter(logTime int64, defs *feature.Set) (first, end int64, _ error) {
	damaged := r.Damaged
	defer func() { r.Damaged = damaged }() // the import meets them again
	_, err := r.Read(r.FirstFrom(logTime), math.MaxInt, cmp.Or(r.Defs, defs), func(_ uint64, logged int64, _ *event.Row) error {
		if logged <= logTime {
			return nil
		}
		first, end = logged, max(logged, r.reader.Log.State().Time)
		return entry.ErrEnough
	})
	if end != 0 {
		return first, end, nil
	}
	return 0, 0, err
}

// AddUnlogged adds rows that the log may lack.
func (r *Remains) AddUnlogged(rows []byte) { r.unlogged = append(r.unlogged, rows...) }

// FindLater follows AddUnlogged. It takes the definitions that a risk has undone in the node's map, if any, and the cluster's.
// Unlogged rows that none of them names count as damage.
func (r *Remains) FindLater(undone, current *feature.Set) {
	var unnamed uint32
	_ = event.EachRow(r.unlogged, func(row *event.Row) error { // Read meets any error again
		if !hasVersion(r.Defs, row.Event.Version) {
			unnamed = max(unnamed, row.Event.Version)
		}
		return nil
	})
	switch {
	case unnamed != 0 && hasVersion(r.salvaged, unnamed):
		r.Later = r.salvaged
	case unnamed != 0 && hasVersion(undone, unnamed):
		r.Later = undone
	case unnamed != 0 && !hasVersion(current, unnamed):
		r.Damaged++
	case r.LastDefs() == nil:
		r.Later = undone
	}
}

func hasVersion(defs *feature.Set, version uint32) bool {
	return defs != nil && defs.DescendsFrom(version)
}

// UnloggedIfAtRisk returns the index from which Read visits only the unlogged rows, or zero if no risk can have lost any.
func (r *Remains) UnloggedIfAtRisk(defs *feature.Set) uint64 {
	if !predateRisk(r.unlogged, defs) {
		return 0
	}
	return r.reader.Log.Last() + 1
}

// Read visits the rows of the sound entries from an index on, as the cluster's definitions see them, until it has had a step's worth
// for a replica with some memory.
// It returns where to go on, or zero at the end. Entries that the replica never saw committed may have been, so it takes those too,
// and last the rows that it never logged.
func (r *Remains) Read(from uint64, memory int64, defs *feature.Set, visit entry.DatedVisitor) (next uint64, _ error) {
	const mostRows, leastBytes = 4096, 64 << 10
	rows, bytes := mostRows, max(memory/16, leastBytes)
	visit = r.translating(defs, visit)
	for last := r.reader.Log.Last(); from <= last; from++ {
		if rows <= 0 || bytes <= 0 {
			return from, nil
		}
		err := r.reader.DatedRows(from, last, func(index uint64, logged int64, row *event.Row) error {
			if index >= from && (rows <= 0 || bytes <= 0) {
				return entry.ErrEnough
			}
			from, rows, bytes = index+1, rows-1, bytes-int64(len(row.Event.Bytes()))
			return visit(index, logged, row)
		})
		if err == nil {
			break
		}
		if errors.Is(err, entry.ErrEnough) {
			return from, nil
		} else if !smallfile.Gone(err) { // a read error may pass
			return 0, err
		}
		r.Damaged, rows = r.Damaged+1, rows-1
	}
	return 0, event.EachRow(r.unlogged, func(row *event.Row) error { return visit(0, row.Event.Time, row) })
}

// translating has each row fit the cluster's definitions, or leaves it out if they lack its type.
func (r *Remains) translating(defs *feature.Set, visit entry.DatedVisitor) entry.DatedVisitor {
	lineage := defs
	var fromLogged, fromLater *feature.Translation
	if r.Defs != nil && (r.Diverged || !defs.DescendsFrom(r.Defs.Version)) {
		lineage, fromLogged = r.Defs, defs.TranslationFrom(r.Defs)
	}
	if r.Later != nil {
		fromLater = defs.TranslationFrom(r.Later)
	}
	var fromUndone []*feature.Translation
	for i := range r.undone {
		fromUndone = append(fromUndone, defs.TranslationOfUndone(r.Defs, &r.undone[i]))
	}
	return func(index uint64, logged int64, stored *event.Row) error {
		row, version, translation := *stored, stored.Event.Version, fromLogged
		if !hasVersion(r.Defs, version) && hasVersion(r.Later, version) {
			translation = fromLater
		} else if i := feature.UndoneWith(r.undone, version); i >= 0 && r.Defs.Skipped(version) != nil {
			translation = fromUndone[i]
		} else if !lineage.Inherit(&row.Event) {
			return nil
		}
		if shared := !r.Diverged && defs.DescendsFrom(version); translation != nil && !shared && !translation.Apply(&row) {
			return nil
		}
		return visit(index, logged, &row)
	}
}

// Remove deletes the files that have no entry from an index on.
func (r *Remains) Remove(before uint64) error { return r.reader.Log.RemoveRemains(before) }
