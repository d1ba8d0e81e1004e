package counters

import (
	"maps"
	"slices"
	"sort"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// Requests on a batch's keys wait while their records are read, and while the rows that have yet to be sifted are.
	mostInBatch  = 256
	mostUnsifted = 256 << 10
)

// A batching corrects the resident records of an erasure's suspects, a few keys at a time, so that no request waits long.
// It sifts the tail for each batch's rows beforehand. The stream must wait throughout.
type batching struct {
	c       *corrector
	all     *suspects
	batches []batch
	batchOf map[event.Hash]int
	sifted  uint64 // the last entry
	// stale has the keys after the first batch, and whether they are erased themselves.
	stale map[event.Hash]bool
}

type batch struct {
	*suspects
	rows []*stream.Piece
}

// prepareBatching divides the suspects into batches, and finds each batch's rows. That holds up no request. It takes the
// suspects over.
func (c *corrector) prepareBatching(x *suspects, done func(*batching)) {
	g := &batching{c: c, all: x, sifted: c.stream.Position()}
	if x.filter != nil || len(x.keys) == 0 {
		done(g)
		return
	}
	job, size := c.foldJob(host.Pressing, c.catalog.files()), int(min(x.memory/bytesPerSuspect/8+1, mostInBatch))
	startJob(&c.jobs, host.Pressing, job.Base, func() (none fold.Files, err error) {
		if err = x.noteListed(job); err == nil && x.filter == nil {
			x.settle()
			g.split(size)
		}
		return none, err
	}, func(fold.Files) { g.sift(func() { done(g) }) })
}

func (g *batching) split(size int) {
	g.batchOf, g.stale = make(map[event.Hash]int, len(g.all.keys)), map[event.Hash]bool{}
	for i, key := range slices.SortedFunc(maps.Keys(g.all.keys), event.Hash.Compare) {
		if i%size == 0 {
			g.batches = append(g.batches, batch{suspects: newSuspects(0)})
			g.batches[i/size].settled = g.all.settled
		}
		g.batchOf[key], g.batches[i/size].keys[key] = i/size, true
		if i >= size {
			g.stale[key] = g.all.returned[key]
		}
	}
	for member, key := range g.all.members {
		g.batches[g.batchOf[key]].members[member] = key
	}
}

func (g *batching) unsifted() (pieces []*stream.Piece, bytes int) {
	pieces = g.c.loggedTail()
	pieces = slices.Clip(pieces[sort.Search(len(pieces), func(i int) bool { return pieces[i].Index > g.sifted }):])
	return pieces, int(g.c.stream.BytesOf(pieces))
}

// sift calls then once it is nearly level with the log, or has stopped gaining on it.
func (g *batching) sift(then func()) {
	pieces, bytes := g.unsifted()
	if bytes <= min(mostUnsifted, int(g.all.memory)) || g.batches == nil {
		then()
		return
	}
	rules, pace := g.c.setting.Rules, host.InSteps(g.c.jobs.pace(host.Pressing))
	g.c.jobs.start(host.Pressing, nil, func() (runs.Set, error) {
		for index, rows := range stream.Rows(pieces...) {
			g.deal(rules, index, rows)
			if err := pace(rows); err != nil {
				return nil, err
			}
		}
		return nil, nil
	}, func(runs.Set) {
		g.sifted = pieces[len(pieces)-1].Index
		if _, more := g.unsifted(); more < bytes/2 {
			g.sift(then)
		} else {
			then()
		}
	})
}

// deal gives each of an entry's rows to the batches that have its keys.
func (g *batching) deal(rules *record.Rules, index uint64, rows []byte) {
	var row event.Row
	for len(rows) > 0 {
		size, _ := row.Decode(rows) // they have been counted
		var dealt *stream.Piece
		for m := row.Groups; m != 0; m &= m - 1 {
			_, key := rules.Key(m.First(), &row.Event)
			i, listed := g.batchOf[key]
			if !listed {
				continue
			}
			if dealt == nil {
				dealt = stream.NewPiece(index, rows[:size])
			}
			if b := &g.batches[i]; len(b.rows) == 0 || b.rows[len(b.rows)-1] != dealt {
				b.rows = append(b.rows, dealt)
			}
		}
		rows = rows[size:]
	}
}

// followAmendedRuns is correct, as the first command with those runs. A touch that is still waiting would take a key's uncorrected
// record together with the amended record of its erased member, and find no reason for a flag.
//
// So such a touch is flagged if its key is listed. If the keys have outgrown their list, the reset lets it end under the former runs.
func (g *batching) followAmendedRuns(done func()) {
	if g.all.filter == nil {
		g.c.workers.Amended(g.c.setting, func(key event.Hash) bool {
			_, listed := g.batchOf[key]
			return listed
		})
	}
	g.correct(done)
}

// correct starts on the first batch at once, and calls done once the last has been made.
func (g *batching) correct(done func()) {
	if g.batches == nil {
		g.c.correct(g.all, g.c.tail(), done)
	} else {
		g.correctFrom(0, done)
	}
}

func (g *batching) correctFrom(i int, done func()) {
	unsifted, _ := g.unsifted()
	g.c.correct(g.batches[i].suspects, g.c.withUnlogged(slices.Concat(g.batches[i].rows, unsifted)), func() {
		switch {
		case g.c.jobs.closed.Load():
		case i+1 == len(g.batches):
			done()
		default:
			g.sift(func() { g.correctFrom(i+1, done) })
		}
	})
}
