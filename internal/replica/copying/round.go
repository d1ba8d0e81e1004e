package copying

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// chunkSize is what a disk reads at full speed, and holds up the link's other messages for about a millisecond.
	chunkSize = 1 << 20
	// window is how many chunks are asked for, on their way or being written.
	window = 8
)

// A round fetches the files of one loan that its source lacks, in the order of its user's plan.
type round struct {
	s        *source
	files    *files.Copy
	began    time.Duration
	ended    bool
	segments int // so many of the files

	state         []fileState // nil until it has started
	total, lacked int64       // bytes
	helpers       int64       // the bytes that the helper's folder had at the start
	missing       []int       // the files that have yet to be asked for wholly
	offset        int64       // in the first of them
	wanted        []wanted
	writing       bool
	partial       vfs.File // is the writing job's
	unfinished    int      // the files that are neither checked nor spared
}

type fileState uint8

const (
	absent fileState = iota
	underWay
	whole
)

type wanted struct {
	part
	askedAt time.Duration
	data    []byte // nil until it has come
}

func (s *source) beginRoundIfDue() {
	c := s.offered
	if c == nil || s.jobs > 0 {
		return
	}
	order := s.user.plan(c)
	r := &round{s: s, files: c, began: s.Host.Now(), segments: c.Log.Segments()}
	s.round, s.offered = r, nil
	var state []fileState
	var helpers int64
	s.run(func() (err error) {
		state, err = tidy(s.open, c)
		helpers = files.GatheredIn(s.open.FS, filepath.Join(c.Dir, helpersFolder))
		return err
	}, func(err error) {
		switch {
		case r.ended:
		case err != nil:
			s.failedAt(c.Len(), err)
		default:
			r.helpers = helpers
			r.start(state, order)
		}
	})
}

// tidy removes all that has been gathered in a copy's folder but its files, and returns which of those it has. It blocks.
func tidy(open *files.Set, c *files.Copy) (state []fileState, _ error) {
	if err := open.FS.MkdirAll(c.Dir); err != nil {
		return nil, err
	}
	dirs, unlisted := []string{c.Dir}, map[string]bool{}
	if filepath.Base(c.Dir) != helpersFolder {
		dirs = append(dirs, filepath.Dir(c.Dir))
	}
	for _, dir := range dirs {
		names, err := open.FS.List(dir)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			unlisted[filepath.Join(dir, name)] = true
		}
	}
	delete(unlisted, c.Dir)
	delete(unlisted, filepath.Join(c.Dir, helpersFolder))
	state = make([]fileState, c.Len())
	for i := range state {
		if listed, _ := c.File(i); listed.Size == 0 || unlisted[c.PathOf(i)] {
			state[i] = whole
		}
		delete(unlisted, c.PathOf(i))
	}
	for _, path := range slices.Sorted(maps.Keys(unlisted)) {
		remove := open.FS.RemoveAll // another peer's folder
		if filepath.Dir(path) == c.Dir {
			remove = open.Scheduled(host.Stream).Remove
		}
		if err := remove(path); err != nil {
			return nil, err
		}
	}
	return state, nil
}

func (r *round) sizeOf(file int) int64 {
	listed, _ := r.files.File(file)
	return listed.Size
}

func (r *round) start(state []fileState, order []int) {
	for _, i := range order {
		if r.total += r.sizeOf(i); state[i] == absent {
			r.missing, r.lacked = append(r.missing, i), r.lacked+r.sizeOf(i)
		}
	}
	r.state, r.unfinished = state, len(r.missing)
	r.s.gathered, r.s.heardAt = r.total-r.lacked, r.s.Host.Now()
	if r.s.user.started(r) {
		r.advance()
	}
}

// advance takes the next steps.
func (r *round) advance() {
	s, now := r.s, r.s.Host.Now()
	for r.dropSpared(); !r.isStale(now) && len(r.wanted) < window && len(r.missing) > 0; r.dropSpared() {
		p := part{r.missing[0], r.offset, min(r.sizeOf(r.missing[0])-r.offset, chunkSize)}
		r.wanted, r.offset, r.state[p.file] = append(r.wanted, wanted{part: p, askedAt: now}), r.offset+p.size, underWay
		s.Send(s.from, want{s.asked, p})
		if r.offset == r.sizeOf(p.file) {
			r.missing, r.offset = r.missing[1:], 0
		}
	}
	invariant.Check(len(r.missing) <= r.unfinished, "a copy counts a file as checked that it has yet to ask for")
	invariant.Check(r.unfinished > 0 || len(r.wanted) == 0 && r.partial == nil, "a copy is complete while a file is under way")
	switch {
	case r.unfinished == 0:
		s.user.completed(r)
	case r.isStale(now) && r.unfinished == len(r.missing):
		s.renew()
	default:
		r.writeIfDue()
	}
}

