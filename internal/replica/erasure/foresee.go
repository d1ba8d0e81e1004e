package erasure

import (
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/message"
)

// A read looks for only so many tombstones' members. So a long list would flag every distinct count until it had been searched for.
// The replicas therefore search while it is only in the map, and the leader logs it once they have.

const (
	// patience is how many times its own search a leader waits for the others', besides leastPatience.
	// A search on crowded cores gets about a twentieth of one.
	patience      = 20
	leastPatience = time.Second
	// The batches of one list reach the map within batchGap of each other.
	batchGap = time.Second
)

// An arrival follows the map's tombstones, so that a list of many batches is searched for once.
type arrival struct {
	count   int
	nextDue time.Duration // zero unless the last batch was full
}

func (a *arrival) note(count int, now time.Duration) {
	added := count - a.count
	if added == 0 {
		return
	}
	*a = arrival{count: count}
	if added%event.BatchTombstones == 0 {
		a.nextDue = now + batchGap
	}
}

// A foresight is the search for some tombstones that the log has yet to bring.
type foresight struct {
	sequence event.Sequence // the map's, when it began
	defs     *feature.Set
	began    time.Duration
	search   *inline.MemberSearch // is its job's
	found    inline.ErasedMembers
	watch    *inline.MemberSearch // of the rows that are counted after it has read the log; nil before that, or if it has failed
	endedAt  time.Duration
	toldAt   time.Duration
	// A peer may have begun when its map had fewer. So a leader logs only what all have searched for, and then waits again.
	peers    map[cluster.NodeID]int
	loggedAt time.Duration
}

// Searched tells the leader for how many tombstones a replica has searched.
type Searched struct{ tombstones uint64 }

// Append implements message.Message.
func (m Searched) Append(dst []byte) []byte {
	return message.Append(dst, message.SearchedKind, m.tombstones)
}

// DecodeSearched reads what follows the message's kind.
func DecodeSearched(r *codec.Reader) Searched { return Searched{r.Uvarint()} }

// Receive takes a peer's word.
func (r *Eraser) Receive(from cluster.NodeID, m Searched) {
	if f := r.finder.foresight; f != nil {
		f.peers[from] = int(min(m.tombstones, uint64(f.sequence.Len())))
	}
}

func (r *Eraser) needsForesight(ofMap event.Sequence) bool {
	logged := r.state.sequence
	if ofMap.Len()-logged.Len() <= mostUnsearched || r.Defs == nil || !r.member.Serving() || r.Counters.Retired() {
		return false
	}
	fields, _ := r.Defs.ErasableMembers()
	return fields != 0 && ofMap.Reaches(logged.Place())
}

// loggable returns as much of the map's sequence as a leader may log now.
func (r *Eraser) loggable(ofMap event.Sequence) event.Sequence {
	f, now := r.finder.foresight, r.Host.Now()
	switch {
	case f == nil && !r.needsForesight(ofMap):
		return ofMap
	case f == nil || f.endedAt == 0:
		return r.state.sequence
	}
	searched, waits := f.sequence.Len(), now-max(f.endedAt, f.loggedAt) < leastPatience+patience*(f.endedAt-f.began)
	for peer := range r.member.ServingPeers() {
		if waits || f.peers[peer] > r.state.sequence.Len() {
			searched = min(searched, f.peers[peer])
		}
	}
	return ofMap.First(searched)
}

func (r *Eraser) foreseeIfDue() {
	ofMap, f, now := r.Node.Map().Tombstones, r.finder.foresight, r.Host.Now()
	r.finder.arrival.note(ofMap.Len(), now)
	switch {
	case f == nil:
		if now >= r.finder.arrival.nextDue && r.needsForesight(ofMap) {
			r.foresee(ofMap)
		}
	case !r.foresees(f) || !ofMap.Reaches(f.sequence.Place()):
		r.endForesight()
	case f.endedAt != 0 && now-f.toldAt >= core.ProposeAgainAfter && r.Raft.Leader() != 0 && !r.Raft.Leading():
		f.toldAt = now
		r.Send(core.NodeOf(r.Raft.Leader()), Searched{uint64(f.sequence.Len())})
	}
}

// foresees reports that a search is for tombstones that have yet to come.
func (r *Eraser) foresees(f *foresight) bool {
	return f.defs == r.Defs && f.sequence.Len() > r.state.sequence.Len() && f.sequence.Reaches(r.state.sequence.Place())
}

func (r *Eraser) endForesight() {
	r.finder.foresight = nil
	r.Counters.Watch(nil)
}

// foresee reads the log twice, so that the loop has to watch the rows only from when it is nearly level.
func (r *Eraser) foresee(ofMap event.Sequence) {
	fields := r.Defs.ForTombstones()
	rules, unamended := record.NewRules(r.Defs, ofMap.Erasures(r.marker, 0, fields), r.marker), ofMap.Erasures(r.marker, r.Amended, fields)
	f := &foresight{sequence: ofMap, defs: r.Defs, began: r.Host.Now(), peers: map[cluster.NodeID]int{}}
	r.finder.foresight = f
	earlier, memory, read := r.finder.found, r.Counters.Memory()/memoryPerMemberByte, r.Saved
	first := r.searchOfLog(unamended.From(earlier.Through), 0, read)
	r.stepOf(f, func() error {
		f.search = earlier.Search(rules, unamended, memory)
		return first(f.search)
	}, func() {
		f.watch = inline.ErasedMembers{}.Search(rules, unamended.From(earlier.Through), memory)
		tail, second := r.Counters.Watch(f.watch), r.searchOfLog(unamended.From(earlier.Through), read, r.Saved)
		r.stepOf(f, func() error {
			note, err := pacedNote(r.Host, f.search), second(f.search)
			for i := 0; i < len(tail) && err == nil; i++ {
				err = note(tail[i])
			}
			f.found = f.search.Found()
			return err
		}, func() { f.endedAt = r.Host.Now() })
	})
}

// stepOf ends a search that fails, after which the tombstones are logged without it.
func (r *Eraser) stepOf(f *foresight, work func() error, then func()) {
	open := r.Files
	open.Jobs.Run(host.Batch, work, func(err error) {
		switch {
		case r.Files != open || r.finder.foresight != f:
		case err != nil:
			r.warnOfSearch(err)
			f.watch, f.endedAt = nil, r.Host.Now()
			r.Counters.Watch(nil)
		default:
			then()
		}
	})
}

// handOverForesight comes just before some of its tombstones take effect.
func (r *Eraser) handOverForesight(next event.Sequence) {
	f := r.finder.foresight
	if f == nil || !r.foresees(f) || f.endedAt == 0 || f.watch == nil {
		return
	}
	f.loggedAt = r.Host.Now()
	found, whole := f.found.With(f.watch)
	if whole && (f.sequence.Reaches(next.Place()) || next.Reaches(f.sequence.Place())) {
		found.Through = min(found.Through, next.Len()) // it is whole for the others only while the watch goes on
		r.Counters.Foreseen(found)
		r.finder.found, r.finder.handedOn = found, true
	}
}
