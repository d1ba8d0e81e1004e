package cluster

import (
	"bytes"
	"encoding/json"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// A resumed map skips so many numbers. That is more than the lost maps are likely to have used.
const (
	skippedNodes  = 256
	skippedShards = 1024
)

// Resume returns the map with which a control shard goes on after an accepted risk. Maps that followed m may still be on absent
// nodes and in clients, so it takes numbers past theirs. Its version is the time, since maps take longer than a millisecond each.
func (m *Map) Resume(now int64) *Map {
	next := m.Next()
	next.Version = max(next.Version, uint64(now))
	next.Resumed, next.Upcoming = next.Version, m.LatestFeatures().Reissued(now)
	next.LastNode += min(skippedNodes, ^m.LastNode/2)
	next.LastShard += min(skippedShards, ^m.LastShard/2)
	next.admitFounded() // they may have been given keys
	return next
}

// ResumeWithGap is Resume after a loss that no operator has accepted. Nothing says which events went with it, so it flags all.
func (m *Map) ResumeWithGap(now int64) *Map {
	next := m.Resume(now)
	next.Upcoming = next.Upcoming.Renewed(0, nil)
	next.AddLoss(AnyShard, Unproven, now)
	next.NoteFoundLate()
	return next
}

// Outdates reports that a replica with this version of the definitions mustn't answer: it may have features that events no longer
// reach. Short of an accepted risk, that is never true of a shard's majority.
func (m *Map) Outdates(version uint32) bool {
	return version < m.Features.Version || m.LatestFeatures().Skipped(version) != nil
}

// A ChangeRequest tells the control shard that a shard has resumed, or where its log and the map disagree. Both take an accepted risk.
type ChangeRequest struct {
	// Groups are those of a version of the definitions for which the log doesn't prove a backfill.
	Version uint32
	Groups  event.GroupMask `json:"Families"`
	// ID is what the definitions that grant the request must name.
	ID uint64
	// Forks are abandoned versions whose events are in the log, and share fewer numbers with those definitions than they say.
	Forks []feature.Skip
	// LostShard says that the log has given keys to a shard that the map has forgotten, with their events.
	LostShard bool
	// Account says what the shard may have lost. A request that only brings tombstones or names has none.
	Account *Account
	// Names are the fields and event types of a kept log, some of which the map has lost.
	Names *feature.Schema
	// Breaks are those of the shard that the map lacks. They come alone, from cluster version 3 on.
	Breaks region.Breaks
	// Fork says that the node has met another history of the cluster.
	Fork bool
	// Tombstones are a batch of those that are in the log, and not in the map.
	Tombstones event.TombstoneList
}

// RequestID returns that of a shard whose log has some definitions. risk is zero, or a Raft id, which has a node in its top 16 bits.
func RequestID(id ShardID, logged, risk uint64) uint64 { return risk ^ logged<<16 ^ uint64(id) }

// IsOfResume reports that the shard itself has gone on after an accepted risk.
func (p *ChangeRequest) IsOfResume() bool { return p.ID>>48 != 0 }

// IsOfEarlierLoss reports one that has come to light only now. Nothing says any more whose keys that took.
func (p *ChangeRequest) IsOfEarlierLoss() bool {
	return p.Account != nil && p.Account.Shard == AnyShard
}

// An Account says that a shard may lack what it acknowledged between two times. They are zero if it has lost nothing.
type Account struct {
	Shard       ShardID
	AsOf, Until int64
}

// AccountAmong returns the account that any copy of the request has. Without one, it assumes the worst of a shard that has resumed.
func (p *ChangeRequest) AccountAmong(requests []ChangeRequest) Account {
	for _, same := range requests {
		if same.ID == p.ID && same.Version == p.Version && same.Account != nil {
			return *same.Account
		}
	}
	if p.IsOfResume() {
		return Account{Shard: AnyShard, AsOf: Unproven}
	}
	return Account{}
}

// A request's flags.
const lostShardFlag, accountFlag, namesFlag, forkFlag, breaksFlag = 1, 2, 4, 8, 16

// Append appends the request's encoding, which has its fields in order.
func (p *ChangeRequest) Append(dst []byte) []byte {
	dst = codec.AppendUvarints(dst, uint64(p.Version), uint64(p.Groups), p.ID, uint64(len(p.Forks)))
	for _, f := range p.Forks {
		dst = codec.AppendUvarints(dst, uint64(f.After), uint64(f.Before), uint64(f.Fields), uint64(f.Types))
	}
	flagsAt := len(dst)
	if dst = append(dst, 0); p.LostShard {
		dst[flagsAt] |= lostShardFlag
	}
	if p.Fork {
		dst[flagsAt] |= forkFlag
	}
	if a := p.Account; a != nil {
		dst[flagsAt] |= accountFlag
		dst = codec.AppendUvarints(dst, uint64(a.Shard), uint64(a.AsOf), uint64(a.Until))
	}
	if p.Names != nil {
		dst[flagsAt] |= namesFlag
		text, _ := json.Marshal(p.Names) // strings and numbers always encode
		dst = codec.AppendBytes(dst, text)
	}
	if p.Breaks != nil {
		dst[flagsAt] |= breaksFlag
		dst = codec.AppendUvarints(dst, uint64(len(p.Breaks)))
		for _, b := range p.Breaks {
			dst = codec.AppendUvarints(dst, uint64(b.From), uint64(b.Until))
		}
	}
	return append(dst, p.Tombstones...)
}

// DecodeChangeRequest decodes what Append wrote.
func DecodeChangeRequest(data []byte) (ChangeRequest, error) {
	r := codec.NewReader(data)
	request := ChangeRequest{Version: uint32(r.Uvarint()), Groups: event.GroupMask(r.Uvarint()), ID: r.Uvarint()}
	for forks := r.Uvarint(); forks > 0 && r.Err() == nil; forks-- {
		request.Forks = append(request.Forks, feature.Skip{After: uint32(r.Uvarint()), Before: uint32(r.Uvarint()), Fields: int(r.Byte()), Types: int(r.Byte())})
	}
	flags := r.Byte()
	request.LostShard, request.Fork = flags&lostShardFlag != 0, flags&forkFlag != 0
	if flags&accountFlag != 0 {
		request.Account = &Account{ShardID(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())}
	}
	if flags&namesFlag != 0 && json.Unmarshal(r.Bytes(), &request.Names) != nil {
		r.Fail()
	}
	if flags&breaksFlag != 0 {
		for breaks := r.Uvarint(); breaks > 0 && r.Err() == nil; breaks-- {
			request.Breaks = append(request.Breaks, region.Break{From: int64(r.Uvarint()), Until: int64(r.Uvarint())})
		}
	}
	request.Tombstones = bytes.Clone(r.Rest())
	return request, r.Err()
}
