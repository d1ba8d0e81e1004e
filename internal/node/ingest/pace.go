package ingest

import (
	"cmp"
	"time"

	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
)

// While a node serves requests, it lets the offers of imports and backfills out one at a time, at a rate that follows what requests
// leave over. Priorities alone don't protect them: an import at full speed fills every core's queue, and the disk's.

const (
	gentleImportRate = 2 << 20 // bytes a second, which is about 13,000 events
	// It begins at leastImportRate, since every node sends as much, and small nodes would be swamped before the first review.
	leastImportRate = gentleImportRate / 8
	reviewEvery     = 500 * time.Millisecond
	speedUp         = 1.25
	slowDown        = 0.7
	// A call is late if it takes mostLater times the usual p99. The rate rises quickly while there are fewLate in a review,
	// and by creepUp while they are under one in a hundred. Much of a row's work comes seconds later, so it mustn't run ahead.
	mostLater, fewLate, creepUp = 1.1, 100, 1.02
	// Only overload, or a p99 of harmfulTail and of mostSlowed times the usual, holds an import below its gentle rate, so that it ends beside steady traffic.
	harmfulTail, mostSlowed = 25 * time.Millisecond, 2
	// The cores are starved while the node's ticks are usually lateTick late. Even the least rate can then take all that requests leave,
	// and for long after it was sent. So an import begins at starvedImportRate, and only creeps up. A resharding keeps its own pace.
	lateTick, starvedImportRate = 5 * time.Millisecond, leastImportRate / 4
)

// An importPace queues offers.
type importPace struct {
	loop       host.Loop
	rest, home []pacedOffer // what has been begun goes first
	running    bool
	giverRests bool // a resharding has been held back since the last review
	tickDueAt  time.Duration
	rate       importRate
}

type pacedOffer struct {
	bytes int
	send  func()
}

// An importRate is the control loop.
type importRate struct {
	bytesPerSecond float64 // zero for no limit
	reviewedAt     time.Duration
	totals         traffic.Totals // the node's, at that time
	usualTail      time.Duration  // the p99 at up to the gentle rate
	tickDelay      time.Duration  // the mean of the last several seconds
	harmed         bool           // calls had been turned away since the review before, or had a harmfulTail
	importing      bool           // an offer has gone out since
}

// review takes the node's totals. The rate rises past the gentle one only while it is what holds offers back.
func (r *importRate) review(t *traffic.Totals, busy, holdingBack bool) {
	recent := t.Latencies.Since(&r.totals.Latencies)
	calls, tail, late, importing := recent.Calls(), recent.Quantile(0.99), r.countLate(recent), r.importing
	declined, overloaded := t.Declined > r.totals.Declined, t.Overloaded > r.totals.Overloaded
	strained := t.Strained > r.totals.Strained
	r.followTail(tail)
	r.totals, r.importing, r.harmed = *t, false, declined || overloaded || tail > harmfulTail
	if calls == 0 && !declined && !strained {
		r.bytesPerSecond = 0
		return
	}
	lowest, quickest := float64(leastImportRate), speedUp
	if strained || r.tickDelay > lateTick {
		lowest, quickest = starvedImportRate, creepUp
	}
	least, few := cmp.Or(r.bytesPerSecond*quickest, lowest), min(fewLate, calls/4)
	switch {
	case !importing && !holdingBack, overloaded, strained, tail > max(harmfulTail, mostSlowed*r.usualTail):
		r.bytesPerSecond, least = r.bytesPerSecond*slowDown, lowest
	case calls == 0, !importing, busy, late > few+calls/100: // without calls it is catching up, and can't tell how the others fare
		r.bytesPerSecond *= slowDown
	case holdingBack && late > few:
		r.bytesPerSecond *= creepUp
	case holdingBack:
		r.bytesPerSecond *= quickest
	}
	r.bytesPerSecond = max(r.bytesPerSecond, min(least, gentleImportRate))
}

