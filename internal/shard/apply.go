package shard

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/shard/consensus"
)

// machine is the replica as its Raft group sees it.
type machine struct {
	*Replica
	next     decodedEntry
	prepared bool // next is complete, and nobody is changing it
}

func (r *machine) Prepare(entry consensus.Entry) {
	as, store := r.readingOf(entry.Index), r.store
	r.prepared = false
	r.Unlock()
	r.next.decode(entry, as)
	r.next.locate(&r.pending, store)
	r.Lock()
	r.prepared = true
}

func (r *machine) Apply(entry consensus.Entry) bool {
	if r.store != nil && r.store.Full() {
		r.saveForRecompute()
		return false
	}
	now, oldest := r.Host.Now(), r.pending.head
	if r.prepared && r.next.reading == r.readingOf(entry.Index) {
		r.applyDecoded(&r.next)
	} else {
		r.applyRows(entry)
	}
	if r.pending.head != oldest {
		r.ordering.movedAt = now
	}
	if r.group == nil {
		return true
	}
	changesState := entry.Change != nil || len(entry.Data) > 0 && entry.Data[0] != rowsEntry
	if changesState && entry.Index > r.state.Index {
		r.changedAt(entry.Index)
		r.applyToState(entry)
	}
	// After a rebase, the entry that catches up with the state may be of any kind.
	if r.group != nil && entry.Index == r.state.Index && (changesState || !r.serving) {
		r.updateRole()
		r.Host.Go(host.Urgent, r.running(r.act))
	}
	if r.group != nil {
		r.passBarriers()
		r.checkAwaited()
		r.scheduleOrder(now)
		r.takeOffersIfDue()
	}
	return true
}

func (r *Replica) changedAt(index uint64) { r.state.Index, r.stateChanged = index, true }

func (r *Replica) applyRows(entry consensus.Entry) {
	r.decoded.decode(entry, r.readingOf(entry.Index))
	r.decoded.locate(&r.pending, r.store)
	r.applyDecoded(&r.decoded)
}

// applyDecoded counts an entry's rows, unless the counts are past it, and ends their time as pending.
func (r *Replica) applyDecoded(d *decodedEntry) {
	if d.err != nil {
		r.fail(logFault, fmt.Errorf("%w: entry %d: %w", vfs.ErrDamaged, d.index, d.err))
		return
	}
	if d.stained {
		r.sweep.stainedAt = d.index
	}
	if d.imported() {
		r.offers.importedAt = r.Host.Now()
	}
	d.prefetch(&r.pending, r.store)
	for i := range d.shares {
		r.pending.applied(&d.shares[i], d.index)
	}
	for _, key := range d.erased {
		r.store.Examine(key)
	}
	r.warm(d.touches, true)
	for i := range d.touches {
		if t := &d.touches[i]; t.counted() {
			r.store.Apply(t.family, t.key, &t.fact)
		}
	}
	if r.store != nil && d.index > r.applied {
		r.store.Applied(d.index)
	}
	r.applied, r.state.Time = max(r.applied, d.index), max(r.state.Time, d.logTime)
	if d.forward && d.index > r.state.Index {
		r.state.Delivery.owe(d.index)
		r.changedAt(d.index)
	}
}

func (r *Replica) applyToState(entry consensus.Entry) {
	body := codec.NewReader(entry.Data)
	if entry.Change != nil {
		r.applyChange(entry.Index, *entry.Change, &body)
		return
	}
	switch kind := body.Byte(); kind {
	case seatEntry:
		r.applySeat(&body)
	case markerEntry:
		r.applyMarker(entry.Index, &body)
	case handoverEntry:
		r.applyHandover(entry.Index, &body)
	case foundingEntry:
		r.applyFounding(entry.Index, &body)
	case documentEntry:
		r.applyDocument(&body)
	case deliveredEntry:
		r.state.Delivery.apply(&body)
	case backfillEntry:
		r.applyBackfill(entry.Index, &body)
	case tombstonesEntry:
		r.applyTombstones(entry.Index, &body)
	case comparisonEntry:
		r.applyComparison(entry.Index, &body)
	default:
		r.fail(passingFault, fmt.Errorf("entry %d is of kind %d, which needs a later version", entry.Index, kind))
	}
}

// applyDocument takes only a later version, so of two proposals made from one version the first wins.
func (r *Replica) applyDocument(body *codec.Reader) {
	version, document := body.Uvarint(), body.Rest()
	if version <= r.state.DocumentVersion || !json.Valid(document) {
		return
	}
	r.state.DocumentVersion, r.state.Document = version, document
	r.restartBackfill()
	if err := r.adoptDocument(); err != nil {
		r.fail(passingFault, err)
	}
}

func (r *Replica) adoptDocument() (err error) {
	if r.Shard == cluster.Control {
		if document := r.state.Document; document != nil {
			r.later(func() { r.Node.MapCommitted(document) })
		}
		return nil
	}
	fields := r.defs.FieldNames()
	r.defs, err = r.Node.Definitions(r.state.Document)
	if !slices.Equal(fields, r.defs.FieldNames()) {
		r.adoptTombstones()
	}
	if r.defs != nil {
		r.store.SetDefinitions(r.defs)
	}
	if r.group != nil {
		r.holdPendingAgain()
	}
	return err
}

// ProposeDocument tries once to replace the shard's document.
func (r *Replica) ProposeDocument(version uint64, document []byte) {
	r.running(func() { r.propose(append(encodeEntry(documentEntry, version), document...)) })()
}

// publishDefinitions makes a leader bring the log up to the map's definitions.
func (r *Replica) publishDefinitions() {
	defs := r.Node.Map().LatestFeatures()
	if r.Shard == cluster.Control || uint64(defs.Version) <= r.state.DocumentVersion || r.seating.awaiting(r) {
		return
	}
	document, _ := json.Marshal(defs) // they were decoded from JSON, or built of the same types
	r.group.Propose(append(encodeEntry(documentEntry, uint64(defs.Version)), document...))
	r.seating.proposed(r)
}

func (r *machine) Checkpoint() (logTime int64, encoded []byte) {
	if r.stateChanged {
		r.stateChanged, encoded = false, r.state.encode()
	}
	return r.state.Time, encoded
}

func (r *machine) Saved(saved shardlog.State) {
	r.saved, r.savedAt, r.savedID = saved.Commit, r.Host.Now(), saved.RaftID
	if r.store != nil {
		r.store.Durable(saved.Commit, saved.Time)
	}
	r.updateRole()
	r.checkAwaited()
}

func (r *machine) SendRaft(to uint64, m consensus.Message) { r.send(nodeOf(to), raftMessage{m}) }

func (r *machine) Failed(err error) { r.fail(logFault, err) }

func (r *machine) Stalled() bool { return r.seat != noSeat && !r.servesInMajority(r.Host.Now()) }

func (r *machine) ReadFailed(err error) { r.failInBackground(logFault, err) }
