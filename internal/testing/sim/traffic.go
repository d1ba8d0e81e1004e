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
	largest // an extreme, so that a copy that is stamped again has its keys corrected after a recompute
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
	declined bool
	began    time.Duration
	gentle   bool // it began while at most one node was faulty
	misdated bool // its caller's clock is hours off, so it must have no effect
}

// sendTraffic keeps requests coming, in bursts, until a time.
func (w *world) sendTraffic(until time.Duration) {
	if w.Now() >= until {
		return
	}
	for range pick(w, 1, 1, 1, 2, 6) {
		switch {
		case w.chance(0.35):
			c, g := pick(w, w.callers...), w.ledger.someGroup(w)
			w.read(c, g, [keyFields]int{w.rng.IntN(keysPerField), w.rng.IntN(keysPerField)}, nil)
		case w.chance(0.02):
			w.importEvents(pick(w, w.machines...))
		default:
			w.write(pick(w, w.callers...))
		}
	}
	w.After(w.upTo(pick(w, 5*time.Millisecond, 150*time.Millisecond)), func() { w.sendTraffic(until) })
}

func (w *world) write(c *caller) {
	r, b, head := w.compose(c.setClock())
	w.submit(c, r, b, head, nil)
}

// importEvents hands a few events to a node, which logs them without their ever being pending.
func (w *world) importEvents(m *machine) {
	if !m.up() {
		return
	}
	var requests []*request
	var events [][]byte
	for range pick(w, 1, 4) {
		r, b, head := w.compose(w.Wall())
		w.setKeys(r, b)
		head.Version = m.node.Map().Features.Version
		r.sent(head.Time)
		requests, events = append(requests, r), append(events, b.Append(nil, w.hasher, head))
	}
	importer := m.node
	m.imports++
	m.host.After(0, func() {
		importer.StartImport(events, func(err error) {
			m.imports--
			w.note("an import through n%d ends: %v", m.id, err)
			for i := 0; i < len(requests) && err == nil; i++ {
				requests[i].acknowledged(w.Now())
				w.afterAcknowledgement(requests[i])
			}
		})
	})
}

// compose makes a new event, or another copy of an earlier one: the same, stamped again, or with its outcome.
func (w *world) compose(wall int64) (*request, *event.Builder, event.Head) {
	g := w.ledger.someGroup(w)
	var a *attempt
	if len(g.attempts) > 0 && !g.closed && w.chance(0.25) {
		a = pick(w, g.attempts...)
	} else {
		g, a = w.ledger.newAttempt(w)
	}
	r := &request{group: g, keys: a.keys, attempt: a, declined: w.chance(0.3)}
	r.Write, r.Strict = true, g.strict || w.chance(0.05)
	stamp := a.time
	if w.chance(0.3) {
		stamp = wall - w.rng.Int64N(2000)
	}
	b, head := w.describe(r, stamp)
	return r, b, head
}

func (w *world) describe(r *request, stamp int64) (*event.Builder, event.Head) {
	b, a := new(event.Builder), r.attempt
	b.SetIdentifier(memberField, w.hash("member", a.member))
	b.SetInteger(amountField, 1<<a.bit)
	if r.declined {
		b.SetLabel(outcomeField, "declined")
	}
	return b, event.Head{ID: fmt.Sprint(r.group.number, "-", a.bit), Time: stamp}
}

func (w *world) read(c *caller, g *group, keys [keyFields]int, then func(*request)) {
	r := &request{group: g, keys: keys}
	r.Strict = w.chance(0.2)
	w.submit(c, r, new(event.Builder), event.Head{}, then)
}

// afterAcknowledgement reads the event's keys, and springs a waiting fault, at the moment when either is likeliest to find a flaw.
func (w *world) afterAcknowledgement(r *request) {
	if fault := w.ambush; fault != nil {
		w.ambush = nil
		w.After(0, fault)
	}
	if w.chance(0.5) {
		w.After(w.upTo(pick(w, 2*time.Millisecond, 2*time.Millisecond, time.Second)), func() { w.readFromSome(r.group, r.keys) })
	}
}

// readFromSome leaves a minority of the nodes out of a read, since the ones that reply first seldom lack anything.
func (w *world) readFromSome(g *group, keys [keyFields]int) {
	w.reader.avoids = 0
	for i := 0; i < w.Seats/2 && !w.gentle; i++ {
		w.reader.avoids |= 1 << pick(w, w.machines...).id
	}
	w.read(w.reader, g, keys, nil)
}

func (w *world) setKeys(r *request, b *event.Builder) {
	for field, key := range r.keys {
		b.SetIdentifier(uint8(field), w.hash(field, r.group.number, key))
	}
}

func (w *world) hash(parts ...any) event.Hash { return w.hasher.Identifier(fmt.Append(nil, parts...)) }

func (w *world) submit(c *caller, r *request, b *event.Builder, head event.Head, then func(*request)) {
	w.setKeys(r, b)
	r.gentle, r.misdated = w.gentle, c.setClock() != w.Wall()
	r.Map, r.began, r.Upgrade = c.layout, w.Now(), func() { w.encode(r, b, head) }
	w.encode(r, b, head)
	r.Timeout = pick(w, 3*time.Millisecond, 100*time.Millisecond, time.Second, time.Second, 6*time.Second)
	if w.gentle || then != nil {
		r.Timeout = 6 * time.Second
	}
	r.Done = func() {
		delete(w.open, r)
		w.check(r)
		if then != nil {
			then(r)
		}
		if r.Write && r.attempt.acknowledgedAt == w.Now() {
			w.afterAcknowledgement(r)
		}
	}
	r.sent(head.Time)
	w.open[r] = c
	c.coordinator.Submit(&r.Call)
}