func (r *importRate) countLate(calls *traffic.Latencies) (late uint64) {
	for bucket, count := range calls {
		if r.usualTail != 0 && float64(traffic.LatencyBound(bucket)) > mostLater*float64(r.usualTail) {
			late += count
		}
	}
	return late
}

// followTail keeps usualTail current. At up to the gentle rate, offers aren't what makes requests slow.
func (r *importRate) followTail(tail time.Duration) {
	switch gentle := !r.importing || r.bytesPerSecond != 0 && r.bytesPerSecond <= gentleImportRate; {
	case tail == 0:
	case r.usualTail > mostSlowed*tail, gentle && r.usualTail == 0:
		r.usualTail = tail
	case gentle: // one bad moment counts for little
		r.usualTail += (min(tail, mostSlowed*r.usualTail) - r.usualTail) / 16
	}
}

// noteTick lets one stall count for little.
func (r *importRate) noteTick(delay time.Duration) {
	r.tickDelay += (min(delay, 6*lateTick) - r.tickDelay) / 64
}

// spend returns how long to wait after an offer.
func (r *importRate) spend(bytes int) time.Duration {
	r.importing = true
	if r.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / r.bytesPerSecond * float64(time.Second))
}

// ExpectTick says when the node's next tick is due. How late ticks come shows whether the cores are starved.
func (im *Importer) ExpectTick(after time.Duration) { im.pace.tickDueAt = im.pace.loop.Now() + after }

// BeginTick is the first call of that tick.
func (im *Importer) BeginTick() {
	if p := &im.pace; p.tickDueAt != 0 {
		p.rate.noteTick(p.loop.Now() - p.tickDueAt)
	}
}

// tick sets no limit on a standby, whose restore must keep up with another cluster's peak.
func (p *importPace) tick(totals *traffic.Totals, busy, standby bool) {
	if standby {
		p.rate = importRate{totals: *totals}
	} else if now := p.loop.Now(); now-p.rate.reviewedAt >= reviewEvery {
		p.rate.reviewedAt = now
		p.rate.review(totals, busy, p.running || p.giverRests)
		p.giverRests = false
	}
}

// RestAfter lets a shard that passes on its keys go at the same rate, but no slower than the gentle one. That takes a few percent of a core,
// so it isn't what makes requests slow, and an overloaded cluster needs its move to end.
func (im *Importer) RestAfter(bytes int) time.Duration {
	p := &im.pace
	rest := min(p.rate.spend(bytes), time.Duration(bytes)*time.Second/gentleImportRate)
	p.giverRests = p.giverRests || rest > time.Millisecond
	return rest
}

// OfferSize is small beside requests, since each waits for the rows that are ahead of it.
func (im *Importer) OfferSize() int {
	size := delivery.BulkStep(im.config.MemoryShare())
	if im.pace.rate.bytesPerSecond != 0 {
		return min(size, delivery.PacedStep)
	}
	return size
}

// BulkPriority keeps an idle node's offers from waiting for a thread behind the stream's long steps.
func (im *Importer) BulkPriority() host.Priority {
	if im.pace.rate.bytesPerSecond == 0 {
		return host.Pressing
	}
	return host.Stream
}

// add calls send in the offer's turn.
func (p *importPace) add(offer delivery.Offer, send func()) {
	queue := &p.home
	if offer.Kind == delivery.ImportRest {
		queue = &p.rest
	}
	*queue = append(*queue, pacedOffer{len(offer.Rows), send})
	if !p.running {
		p.running = true
		p.loop.After(0, p.sendNext)
	}
}

func (p *importPace) sendNext() {
	queue := &p.rest
	if len(*queue) == 0 {
		queue = &p.home
	}
	if p.running = len(*queue) > 0; !p.running {
		return
	}
	next := (*queue)[0]
	(*queue)[0], *queue = pacedOffer{}, (*queue)[1:]
	p.loop.After(p.rate.spend(next.bytes), p.sendNext)
	next.send()
}
