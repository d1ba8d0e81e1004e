package counters_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/counters/carry"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

const lifetimeFeatures = `
fields: {card: key, device: key, amount: integer, outcome: label, revision: revision}
features:
  - {name: first, events: auth, by: device, window: lifetime, first_seen: true, exclude_current: true}
  - {name: last, events: auth, by: device, window: lifetime, last_seen: true}
  - {name: largest, events: auth, by: device, window: lifetime, max: amount}
  - {name: least_declined, events: auth, by: device, window: lifetime, min: amount, where: {outcome: [declined]}}
  - {name: last_decline, events: auth, by: card, window: lifetime, last_seen: true, exclude_current: true, where: {outcome: [declined]}}
  - {name: largest_before, events: auth, by: card, window: lifetime, max: amount, exclude_current: true}
  - {name: total, events: auth, by: device, window: 1h, sum: amount, revisions: latest}
`

// A life is a replica with lifetime features, whose log is carried and expires as a shard's does.
type life struct {
	*story
	random   *rand.Rand
	loggedAt []int64 // by entry
	carried  uint64
	sent     []auth
	keys     int
	amount   func() int64
}

func newLife(t *testing.T, seed uint64) *life {
	l := &life{random: rand.New(rand.NewPCG(seed, 0)), keys: []int{1, 3, 12}[seed%3]}
	l.story = newStory(t, func(r *replica) {
		r.versions = []*feature.Set{must.Get(featurefile.Parse("test", []byte(lifetimeFeatures)))}
		r.errorf = func(format string, args ...any) { t.Fatalf("seed %d: "+format, append([]any{seed}, args...)...) }
	})
	l.amount = []func() int64{
		func() int64 { return l.random.Int64N(1000) },
		func() int64 { return l.random.Int64N(3) },
		func() int64 { return int64(len(l.sent)) }, // each beats all before it
		func() int64 { return -int64(len(l.sent)) },
	}[seed%4]
	return l
}

// draw returns a new event of any age, or a copy that a caller could send of one that is still live.
func (l *life) draw() auth {
	a := auth{
		id: len(l.sent), device: 1 + l.random.IntN(l.keys), card: l.random.IntN(l.keys + 1), amount: l.amount(), declined: l.random.IntN(3) == 0,
		time: l.now - l.random.Int64N([]int64{1, feature.Minute, feature.Day, 900 * feature.Day}[l.random.IntN(4)]), sender: event.Sender(len(l.sent)),
	}
	if l.random.IntN(30) == 0 { // as databases write a date that they don't know
		a.time = 0
	}
	if len(l.sent) == 0 || l.random.IntN(2) == 0 {
		return a
	}
	earlier := l.sent[max(len(l.sent)-1-l.random.IntN(12), 0)]
	if slices.ContainsFunc(l.sent, func(c auth) bool { return c.id == earlier.id && c.time < l.now-feature.Day }) {
		return a
	}
	switch earlier.sender = a.sender; l.random.IntN(6) {
	case 0:
		earlier.time = l.now
	case 1:
		earlier.time = l.now - l.random.Int64N(feature.Day)
	case 2:
		earlier.amount = a.amount - l.random.Int64N(1000)
	case 3: // a tip
		earlier.amount, earlier.revision = earlier.amount+l.random.Int64N(2000), 1
	case 4:
		earlier.declined = true
	}
	return earlier
}

// carryUpTo logs again what the next stretch has that is still needed.
func (l *life) carryUpTo(through uint64) {
	snapshot := l.Snapshot()
	defer snapshot.Release()
	snapshot.Pace = func() error { return nil } // this is the loop
	stretch := carry.New(snapshot)
	must.Succeed(l.t, l.log.Scan(l.carried+1, through, func(index uint64, rows []byte) error {
		return event.EachRow(rows, func(row *event.Row) error {
			stretch.Add(index, row, 0)
			return nil
		})
	}))
	again := new(frame)
	for _, row := range must.Get(stretch.Needed()) {
		var e event.Event
		must.Succeed(l.t, e.Decode(row.Encoded))
		again.Rows = event.AppendRow(again.Rows, event.Home, row.Groups, e.AppendCarried(nil, l.defs().Needs(row.Groups)))
	}
	if l.carried = through; again.Rows != nil {
		l.apply(again)
	}
}

