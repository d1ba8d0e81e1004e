package inline

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// Each worker has two shares of the keys: those that the replica always counts, and those that its Seat may leave.
// A member's hash doesn't name its key, so only a table of their own lets the left keys go together with their members.
const (
	keptShare = iota
	leftShare
	sharesPerWorker
)

// shareOf returns the number of a key's share among those of all the workers, or reports that the key is left to the peers.
func (s *Setting) shareOf(key event.Hash, workers int) (number int, counted bool) {
	first := sharesPerWorker * int(uint64(key.Lo)*uint64(workers)>>32)
	if s.Seat.Leaves(key) {
		return first + leftShare, !s.Leaving
	}
	return first + keptShare, true
}

// A share is the records of some keys, and the touches that wait for them. It belongs to its worker's thread.
type share struct {
	residents
	number, workers int

	evicted  evictedKeys
	cold     coldKeys
	sweeper  sweeper
	queues   queues
	pipeline pipeline

	resetParts int // of the table, that the next command's reset has been through
}

// open starts a share of a worker, in which every key is absent.
func (w *worker) open(which int) {
	s := &share{number: sharesPerWorker*w.number + which, workers: w.of}
	s.Setting, s.latestHorizon, s.newestWaiting = w.setting, &w.latestHorizon, s.queues.newest
	s.evicted.forgottenThrough = s.Runs.Through()
	s.cold.init(&s.residents, &s.evicted, w.host, w.task.Wake, s.queues.drain, w.failed)
	s.cold.Use(s.Runs)
	s.sweeper = sweeper{residents: &s.residents, evicted: &s.evicted, awaited: s.cold.awaited, began: s.Horizon}
	s.queues.init(&s.cold, &s.sweeper, &w.late)
	s.pipeline = pipeline{residents: &s.residents, cold: &s.cold, queues: &s.queues}
	w.shares = append(w.shares, s)
}

func (s *share) owns(key event.Hash) bool {
	number, _ := s.shareOf(key, s.workers)
	return number == s.number
}

func (s *share) adopt(next *Setting, room int64) {
	room = min(room, mostHeapBytes)
	if next.Streamed != s.Streamed || room < s.sweeper.room {
		s.sweeper.tryAll()
	}
	s.Setting, s.sweeper.room = next, room
	s.cold.Use(next.Runs)
}

func (s *share) isPaused() bool { return len(s.queues.paused) > 0 }

// drop ends the touches that wait, without values. A job frees the records, since there may be gigabytes of them.
func (s *share) drop(h host.Host) {
	s.queues.skipAll()
	s.cold.abandon()
	h.Go(host.Stream, s.free)
}

func (s *share) free() {
	s.table.release()
	s.evicted.release()
}

// A tally is what some shares have done.
type tally struct{ hits, loads, reads, evictions int64 }

func (t *tally) add(s *share) {
	*t = tally{t.hits + s.pipeline.hits, t.loads + s.cold.loads, t.reads + s.cold.Reads, t.evictions + s.sweeper.evictions}
}
