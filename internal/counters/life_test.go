package counters_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/counters/carry"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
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
	active   version.Cluster

	late        bool         // copies of old events come too
	foreign     bool         // and some are another region's
	everCarried [][]byte     // as backups and other regions may have them
	moved       map[int]bool // the devices and, negated, the cards on which an import has made an event earlier
}

// overlappingFeatures have groups whose carried copies have the keys of others, and whose filters let a tip win.
const overlappingFeatures = `
fields: {card: key, device: key, amount: integer, outcome: label, revision: revision}
features:
  - {name: largest, events: auth, by: device, window: lifetime, max: amount}
  - {name: last, events: auth, by: device, window: lifetime, last_seen: true}
  - {name: least, events: auth, by: card, window: lifetime, min: amount}
  - {name: pair_largest, events: auth, by: [card, device], window: lifetime, max: amount, where: {outcome: [declined]}}
  - {name: pair_last, events: auth, by: [card, device], window: lifetime, last_seen: true, where: {outcome: [declined]}}
  - {name: total, events: auth, by: device, window: 1h, sum: amount, revisions: latest}
`

func newLife(t *testing.T, seed uint64) *life { return newLifeOf(t, seed, lifetimeFeatures) }

func newLifeOf(t *testing.T, seed uint64, features string) *life {
	l := &life{random: rand.New(rand.NewPCG(seed, 0)), keys: []int{1, 3, 12}[seed%3], moved: map[int]bool{}, active: version.Fourth}
	l.story = newStory(t, func(r *replica) {
		file := features
		if seed%5 == 4 { // a row then expires long before a later one is carried
			file, r.idMemory = "id_memory: 24h"+strings.Replace(file, "window: 1h", "window: 3d", 1), feature.Day
		}
		r.versions = []*feature.Set{must.Get(featurefile.Parse("test", []byte(file)))}
		r.rescue = l.rescueRows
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

func (l *life) rescueRows(rows []byte) {
	rescued := carry.Rescued(l.defs(), l.active, rows)
	amountField, _ := l.defs().FieldNumber("amount")
	for i := 0; i < len(rescued) && l.active < version.Fourth; i++ { // such a row becomes a bound, which another copy may correct
		var e event.Event
		must.Succeed(l.t, e.Decode(rescued[i].Encoded))
		for _, c := range l.copies {
			if hasher.ID(fmt.Append(nil, c.id)) == e.Copy.ID() && c.time == e.Time && e.Integers.Has(amountField) && c.amount == e.Integer(amountField) {
				l.corrected = append(l.corrected, c.auth)
			}
		}
	}
	l.logAgain(rescued)
}

// carryUpTo logs again what the next stretch has that is still needed, unless that must wait for the end of an upgrade.
func (l *life) carryUpTo(through uint64) (carried bool) {
	needed, mustWait := l.neededUpTo(through)
	if !mustWait {
		l.carried = through
		l.logAgain(needed)
	}
	return !mustWait
}

func (l *life) neededUpTo(through uint64) (_ []carry.Row, mustWait bool) {
	snapshot := l.Snapshot()
	defer snapshot.Release()
	snapshot.Pace = func() error { return nil } // this is the loop
	stretch := carry.New(snapshot, 0, l.log.search)
	must.Succeed(l.t, l.log.Scan(l.carried+1, through, func(index uint64, rows []byte) error {
		return event.EachRow(rows, func(row *event.Row) error {
			stretch.Add(index, row, 0)
			return nil
		})
	}))
	needed := must.Get(stretch.Needed())
	return needed, stretch.MustWait(l.active)
}

func (l *life) logAgain(rows []carry.Row) {
	again := new(frame)
	for _, row := range rows {
		row.EachCopy(l.defs(), l.active, func(groups event.GroupMask, encoded []byte, _ int64) {
			l.everCarried = append(l.everCarried, event.AppendRow(nil, event.Home, groups, encoded))
			again.Rows = append(again.Rows, l.everCarried[len(l.everCarried)-1]...)
		})
	}
	if again.Rows != nil {
		l.apply(again)
	}
}

// logged returns what the log's rows of an id ask of their keys.
func (l *life) logged(id int) (changes []record.Change) {
	rules, _ := l.rules()
	must.Succeed(l.t, l.log.Scan(1, l.applied(), func(_ uint64, rows []byte) error {
		return event.EachRow(rows, func(row *event.Row) error {
			if row.Event.Copy.ID() == hasher.ID(fmt.Append(nil, id)) {
				changes = rules.AppendChanges(changes, row)
			}
			return nil
		})
	}))
	return changes
}

// stillHas reports whether the log has the winner of a copy's event in every lifetime feature.
func (l *life) stillHas(a auth) bool {
	logged := l.logged(a.id)
	return !slices.ContainsFunc(l.defs().Features, func(f *feature.Feature) bool {
		copies := eventOf(l.eventsOnKey(f, a), l.oracle.memory(f), a)
		if !f.IsLifetime || copies == nil {
			return false
		}
		winner := l.winnerOf(f, copies)
		return !slices.ContainsFunc(logged, func(c record.Change) bool {
			return c.Shape.Group == f.Group && c.Features>>f.Bit&1 != 0 &&
				(f.Of == "" && c.Time == copies[0].time || f.Of != "" && c.Time == winner.time && c.Claim(f).Operand.Hi == uint64(winner.amount))
		})
	})
}

// importCopy loads a copy of an event of any age that the log still has. A copy of a forgotten one would count as a new event.
func (l *life) importCopy() {
	a := l.sent[l.random.IntN(len(l.sent))]
	for tries := 0; tries < 20 && (l.erasures.cover(a, "card") || !l.stillHas(a)); tries++ {
		a = l.sent[l.random.IntN(len(l.sent))]
	}
	had, shift := only(l.copies, func(c *sent) bool { return c.id == a.id }), []int64{437, feature.Hour}[l.random.IntN(2)]
	isFar := func(c *sent) bool { return max(c.time-a.time, a.time-c.time)+shift > feature.Day }
	if l.erasures.name(a, "card") || !l.stillHas(a) || slices.ContainsFunc(had, isFar) || a.time+shift > l.now {
		return
	}
	switch l.random.IntN(5) {
	case 0: // lastseen_test.go moves more
		if !l.moved[a.device] && !l.moved[-a.card] && a.time >= shift {
			a.time, l.moved[a.device], l.moved[-a.card] = a.time-shift, true, a.card != 0
		}
	case 1:
		a.time += shift
	case 2:
		a.amount -= l.random.Int64N(1000)
	case 3:
		a.amount, a.revision = a.amount+l.random.Int64N(2000)-500, l.random.Int64N(3)
	case 4:
		a.amount, a.revision, a.declined = a.amount+l.random.Int64N(2000), 1, true
	}
	for _, c := range had {
		if slices.ContainsFunc(had, func(other *sent) bool { return other.index <= l.carried }) {
			l.corrected = append(l.corrected, c.auth)
		}
	}
	a.sender, a.flags = event.Sender(len(l.sent)), event.Home
	l.sent = append(l.sent, a)
	l.apply(l.frameFromAnywhere(a))
	l.recompute()
}

// frameFromAnywhere may bring a copy as a firm bound, as a region does that has never had the id's other copies.
func (l *life) frameFromAnywhere(a auth) *frame {
	f := l.frameOf([]auth{a})
	if !l.foreign || l.random.IntN(3) != 0 {
		return f
	}
	var row event.Row
	must.Get(row.Decode(f.Rows))
	f.Rows = event.AppendRow(nil, row.Flags, row.Groups, row.Event.AppendCarried(nil, row.Event.Present(), event.BoundPrefix, nil))
	l.corrected = append(l.corrected, f.copies[0].auth)
	return f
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
		if !l.carryUpTo(min(l.carried+1+l.random.Uint64N(8), due)) {
			break
		}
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
	for step := range 40 {
		if step == 30 {
			l.active = version.Fourth
		}
		for range l.random.IntN(10) {
			l.sent = append(l.sent, l.draw())
			l.record(l.sent[len(l.sent)-1])
		}
		for n := l.random.IntN(4); n > 0 && l.late && len(l.sent) > 0; n-- {
			l.importCopy()
		}
		if l.late && len(l.everCarried) > 0 && l.random.IntN(3) == 0 {
			l.apply(&frame{Rows: l.everCarried[l.random.IntN(len(l.everCarried))]})
		}
		if l.pass(); l.late { // rows leave RAM by the host's clock, and must do so before they leave the log
			l.sim.RunUntil(func() bool { return false }, 8*time.Second)
		}
		switch l.random.IntN(12) {
		case 0, 1:
			l.rebuild(seed)
		case 2:
			l.erase(erasure{"card", 1 + l.random.IntN(l.keys), l.now})
			l.sweep()
			l.await("the amendment", func() bool { return !l.rebuilding })
			l.now++
		}
		l.examine()
	}
	l.age()
	l.examine()
}

// rebuild has the runs made from the log alone.
func (l *life) rebuild(seed uint64) {
	l.cutPower()
	l.disk = simfs.New(seed)
	must.Succeed(l.t, l.boot())
	l.recompute()
}

// A key keeps a few rows for each feature. It also keeps the copies that differ, where the one that has lost would be its extreme.
func (l *life) checkIdleLog() {
	copiesOf, differing := map[int]int{}, 0
	for _, a := range l.sent {
		copiesOf[a.id]++
	}
	for id, copies := range copiesOf {
		if copies > 1 && len(l.logged(id)) > 0 {
			differing += copies
		}
	}
	if rows, features := l.rowsInLog(), len(l.defs().Features)-1; rows > 3*features*l.keys+2*differing {
		l.errorf("an idle log keeps %d rows of %d, for %d keys and %d copies that differ", rows, len(l.sent), l.keys, differing)
	}
}

// restoreLog loads the log's carried copies into every group, as a restore does. On most shards they arrive slim.
func (l *life) restoreLog(slim bool) { l.loadLogOf(l, slim) }

func (l *life) loadLogOf(source *life, slim bool) {
	var groups event.GroupMask
	for _, group := range l.defs().Groups {
		if group.IsLifetime {
			groups |= 1 << group.Slot
		}
	}
	restored := new(frame)
	must.Succeed(l.t, source.log.Scan(1, source.applied(), func(_ uint64, rows []byte) error {
		return event.EachRow(rows, func(row *event.Row) error {
			e := &row.Event
			if tags := source.defs().TagsInDoubt(e); tags != nil {
				must.Succeed(l.t, e.Decode(e.AppendCarried(nil, e.Present(), e.CarriedAs(), tags)))
			}
			if e.IsCarried() && slim {
				restored.Rows = event.AppendSlimRow(restored.Rows, groups, e, e.Present())
			} else if e.IsCarried() {
				restored.Rows = event.AppendRow(restored.Rows, event.Home, groups, e.Bytes())
			}
			return nil
		})
	}))
	l.apply(restored)
	l.recompute()
}

// age lets days pass, in which rows are carried and the others expire.
func (l *life) age() { l.passUntil(l.now + 4*l.defs().Retention()) }

func (l *life) passUntil(time int64) {
	for l.now < time {
		l.pass()
	}
}

// firstComplaint runs some steps, and returns what the oracle or the audit objects to.
func (l *life) firstComplaint(steps func()) (err error) {
	l.errorf = func(format string, args ...any) { err = cmp.Or(err, fmt.Errorf(format, args...)) }
	steps()
	return err
}
