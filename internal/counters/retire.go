package counters

import (
	"cmp"
	"errors"
)

var errRetired = errors.New("the replica has met damage, and counts nothing until it is rebuilt")

// A store that has met damage can't count for long. Its replica may still be needed to store events and to cover a peer's
// values, which takes no counts. So a retired store stays open, takes any rows without keeping them, and gives no values.

// Retire ends the counting. What was counted stays as it is until Close.
func (s *Store) Retire() {
	s.retired = true
	s.stream.Stop()
}

// Retired reports that the counts are out of date.
func (s *Store) Retired() bool { return s.retired }

// Stuck reports that some work can't end for now, so that an amendment may not either.
func (s *Store) Stuck() bool { return s.retired || s.jobs.broken }

// LogMended goes on with the work that met damaged files of the log.
func (s *Store) LogMended() {
	if !s.retired {
		s.jobs.readAgain()
	}
}

// retireIfStuck keeps work that will never end from filling the memory, and so from stopping the replica's log.
func (s *Store) retireIfStuck() {
	if s.jobs.broken && (s.NearlyFull() || s.workers.Unfinished() >= mostUnfinished/2) {
		s.Retire()
	}
}

// endVainWaits tells those who wait for a recompute that none will come. The store may stay open for as long as its replica is needed.
func (s *Store) endVainWaits() {
	if s.retired || s.jobs.stalled != nil {
		s.failWaiters(cmp.Or(s.jobs.stalled, errRetired))
	}
}
