package legacy

import (
	"slices"
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/request/wire"
)

// parkedAsks wait for keys to be read from the disk.
type parkedAsks struct {
	asks  []Ask
	reply func(section []byte)
}

// answer appends a section for the asks, but for those that have yet to settle.
func (r *Path) answer(dst []byte, asks []Ask, haveSettled bool, now time.Duration, later func([]byte)) []byte {
	standing := r.standing(now)
	start := len(dst)
	dst, section := wire.BeginSection(dst, &standing)
	var cold []Ask
	for i := range asks {
		ask := &asks[i]
		if ask.flags&wire.Settled != 0 && !haveSettled {
			continue
		}
		var ready bool
		dst, ready = r.appendAnswer(dst, ask)
		if !ready {
			cold = append(cold, ask.detach())
		}
	}
	if cold != nil {
		r.parked = append(r.parked, parkedAsks{cold, later})
	}
	if !r.news.Empty() {
		var pieces wire.Mark
		dst, pieces = wire.BeginPieces(dst)
		dst = r.news.Drain(dst)
		pieces.End(dst)
	}
	if len(dst) == int(section) {
		return dst[:start]
	}
	section.End(dst)
	return dst
}

func (r *Path) appendAnswer(dst []byte, ask *Ask) (_ []byte, ready bool) {
	start := len(dst)
	dst, answer := wire.BeginAnswer(dst, ask.Call.Number, ask.flags, ask.refusal)
	for i := 0; i < len(ask.touches) && ask.flags&wire.Snapshots != 0; i++ {
		var status counts.ReadStatus
		dst, status = r.appendSnapshot(dst, ask, &ask.touches[i])
		switch status {
		case counts.Fetching:
			return dst[:start], false
		case counts.TooHot:
			dst, _ = wire.BeginAnswer(dst[:start], ask.Call.Number, ask.flags&^wire.Snapshots, wire.TooHot)
			return dst, true
		case counts.Expired:
			dst, _ = wire.BeginAnswer(dst[:start], ask.Call.Number, ask.flags&^wire.Snapshots, wire.ClockSkew)
			return dst, true
		case counts.Ready:
		}
	}
	answer.End(dst)
	return dst, true
}

// appendSnapshot leaves the snapshot of a family that is gone empty.
func (r *Path) appendSnapshot(dst []byte, ask *Ask, t *touch) ([]byte, counts.ReadStatus) {
	dst, snapshot := wire.Begin(dst)
	status := counts.Ready
	if t.family != nil {
		query := counts.Query{
			Family: t.family, Key: t.key, AsOf: ask.Call.AsOf, Settled: ask.flags&wire.Settled != 0,
			Since: ask.Part.Since, Fence: r.eraser.LastEntry(), News: &r.news, Following: ask.Call.Following,
			History: r.member.State().History(),
			InOrder: ask.Stored() && !ask.detached, // only then does the reply queue behind the write-ahead log
		}
		if ask.Part.Flags&wire.Scored != 0 {
			query.Scored = &t.fact
		}
		dst, status = r.read(dst, &query, &ask.Call.Event)
	}
	snapshot.End(dst)
	return dst, status
}

func (r *Path) answerLater(asks []Ask, reply func([]byte)) {
	if !r.member.Serving() || r.comparer.Suspect() {
		return
	}
	b := Batch{Asks: asks}
	b.Prepare(r.Defs)
	r.followErasuresIn(&b)
	r.warm(b.touches, false)
	if section := r.answer(nil, asks, true, r.Host.Now(), reply); len(section) > 0 {
		r.config.Lock.Later(func() { reply(section) })
	}
}

func (r *Path) answerParked() {
	parked := slices.Clone(r.parked)
	r.parked = r.parked[:0]
	for _, p := range parked {
		r.answerLater(p.asks, p.reply)
	}
}

func (r *Path) standing(now time.Duration) wire.Standing {
	state := r.member.State()
	seat, incarnation := r.member.Seat()
	s := wire.Standing{Shard: r.Shard, Seats: uint8(len(state.Seats)), Known: state.Known(), Applied: r.Applied}
	s.Seat, s.Incarnation = uint8(seat), incarnation
	s.Leads = r.ordering.leader == r.member.ID()
	if r.member.CompleteAt() != 0 {
		s.Age = max(now-r.member.CompleteAt(), 1)
	}
	return s
}
