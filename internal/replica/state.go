package replica

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/rollout"
	"example.com/velocity/internal/storage/vfs"
)

// Each stateFormat only added fields, so earlier ones are read as well.
const stateFormat = 6

// state is what the log says besides events. It is a function of the applied entries, and is saved with the log.
type state struct {
	Format int    `json:"format"`
	Index  uint64 `json:"index"` // the core's StateIndex, as of encoding
	// Borrowed is the index of a state that came from a leader, and that leader's term. No entry up to there has a later one.
	Borrowed membership.Progress `json:"borrowed,omitzero"`
	// Cluster is the id of the one that saved it. That finds out another's log, also without its label.
	// It is empty until the cluster has one.
	Cluster string `json:"cluster"`
	// unmarked says that the stored state lacks that member, as one from before release 0.5 does.
	unmarked bool

	membership.State
	rollout.Document
	Delivery   delivery.State   `json:"delivery"`
	Backfill   rollout.Backfill `json:"backfill,omitzero"`
	Tombstones erasure.State    `json:"tombstones,omitzero"`
}

func (s *state) encode(index uint64) []byte {
	s.Format, s.Index = stateFormat, index
	encoded, _ := json.Marshal(s) // the document was checked when it was applied, and nothing else can fail
	return encoded
}

func decodeState(encoded []byte) (state, error) {
	s := state{Format: stateFormat}
	if len(encoded) == 0 {
		return s, nil
	}
	const absent = "?"
	s.Cluster, s.ResumesFrom = absent, entry.NoIndex // releases before 0.5 wrote neither
	if err := json.Unmarshal(encoded, &s); err != nil || len(s.Seats) > cluster.MaxSeats {
		return s, fmt.Errorf("%w: the shard's state doesn't decode", vfs.ErrDamaged)
	}
	if s.Cluster == absent {
		s.Cluster, s.unmarked = "", true
	}
	s.ResumesFrom = min(s.ResumesFrom, s.Index)
	if s.Format > stateFormat {
		return s, fmt.Errorf("the shard's state has format %d, and this version reads up to %d", s.Format, stateFormat)
	}
	return s, nil
}

// The state can be large, and delivery changes it with each forwarded row. So once a saved state shows a delivery under way,
// further progress isn't saved: a replica that opens such a state replays it from the entries that follow.

// refreshEvery bounds that replay.
const refreshEvery = time.Minute

// stateSaving decides when the state is saved again.
type stateSaving struct {
	changed bool
	// Each is the first entry that a replay of deliveries needs, or entry.NoIndex: for the latest state that was handed to
	// the log, and for the one on disk.
	written, durable uint64
	writtenAt        time.Duration
	// These are the nodes that the same two states name.
	writtenNodes, durableNodes []cluster.NodeID
}

func (v *stateSaving) loaded(s *state, now time.Duration) {
	v.writing(s, now)
	v.saved()
}

func (v *stateSaving) writing(s *state, now time.Duration) {
	v.changed, v.written, v.writtenAt = false, entry.NoIndex, now
	v.writtenNodes = s.Nodes()
	if !s.Delivery.Done() {
		v.written = s.Index + 1
	}
}

func (v *stateSaving) saved()           { v.durable, v.durableNodes = v.written, v.writtenNodes }
func (v *stateSaving) deliveryChanged() { v.changed = v.changed || v.written == entry.NoIndex }
func (v *stateSaving) needs() uint64    { return min(v.written, v.durable) }

// ReliesOn lists the nodes that the shard may need by the replica's state, as it is now and as a reboot would find it.
func (r *Replica) ReliesOn() []cluster.NodeID {
	return slices.Concat(r.state.Nodes(), r.saving.writtenNodes, r.saving.durableNodes)
}

// refreshState saves the state again if a replay of deliveries would otherwise grow long, or to put the cluster's id in it.
func (r *Replica) refreshState() {
	if c, v := &r.core, &r.saving; r.state.unmarked || c.Applied >= v.written && c.Host.Now()-v.writtenAt > refreshEvery {
		c.StateIndex, v.changed = max(c.StateIndex, c.Applied), true
		r.state.unmarked = false
		c.Raft.Save()
	}
}