// pass lets up to twelve hours go by. Then it carries what has left the windows, and lets what is old enough expire.
func (l *life) pass() {
	l.dateEntries()
	l.now += l.random.Int64N(12 * feature.Hour)
	l.apply()
	l.recompute()
	before := func(age int64) uint64 {
		at, _ := slices.BinarySearch(l.loggedAt, l.now-5*feature.Minute-age)
		return uint64(at)
	}
	l.expired = l.log.expire(min(l.carried, before(l.defs().Retention())), l.now+feature.Day)
	for due := before(l.defs().Reach()); l.carried < due; {
		l.carryUpTo(min(l.carried+1+l.random.Uint64N(8), due))
	}
	l.recompute()
}

func (l *life) dateEntries() {
	for uint64(len(l.loggedAt)) < l.applied() {
		l.loggedAt = append(l.loggedAt, l.now)
	}
}

// examine has the oracle check every key, and the audit compare the runs with the log.
func (l *life) examine() {
	var keys []auth
	for key := range l.keys {
		keys = append(keys, auth{device: 1 + key, card: 1 + key})
	}
	l.answer(l.read(l.frameOf(keys), inline.KeyValues, l.now))
	if l.swept < len(l.erasures) {
		return
	}
	snapshot, ended := l.Snapshot(), false
	audit.Check(l.host, snapshot, l.now, audit.OpenBucketsToo, func(result audit.Result, err error) {
		snapshot.Release()
		if ended = true; err != nil || result.Differences > 0 {
			l.errorf("an audit gave %v and %+v", err, result)
		}
	})
	l.await("the audit", func() bool { return ended })
}

func (l *life) rowsInLog() (rows int) {
	must.Succeed(l.t, l.log.Scan(1, l.applied(), func(_ uint64, some []byte) error {
		rows += event.CountRows(some)
		return nil
	}))
	return rows
}

// live has events, faults and erasures for about ten days, and then none for a week.
func (l *life) live(seed uint64) {
	for range 40 {
		for range l.random.IntN(10) {
			l.sent = append(l.sent, l.draw())
			l.record(l.sent[len(l.sent)-1])
		}
		l.pass()
		switch l.random.IntN(12) {
		case 0, 1:
			l.cutPower()
			l.disk = simfs.New(seed) // so that the runs are made from the log alone
			must.Succeed(l.t, l.boot())
			l.recompute()
		case 2:
			l.erase(erasure{"card", 1 + l.random.IntN(l.keys), l.now})
			l.sweep()
			l.await("the amendment", func() bool { return !l.rebuilding })
			l.now++
		}
		l.examine()
	}
	for range 30 {
		l.pass()
	}
	l.examine()
}

func TestALifetimeOutlastsTheLogAndIsCountedAfreshFromWhatIsCarried(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l := newLife(t, seed)
		l.live(seed)
		if rows, features := l.rowsInLog(), len(l.defs().Features)-1; rows > 3*features*l.keys {
			t.Errorf("seed %d: an idle log keeps %d rows of %d, for %d keys", seed, rows, len(l.sent), l.keys)
		}
	})
}

// Displaced copies from before a move are carried too, and must never count.
func TestALifetimeWhoseKeysHaveMovedKeepsOnlyTheCorrectionsFromThen(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for seed := range uint64(12) {
		l := newLife(t, seed)
		movedAt := l.now + 2*feature.Day
		for _, f := range l.defs().Features {
			f.FilledAt = movedAt
		}
		l.live(seed)
		copiesOf, displaced := map[int]int{}, 0
		for _, a := range l.sent {
			if copiesOf[a.id]++; copiesOf[a.id] > 1 && a.time < movedAt+feature.Day {
				displaced++
			}
		}
		if rows := l.rowsInLog(); rows > 3*(len(l.defs().Features)-1)*l.keys+2*displaced {
			t.Errorf("seed %d: an idle log keeps %d rows for %d keys and %d displaced copies", seed, rows, l.keys, displaced)
		}
	}
}
