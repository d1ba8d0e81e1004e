package shard

import (
	"slices"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/shard/consensus"
)

// The cluster map lists the tombstones, and each shard's leader copies them to its log. From that entry on, a replica
// drops the erased identifiers from every older event that it admits, applies or reads back, and stores their keys under
// new hashes, so they read zero at once. A sweep then takes what is left off the disk (sweep.go).

// tombstones are those that the log has.
type tombstones struct {
	List  event.TombstoneList `json:"list"`
	Index uint64              `json:"index"` // the last entry that added some
}

// publishTombstones makes a leader bring the log up to the map's tombstones.
func (r *Replica) publishTombstones() {
	wanted, logged := r.Node.Map().Tombstones, r.state.Tombstones.List.Len()
	if wanted.Len() <= logged || r.Shard == cluster.Control || !r.group.Leading() {
		return
	}
	if now := r.Host.Now(); now-r.sweep.publishedAt >= markAgainAfter {
		r.sweep.publishedAt = now
		r.group.Propose(append(encodeEntry(tombstonesEntry, uint64(logged)), wanted.From(logged)...))
	}
}

func (r *Replica) applyTombstones(index uint64, body *codec.Reader) {
	t := &r.state.Tombstones
	first, list := body.Uvarint(), event.TombstoneList(body.Rest())
	if first > uint64(t.List.Len()) {
		return
	}
	if added := list.From(t.List.Len() - int(first)); added.Len() > 0 {
		t.List, t.Index = slices.Concat(t.List, added), index
		r.adoptTombstones()
		if r.defs != nil {
			r.store.SetDefinitions(r.defs) // pending copies may have moved to other keys
		}
		r.holdPendingAgain()
	}
}

// adoptTombstones makes the state's tombstones take effect, on the pending rows too. They depend on the fields' names.
func (r *Replica) adoptTombstones() {
	r.erasures = event.NewErasures(r.Marker, r.state.Tombstones.List, r.defs.FieldNames())
	r.permit.Store(nil)
	if r.erasures == nil {
		return
	}
	r.storage.erasures.Store(r.erasures)
	r.updateDoubts()
	var e event.Event
	r.pending.each(func(row *pendingRow) {
		if scrubbed := r.erasures.Scrubbed(row.decode(&e)); scrubbed != nil {
			row.encoded = scrubbed
		}
	})
}

// followErasures corrects an event's touches for the shard's tombstones.
func (r *Replica) followErasures(touches []touch, sent *event.Event) {
	if r.erasures != nil {
		correctTouches(touches, r.erasures, *sent)
	}
}

func (r *Replica) followErasuresIn(b *Batch) {
	for i := 0; r.erasures != nil && i < len(b.Asks); i++ {
		r.followErasures(b.Asks[i].touches, &b.Asks[i].Call.Event)
	}
}

func correctTouches(touches []touch, erasures *event.Erasures, e event.Event) {
	e.Erasures = erasures
	erased := erasures.Fields(&e)
	for i := range touches {
		t := &touches[i]
		if t.family == nil {
			continue
		}
		if e.LastErasure(t.family.ByMask) != 0 {
			t.key = t.family.Key(&e)
		}
		t.erased = erased&t.family.ByMask != 0
		if !t.erased && erased&t.family.Needs != 0 {
			scrubbed := e
			erasures.Scrub(&scrubbed)
			t.fact = t.family.Fact(&scrubbed)
		}
	}
}

// scrubEntry returns a stored entry's data without the erased identifiers, or nil if it has none.
func scrubEntry(erasures *event.Erasures, stored shardlog.Entry) []byte {
	entry, err := consensus.DecodeEntry(stored)
	if err != nil || entry.Change != nil {
		return nil
	}
	var erased event.FieldMask
	logTime, err := eachRow(entry.Data, func(row *event.Row) error {
		erased |= erasures.Fields(&row.Event)
		return nil
	})
	if erased == 0 || err != nil {
		return nil
	}
	scrubbed := beginRowsEntry(logTime)
	_, _ = eachRow(entry.Data, func(row *event.Row) error { // it decoded a moment ago
		erasures.Scrub(&row.Event)
		scrubbed = event.AppendRow(scrubbed, row.Flags, row.Families, row.Event.Bytes())
		return nil
	})
	return scrubbed
}

// ErasureStatus counts the tombstones, from the oldest, that have reached each stage on a replica.
type ErasureStatus struct {
	Logged int `json:"logged"` // in effect, also after a restart
	Swept  int `json:"swept"`  // gone from the replica's files
}

// Erasures says how far the tombstones have come.
func (r *Replica) Erasures() ErasureStatus {
	r.Lock()
	defer r.Unlock()
	return r.erasureStatus()
}

func (r *Replica) erasureStatus() ErasureStatus {
	if r.group != nil && r.saved >= r.state.Tombstones.Index {
		r.sweep.logged = r.state.Tombstones.List.Len()
	}
	s := ErasureStatus{Logged: min(r.sweep.logged, r.state.Tombstones.List.Len())}
	s.Swept = min(r.sweep.done.tombstones, s.Logged)
	if r.unswept() {
		s.Swept = max(min(s.Swept, r.state.Tombstones.List.Len()-1), 0)
	}
	return s
}