func (r *round) dropSpared() {
	for len(r.missing) > 0 && r.offset == 0 && r.s.user.spares(r, r.missing[0]) {
		r.missing, r.unfinished = r.missing[1:], r.unfinished-1
	}
}

// isStale reports that a new loan should follow the segment that was asked for last. The files after the segments last only a minute or so.
func (r *round) isStale(now time.Duration) bool {
	return len(r.missing) > 0 && r.offset == 0 && r.missing[0] <= r.segments && now-r.began > freshFor && r.s.gathered > r.total-r.lacked
}

func (r *round) isComplete() bool { return r.state != nil && r.unfinished == 0 }

// lacksSegments reports that some have yet to be asked for.
func (r *round) lacksSegments() bool { return len(r.missing) > 0 && r.missing[0] < r.segments }

// hasAskedFor reports that some entries are all in segments that are whole or under way, or that come after the segments.
func (r *round) hasAskedFor(s shardlog.Span) bool {
	log := r.files.Log
	from, to := min(log.Locate(s.From), r.segments), min(log.Locate(s.To)+1, r.segments)
	return r.state != nil && !slices.Contains(r.state[min(from, to):to], absent) // a file may have no entries
}

// unfinishedFiles returns the first file that isn't whole and the one after the last, or else the number of files twice.
func (r *round) unfinishedFiles() (from, to int) {
	for to = len(r.state); from < to && r.state[from] == whole; {
		from++
	}
	for from < to && r.state[to-1] == whole {
		to--
	}
	return from, to
}

func (r *round) wantAgain(now time.Duration) {
	for i := range r.wanted {
		if w := &r.wanted[i]; w.data == nil && now-max(w.askedAt, r.s.heardAt) > askAgainAfter {
			w.askedAt = now
			r.s.Send(r.s.from, want{r.s.asked, w.part})
		}
	}
}

func (r *round) take(m chunk) {
	for i := range r.wanted {
		if w := &r.wanted[i]; w.part == m.part && w.data == nil {
			w.data = m.data
		}
	}
	r.writeIfDue()
}

func (r *round) writeIfDue() {
	if r.writing || len(r.wanted) == 0 || r.wanted[0].data == nil {
		return
	}
	r.writing = true
	w := r.wanted[0]
	r.s.run(func() error { return r.write(w) }, func(err error) {
		r.writing = false
		switch {
		case r.ended:
			r.end()
		case err != nil:
			r.s.failedAt(w.file, err)
		default:
			r.wanted, r.s.gathered, r.s.heardAt = r.wanted[1:], r.s.gathered+w.size, r.s.Host.Now()
			if w.offset+w.size == r.sizeOf(w.file) {
				r.finish(w.file)
			}
			r.advance()
		}
	})
}

// write blocks.
func (r *round) write(w wanted) (err error) {
	defer buffers.Put(w.data)
	invariant.Check((w.offset == 0) == (r.partial == nil), "a copy's chunks are written out of order")
	if w.offset == 0 {
		if r.partial, err = r.s.open.Scheduled(host.Stream).Create(r.files.PathOf(w.file) + vfs.TempSuffix); err != nil {
			return err
		}
	}
	_, err = r.partial.WriteAt(w.data, w.offset)
	return err
}

// finish makes a file durable and checks it, while the next is fetched.
func (r *round) finish(file int) {
	open, written, path := r.s.open, r.partial, r.files.PathOf(file)
	r.partial = nil
	r.s.run(func() error {
		err := written.Sync()
		if err == nil {
			err = open.Check(r.files, file, path+vfs.TempSuffix)
		}
		written.Evict()
		if err = errors.Join(err, written.Close()); err != nil {
			return err
		}
		if err := open.FS.Rename(path+vfs.TempSuffix, path); err != nil {
			return err
		}
		return open.FS.SyncDir(r.files.Dir)
	}, func(err error) {
		switch {
		case r.ended:
		case err != nil:
			r.s.failedAt(file, err)
		default:
			r.state[file], r.unfinished, r.s.heardAt = whole, r.unfinished-1, r.s.Host.Now()
			r.advance()
		}
	})
}

// end closes the file under way, unless a job has it. It may be repeated.
func (r *round) end() {
	r.ended = true
	if r.writing || r.partial == nil {
		return
	}
	r.s.run(r.partial.Close, func(error) {})
	r.partial = nil
}
