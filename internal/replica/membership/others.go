package membership

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/transport/wire"
)

// A peer that has missed two beats isn't relied on.
const reliedOnFor = 2*BeatEvery + core.TickEvery

func (p *peer) reliedOn(now time.Duration) bool { return p.alive(now) && now-p.heardAt < reliedOnFor }

// othersCan reports that the shard can do something without this replica: a majority of its peers is fit for it.
func (ps *peers) othersCan(now time.Duration, fit func(*peer) bool) bool {
	others := 0
	for _, p := range ps.list {
		if fit(p) && p.reliedOn(now) {
			others++
		}
	}
	return others > 0 && others >= ps.Majority()
}

// Each of these asks more of a peer than the one before. One with a full disk or a wrong clock still serves, and follows the log.
func serves(p *peer) bool      { return p.serving }
func takesWrites(p *peer) bool { return p.serving && p.timely && !p.storesNothing }
func isSound(p *peer) bool     { return takesWrites(p) && !p.damaged }

// OthersTakeWrites reports that the shard stores writes without this replica.
func (v View) OthersTakeWrites() bool { return v.m.peers.othersCan(v.m.self.Host.Now(), takesWrites) }

// MajorityHasApplied reports that this replica makes a majority with peers that take writes, and have applied an entry.
func (v View) MajorityHasApplied(index uint64) bool {
	now := v.m.self.Host.Now()
	return v.m.peers.majorityTime(now, func(p *peer) time.Duration {
		return onlyIf(takesWrites(p) && p.reliedOn(now) && p.applied >= index, now)
	}) != 0
}

// CanBeSpared reports whether the others have taken writes and voted since this replica found its log damaged, and have saved
// what this one had applied by then: a peer whose disk hangs still serves, but stores nothing.
// Of several damaged replicas, the first seat goes first.
func (v View) CanBeSpared(since time.Duration, applied uint64) bool {
	own := &v.m.self
	return v.m.peers.othersCan(own.Host.Now(), func(p *peer) bool {
		seat := slices.IndexFunc(own.state.Seats, func(s Seat) bool { return s.Holder == p.id && s.settled() })
		return seat != noSeat && p.echoedAt >= since && p.saved >= applied && takesWrites(p) && (!p.damaged || seat > own.seat)
	})
}

// OthersAmendedMore reports that the others have corrected their counts for more erasures than this replica, and can give
// values. While they are too few to do without it, any one of them is enough.
// It takes strictly more, so replicas never all leave the values to each other.
func (v View) OthersAmendedMore(now time.Duration) bool {
	ahead := func(p *peer) bool { return p.givesValuesAfter(v.m.self.Amended+1) && p.reliedOn(now) }
	return v.m.peers.othersCan(now, ahead) || v.m.lag.needed && slices.ContainsFunc(v.m.peers.list, ahead)
}

// OthersGiveValues reports that the others can give values that are as good as this replica's.
func (v View) OthersGiveValues(now time.Duration) bool {
	return v.m.peers.othersCan(now, func(p *peer) bool { return p.givesValuesAfter(v.m.self.Amended) })
}

func (p *peer) givesValuesAfter(amended int) bool {
	return p.recounted >= uint64(amended) && givesValues(p) && !p.damaged
}

func givesValues(p *peer) bool { return p.serving && p.timely && !p.givesNoValues }

// recountWithin is how long a peer may lag in correcting its counts for erasures, before its values count as flagged.
const recountWithin = 2 * time.Second

// PeersCountLeftKeys reports that the peers which give a caller values make a majority with this replica, so that one of them
// counts each key that it leaves. A peer that stores nothing gives a write no covered values.
func (v View) PeersCountLeftKeys(now time.Duration, unreached wire.Seats) bool {
	noSpare := v.HearsPeerAside(now)
	return v.m.peers.majorityTime(now, func(p *peer) time.Duration {
		present := !unreached.Has(p.seat) && p.alive(now) && (!noSpare || p.reliedOn(now))
		return onlyIf(present && givesValues(p) && !p.storesNothing && now-p.recountedAt < recountWithin, now)
	}) != 0
}

// HearsPeerAside reports that a peer has just said that it has stepped aside. Another's silence then isn't this replica's own doing.
func (v View) HearsPeerAside(now time.Duration) bool {
	return slices.ContainsFunc(v.m.peers.list, func(p *peer) bool { return p.aside && p.reliedOn(now) })
}

// HasSoundPeer reports that a live peer takes writes, and knows of no damage in its files.
func (v View) HasSoundPeer() bool { return v.m.peers.anyAlive(isSound) }

// TooFewStore reports that a peer's disk takes no writes, and that this replica makes no majority with the peers whose disks do.
func (v View) TooFewStore(now time.Duration) bool {
	peers := &v.m.peers
	return slices.ContainsFunc(peers.list, func(p *peer) bool { return p.storesNothing && p.serving && p.alive(now) }) &&
		peers.majorityTime(now, func(p *peer) time.Duration { return onlyIf(!p.storesNothing && p.serving && p.alive(now), now) }) == 0
}

// An IntactSeat is a peer's word that it has a seat's disk, which isn't known to have lost data.
type IntactSeat struct {
	Seat  int
	Known [cluster.MaxSeats]uint64 // the incarnations that it knows of
}

// IntactSeatIn returns what a message says of its seat, if it is such a beat. It is for a replica whose files are closed, and which so has no peers.
func IntactSeatIn(m message.Message) (_ IntactSeat, ok bool) {
	if b, isBeat := m.(*beat); isBeat && b.held && !b.blank {
		return IntactSeat{int(b.seat), b.known}, true
	}
	return IntactSeat{}, false
}
