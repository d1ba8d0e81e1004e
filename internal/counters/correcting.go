package counters

import (
	"maps"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// tail returns the rows that have been counted, and that the runs lack.
func (s *Store) tail() []*stream.Piece {
	return append(slices.Clip(s.stream.Pieces()), s.unloggedPieces()...)
}

func (s *Store) unloggedPieces() (pieces []*stream.Piece) {
	for _, b := range s.recent.unlogged() {
		pieces = append(pieces, &stream.Piece{Rows: b.Rows})
	}
	return pieces
}

// correctSuspects corrects what has been noted so far.
func (s *Store) correctSuspects() {
	s.takeNotices()
	if len(s.suspects.keys) > 0 || s.suspects.filter != nil {
		s.correct(s.suspects, s.tail(), nil)
		s.suspects = newSuspects(s.budget().suspects)
	}
}

// correct resets some records to the runs' figures plus the tail, or at least its rows on their keys. What is counted meanwhile waits, and follows.
func (s *Store) correct(x *suspects, tail []*stream.Piece, done func()) {
	if x.filter != nil {
		s.reset(x, done)
		return
	}
	x.memory = 0 // the workers have its keys now
	correction, job := &inline.Correction{Keys: x.keys}, s.foldJob(host.Urgent, s.catalog.files())
	s.crew.Correct(s.setting, correction, done)
	var corrected inline.Corrected
	startJob(&s.jobs, host.Urgent, job.Base, func() (fold.Files, error) {
		return fold.Files{}, x.recount(&corrected, job, tail)
	}, func(fold.Files) { s.crew.Give(correction, &corrected) })
}

// reset is correct for suspects that aren't listed. It drops their records, and replaces those that the tail touches.
func (s *Store) reset(x *suspects, done func()) {
	afresh := &inline.Afresh{Drops: x.filter.mayHave}
	if s.uncorrected > 1 || s.uncorrected > 0 && !x.ofTail { // or the filter could take an erased member, by which a key that isn't corrected yet is flagged
		afresh.Drops = func(event.Hash) bool { return true }
	}
	tail, job, give := s.tail(), s.foldJob(host.Urgent, s.catalog.files()), s.crew.Reset(s.setting, done)
	startJob(&s.jobs, host.Urgent, job.Base, func() (none fold.Files, err error) {
		f := fold.New(job)
		defer f.Free()
		for _, piece := range tail {
			f.Add(piece.Index, piece.Rows)
			_ = event.EachRow(piece.Rows, func(row *event.Row) error { // they have been counted
				x.noteCopy(job.Rules, row)
				return nil
			})
		}
		if err = x.noteListed(job); err == nil {
			x.unlist()
			afresh.Records, err = f.Touched(afresh.Drops)
		}
		return none, err
	}, func(fold.Files) { give(afresh) })
}

func (x *suspects) recount(corrected *inline.Corrected, job fold.Job, tail []*stream.Piece) error {
	if len(x.keys) == 0 {
		return nil
	}
	f := fold.New(job)
	defer f.Free()
	var row event.Row
	for _, piece := range tail {
		for rows := piece.Rows; len(rows) > 0; {
			size, _ := row.Decode(rows) // they have been counted
			if x.touchedBy(job.Rules, &row) {
				x.noteCopy(job.Rules, &row)
				f.Add(piece.Index, rows[:size])
			}
			rows = rows[size:]
		}
	}
	err := x.noteListed(job)
	if err != nil {
		return err
	}
	wanted := map[event.Hash]runs.Table{}
	for key := range x.keys {
		wanted[key] = runs.Keys
	}
	corrected.Members = map[event.Hash][]event.Hash{}
	for _, member := range slices.SortedFunc(maps.Keys(x.members), event.Hash.Compare) {
		key := x.members[member]
		wanted[member], corrected.Members[key] = runs.Members, append(corrected.Members[key], member)
	}
	corrected.Records, err = f.Records(wanted)
	return err
}
