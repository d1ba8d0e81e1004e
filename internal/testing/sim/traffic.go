package sim

import (
	"fmt"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// The fields of an event. It has a value for each of the key fields.
const (
	keyFields = 2

	memberField uint8 = iota + 1
	amountField
	outcomeField
)

// The features of each key field, in order.
const (
	spend = iota // the sum of the amounts, each a different power of two, so it tells which events were counted
	attempts
	declines
	members
	largest // an extreme, from which a copy that is stamped again is taken back
	featuresPerKey
)

func features(window, idMemory int64) *feature.Set {
	fields := []feature.Field{
		{Name: "card", Type: feature.Key}, {Name: "device", Type: feature.Key}, {Name: "member", Type: feature.Key},
		{Name: "amount", Type: feature.Integer}, {Name: "outcome", Type: feature.Label},
	}
	var all []*feature.Feature
	for _, key := range fields[:keyFields] {
		short := min(window, 10*feature.Minute)
		for i, f := range []feature.Feature{
			spend:    {Window: window, Kind: feature.Sum, Of: "amount"},
			attempts: {Window: short},
			declines: {Window: window, Where: []feature.Filter{{Field: "outcome", Values: []string{"declined"}}}},
			members:  {Window: short, Kind: feature.Distinct, Of: "member"},
			largest:  {Window: window, Kind: feature.Max, Of: "amount"},
		} {
			f.Name, f.Bucket = fmt.Sprint(key.Name, i), feature.DefaultBucket(f.Window)
			f.Events, f.By = []string{"auth"}, []string{key.Name}
			all = append(all, &f)
		}
	}
	defs, err := feature.New(fields, all, idMemory)
	if err != nil {
		panic(err)
	}
	return defs
}

// A request is one call.
type request struct {
	coordinator.Call
	group    *group
	keys     [keyFields]int
	attempt  *attempt // nil for a read
	member   int      // the attempt's, or the one that a read gives
	declined bool
	claim    *claim // nil unless it says whether its event stands
	began    time.Duration
	gentle   bool // it began while at most one node was faulty
	misdated bool // its caller's clock is hours off, so it must have no effect
}

// traffic makes the callers' requests.
type traffic struct {
	*world
	open   map[*request]*caller // the requests that have yet to be answered
	ambush func()               // a fault that waits for the next acknowledgement
	// firstKey is the number from which each group's keys are named.
	firstKey int
}

// sendTraffic keeps requests coming, in bursts, until a time.
func (tr *traffic) sendTraffic(until time.Duration) {
	if tr.Now() >= until {
		return
	}
	for range pick(tr, 1, 1, 1, 2, 6) {
		switch {
		case tr.chance(0.35):
			c, g := tr.someCaller(), tr.ledger.someGroup()
			tr.read(c, g, [keyFields]int{tr.rng.IntN(keysPerField), tr.rng.IntN(keysPerField)}, nil)
		case tr.chance(0.02):
			tr.importEvents(pick(tr, tr.machines...))
		default:
			tr.write(tr.someCaller())
		}
	}
	tr.After(tr.upTo(pick(tr, 5*time.Millisecond, 150*time.Millisecond)), func() { tr.sendTraffic(until) })
}

func (tr *traffic) write(c *caller) {
	r, b, head := tr.compose(c.setClock())
	tr.submit(c, r, b, head, nil)
}

// importEvents hands a few events to a node, which logs them without their ever being pending.
func (tr *traffic) importEvents(m *machine) {
	if !m.up() {
		return
	}
	var requests []*request
	var events [][]byte
	for range pick(tr, 1, 4) {
		r, b, head := tr.compose(tr.Wall())
		tr.setKeys(r, b)
		head.Version = m.node.Map().Features.Version
		r.sent(head.Time)
		requests, events = append(requests, r), append(events, b.Append(nil, tr.hasher, head))
	}
	tr.startImport(m, requests, events)
}

func (tr *traffic) startImport(m *machine, requests []*request, events [][]byte) {
	tr.importThen(m, events, func(err error) {
		for i := 0; i < len(requests) && err == nil; i++ {
			requests[i].acknowledged(tr.Now())
			tr.afterAcknowledgement(requests[i])
		}
	})
}

func (tr *traffic) importThen(m *machine, events [][]byte, then func(error)) {
	importer := m.node
	m.imports++
	m.host.After(0, func() {
		importer.StartImport(events, func(err error) {
			m.imports--
			tr.note("an import through n%d ends: %v", m.id, err)
			then(err)
		})
	})
}

// compose makes a new event, or another copy of an earlier one: the same, stamped again, or with its outcome.
func (tr *traffic) compose(wall int64) (*request, *event.Builder, event.Head) {
	g := tr.ledger.someGroup()
	var a *attempt
	if len(g.attempts) > 0 && !g.closed && tr.chance(0.25) {
		a = pick(tr, g.attempts...)
	} else {
		g, a = tr.ledger.newAttempt()
	}
	r := &request{group: g, keys: a.keys, attempt: a, declined: tr.chance(0.3)}
	r.Write, r.Strict = true, g.strict || tr.chance(0.05)
	stamp := a.time
	if tr.chance(0.3) {
		stamp = wall - tr.rng.Int64N(2000)
	}
	b, head := tr.describe(r, stamp)
	if tr.Revisions {
		tr.revise(r, b, stamp)
	}
	if tr.Outranked && a.acknowledgedAt != never && stamp > a.latest && (g.outranked == nil || g.outranked == a) {
		g.outranked = a
		b.SetInteger(amountField, outrankedAmount|1<<a.bit)
	}
	return r, b, head
}

func (tr *traffic) describe(r *request, stamp int64) (*event.Builder, event.Head) {
	b, a := new(event.Builder), r.attempt
	r.member = a.member
	b.SetIdentifier(memberField, tr.hash("member", a.member))
	b.SetInteger(amountField, 1<<a.bit)
	if r.declined {
		b.SetLabel(outcomeField, "declined")
	}
	return b, event.Head{ID: fmt.Sprint(r.group.number, "-", a.bit), Time: stamp}
}

func (tr *traffic) read(c *caller, g *group, keys [keyFields]int, then func(*request)) {
	r := &request{group: g, keys: keys}
	r.Strict = tr.chance(0.2)
	b := new(event.Builder)
	if tr.Lasting {
		r.member = tr.rng.IntN(groupSize / 3)
		b.SetIdentifier(memberField, tr.hash("member", r.member))
	}
	tr.submit(c, r, b, event.Head{}, then)
}

// afterAcknowledgement reads the event's keys, and springs a waiting fault, at the moment when either is likeliest to find a flaw.
func (tr *traffic) afterAcknowledgement(r *request) {
	if fault := tr.ambush; fault != nil {
		tr.ambush = nil
		tr.After(0, fault)
	}
	if tr.chance(0.5) {
		tr.After(tr.upTo(pick(tr, 2*time.Millisecond, 2*time.Millisecond, time.Second)), func() { tr.readFromSome(r.group, r.keys) })
	}
}

// readFromSome leaves a minority of the nodes out of a read, since the ones that reply first seldom lack anything.
func (tr *traffic) readFromSome(g *group, keys [keyFields]int) {
	tr.reader.avoids = 0
	for i := 0; i < tr.Seats/2 && !tr.gentle; i++ {
		tr.reader.avoids |= 1 << pick(tr, tr.machines...).id
	}
	tr.read(tr.reader, g, keys, nil)
}

func (tr *traffic) setKeys(r *request, b *event.Builder) {
	for field, key := range r.keys {
		b.SetIdentifier(uint8(field), tr.hash(field, r.group.number, tr.firstKey+key))
	}
}

func (w *world) hash(parts ...any) event.Hash { return w.hasher.Identifier(fmt.Append(nil, parts...)) }

func (tr *traffic) submit(c *caller, r *request, b *event.Builder, head event.Head, then func(*request)) {
	tr.setKeys(r, b)
	r.gentle, r.misdated = tr.gentle, c.setClock() != tr.Wall()
	r.Map, r.began, r.Upgrade = c.layout, tr.Now(), func() { tr.encode(r, b, head) }
	tr.encode(r, b, head)
	r.Timeout = pick(tr, 3*time.Millisecond, 100*time.Millisecond, time.Second, time.Second, 6*time.Second)
	if tr.gentle || then != nil {
		r.Timeout = 6 * time.Second
	}
	r.Done = func() {
		delete(tr.open, r)
		tr.ledger.check(r)
		if then != nil {
			then(r)
		}
		if r.Write && r.attempt.acknowledgedAt == tr.Now() {
			tr.afterAcknowledgement(r)
		}
	}
	r.sent(head.Time)
	tr.open[r] = c
	c.submit(&r.Call)
}
