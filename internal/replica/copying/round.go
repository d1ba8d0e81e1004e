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
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// chunkSize is what a disk reads at full speed, and holds up the link's other messages for about a millisecond.
	chunkSize = 1 << 20
	// window is how many chunks are asked for, on their way or being written.
	window = 8
	// secondPeersFolder may be left in a copy that release 0.6 began.
	secondPeersFolder = "helper"
)

// A round fetches the files of one loan that its borrower lacks.
type round struct {
	b        *Borrower
	files    *files.Copy
	began    time.Duration
	ended    bool
	segments int // so many of the files

	total, lacked int64 // bytes
	missing       []int // the files that have yet to be asked for wholly
	offset        int64 // in the first of them
	wanted        []wanted
	writing       bool
	partial       vfs.File // is the writing job's
	unfinished    int      // the files that have yet to be checked
}

type wanted struct {
	part
	askedAt time.Duration
	data    []byte // nil until it has come
}

func (b *Borrower) beginRoundIfDue() {
	c := b.offered
	if c == nil || b.jobs > 0 {
		return
	}
	c.Dir, b.hasFolder = b.open.CopyDir(b.from), true
	r := &round{b: b, files: c, began: b.Host.Now(), segments: c.Log.Segments()}
	b.round, b.offered = r, nil
	var has []bool
	b.run(func() (err error) {
		has, err = tidy(b.open, c)
		return err
	}, func(err error) {
		switch {
		case r.ended:
		case err != nil:
			b.failedAt(c.Len(), err)
		default:
			r.start(has)
		}
	})
}

// tidy removes all that has been gathered in a copy's folder but its files, and returns which of those it has. It blocks.
func tidy(open *files.Set, c *files.Copy) (has []bool, _ error) {
	if err := open.FS.MkdirAll(c.Dir); err != nil {
		return nil, err
	}
	unlisted := map[string]bool{}
	for _, dir := range []string{c.Dir, filepath.Dir(c.Dir)} {
		names, err := open.FS.List(dir)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			unlisted[filepath.Join(dir, name)] = true
		}
	}
	delete(unlisted, c.Dir)
	has = make([]bool, c.Len())
	for i := range has {
		listed, _ := c.File(i)
		has[i] = listed.Size == 0 || unlisted[c.PathOf(i)]
		delete(unlisted, c.PathOf(i))
	}
	for _, path := range slices.Sorted(maps.Keys(unlisted)) {
		remove := open.FS.RemoveAll // another peer's folder
		if filepath.Dir(path) == c.Dir && filepath.Base(path) != secondPeersFolder {
			remove = open.Scheduled(host.Stream).Remove
		}
		if err := remove(path); err != nil {
			return nil, err
		}
	}
	return has, nil
}

func (r *round) sizeOf(file int) int64 {
	listed, _ := r.files.File(file)
	return listed.Size
}

// start takes the newest segment first, since the oldest may expire meanwhile.
func (r *round) start(has []bool) {
	order := make([]int, len(has))
	for i := range order {
		order[i] = i
	}
	slices.Reverse(order[:r.segments])
	for _, i := range order {
		if r.total += r.sizeOf(i); !has[i] {
			r.missing, r.lacked = append(r.missing, i), r.lacked+r.sizeOf(i)
		}
	}
	r.unfinished = len(r.missing)
	r.b.gathered, r.b.heardAt = r.total-r.lacked, r.b.Host.Now()
	if r.b.open.Space.Fits(r.lacked, space.Floor) {
		r.advance()
	} else {
		r.b.stop()
	}
}

// advance takes the next steps.
func (r *round) advance() {
	b, now := r.b, r.b.Host.Now()
	for !r.isStale(now) && len(r.wanted) < window && len(r.missing) > 0 {
		p := part{r.missing[0], r.offset, min(r.sizeOf(r.missing[0])-r.offset, chunkSize)}
		r.wanted, r.offset = append(r.wanted, wanted{part: p, askedAt: now}), r.offset+p.size
		b.Send(b.from, want{b.asked, p})
		if r.offset == r.sizeOf(p.file) {
			r.missing, r.offset = r.missing[1:], 0
		}
	}
	invariant.Check(len(r.missing) <= r.unfinished, "a copy counts a file as checked that it has yet to ask for")
	invariant.Check(r.unfinished > 0 || len(r.wanted) == 0 && r.partial == nil, "a copy is complete while a file is under way")
	switch {
	case r.unfinished == 0:
		b.completed(r)
	case r.isStale(now) && r.unfinished == len(r.missing):
		b.renew()
	default:
		r.writeIfDue()
	}
}

// isStale reports that a new loan should follow the segment that was asked for last. The files after the segments last only a minute or so.
func (r *round) isStale(now time.Duration) bool {
	return len(r.missing) > 0 && r.offset == 0 && r.missing[0] <= r.segments && now-r.began > freshFor && r.b.gathered > r.total-r.lacked
}

func (r *round) wantAgain(now time.Duration) {
	for i := range r.wanted {
		if w := &r.wanted[i]; w.data == nil && now-max(w.askedAt, r.b.heardAt) > askAgainAfter {
			w.askedAt = now
			r.b.Send(r.b.from, want{r.b.asked, w.part})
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
	r.b.run(func() error { return r.write(w) }, func(err error) {
		r.writing = false
		switch {
		case r.ended:
			r.end()
		case err != nil:
			r.b.failedAt(w.file, err)
		default:
			r.wanted, r.b.gathered, r.b.heardAt = r.wanted[1:], r.b.gathered+w.size, r.b.Host.Now()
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
		if r.partial, err = r.b.open.Scheduled(host.Stream).Create(r.files.PathOf(w.file) + vfs.TempSuffix); err != nil {
			return err
		}
	}
	_, err = r.partial.WriteAt(w.data, w.offset)
	return err
}

// finish makes a file durable and checks it, while the next is fetched.
func (r *round) finish(file int) {
	open, written, path := r.b.open, r.partial, r.files.PathOf(file)
	r.partial = nil
	r.b.run(func() error {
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
			r.b.failedAt(file, err)
		default:
			r.unfinished, r.b.heardAt = r.unfinished-1, r.b.Host.Now()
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
	r.b.run(r.partial.Close, func(error) {})
	r.partial = nil
}
