package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

const (
	activeKeys    = 8    // values of a field that are in common use at a time
	eventsPerKey  = 50   // after this many events, one of them retires and a new one comes
	eventsPerHot  = 4000 // after this many, another value becomes the hot one
	burstSize     = 12
	recallRecent  = 64 // most copies are of one of the latest events, so that they race with it
	timeDimension = ""
)

// The ranges of a field's values.
const (
	commonValues byte = iota
	hotValues
	freshValues
)

// An original is the first copy of an event. Its later copies differ in their time and in at most one field, so that
// the documented tie-break always names one winner.
type original struct {
	record.Event
	differsIn string // a field, or timeDimension
	revised   bool   // its copies are instead revisions, each with a number of its own
}

// A generator makes up requests for any feature file. Its keys collide often, but retire, which leaves
// cold keys to return to and keeps the checker's work for each request bounded.
type generator struct {
	random *rand.Rand
	rules  *rules.Set
	run    uint32 // is in every id and identifier, so that runs can share a cluster
	types  []string
	fields []string // without the revision field
	labels map[string][]string

	sent   []original
	fresh  int
	bursts int
}

func newGenerator(set *rules.Set, seed uint64) *generator {
	g := &generator{
		random: rand.New(rand.NewPCG(seed, 1)),
		rules:  set,
		run:    rand.Uint32(),
		fields: slices.DeleteFunc(slices.Sorted(maps.Keys(set.Fields)), func(field string) bool { return field == set.RevisionField }),
		labels: map[string][]string{},
	}
	for _, f := range set.Features {
		g.types = append(g.types, f.Events...)
		for field, values := range f.Where {
			g.labels[field] = append(g.labels[field], values...)
		}
	}
	return g
}

func (g *generator) prefix() string { return fmt.Sprintf("ft%08x-", g.run) }

func (g *generator) percent(chance int) bool { return g.random.IntN(100) < chance }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// next returns requests to send at the same moment.
func (g *generator) next(now time.Time) []*record.Op {
	op := &record.Op{Hurried: g.percent(10)}
	switch draw := g.random.IntN(200); {
	case draw == 0:
		return g.burst(now)
	case draw < 50:
		op.Fields = g.someFields()
	case draw < 90 && len(g.sent) > 0:
		op.Event = g.copyOfEarlier(now)
	default:
		op.Event = g.event(now)
	}
	op.Strict = op.IsWrite() && g.percent(10)
	return []*record.Op{op}
}

func (g *generator) event(now time.Time) record.Event {
	e := record.Event{ID: g.newID(), Type: pick(g.random, g.types), Time: g.eventTime(now), Fields: g.someFields()}
	first := original{Event: e, differsIn: timeDimension}
	if g.percent(60) {
		first.differsIn = pick(g.random, g.fields)
	}
	first.revised = g.rules.RevisionField != "" && e.Time != 0 && g.percent(30)
	g.sent = append(g.sent, first)
	return e
}

func (g *generator) copyOfEarlier(now time.Time) record.Event {
	candidates := g.sent
	if g.percent(70) {
		candidates = g.sent[max(0, len(g.sent)-1-g.random.IntN(recallRecent)):]
	}
	first := pick(g.random, candidates)
	e := first.Event
	switch {
	case first.revised && g.percent(80):
		e.Fields = g.revised(e.Fields)
	case first.revised, g.percent(50): // a plain retry
	case first.differsIn == timeDimension:
		e.Time = g.eventTime(now)
	default:
		e.Fields = maps.Clone(e.Fields)
		e.Fields[first.differsIn] = g.value(first.differsIn)
		if g.percent(50) {
			e.Time = g.eventTime(now)
		}
	}
	return e
}

// revised returns the fields of a revision. Numbers come in no order. It has new amounts and labels, and may lack or change one more field.
func (g *generator) revised(first map[string]string) map[string]string {
	fields := maps.Clone(first)
	for _, field := range g.fields {
		if !g.rules.IsIdentifier(field) {
			fields[field] = g.value(field)
		}
	}
	switch field := pick(g.random, g.fields); g.random.IntN(4) {
	case 0:
		delete(fields, field)
	case 1:
		fields[field] = g.value(field)
	}
	g.fresh++
	fields[g.rules.RevisionField] = strconv.Itoa(g.random.IntN(8)<<32 + g.fresh)
	return fields
}

// burst returns attempts that differ only in their ids, on keys that nothing else uses.
func (g *generator) burst(now time.Time) []*record.Op {
	g.bursts++
	fields := map[string]string{}
	for _, field := range g.fields {
		fields[field] = g.value(field)
		if g.rules.IsIdentifier(field) {
			fields[field] = g.freshIdentifier(field)
		}
	}
	model := record.Op{Burst: g.bursts, Strict: g.percent(50)}
	model.Event = record.Event{Type: pick(g.random, g.types), Time: now.UnixMilli(), Fields: fields}
	ops := make([]*record.Op, burstSize)
	for i := range ops {
		ops[i] = new(model)
		ops[i].ID = g.newID()
	}
	return ops
}

func (g *generator) newID() string {
	g.fresh++
	return g.prefix() + strconv.Itoa(g.fresh)
}

// eventTime is mostly now or left to the cluster, sometimes late enough to meet a window's edge, and rarely ahead.
func (g *generator) eventTime(now time.Time) int64 {
	upTo := func(d time.Duration) int64 { return g.random.Int64N(d.Milliseconds()) }
	switch draw := g.random.IntN(100); {
	case draw < 25:
		return 0
	case draw < 75:
		return now.UnixMilli()
	case draw < 87:
		return now.UnixMilli() - upTo(70*time.Second)
	case draw < 96:
		return now.UnixMilli() - upTo(70*time.Minute)
	case draw < 98:
		return now.UnixMilli() - upTo(12*time.Hour)
	}
	return now.UnixMilli() + upTo(20*time.Second)
}

// someFields leaves out at most one field.
func (g *generator) someFields() map[string]string {
	fields := make(map[string]string, len(g.fields))
	for _, field := range g.fields {
		fields[field] = g.value(field)
	}
	if len(fields) > 1 && g.percent(20) {
		delete(fields, pick(g.random, g.fields))
	}
	return fields
}

func (g *generator) value(field string) string {
	switch g.rules.Fields[field] {
	case rules.Integer:
		return strconv.Itoa(g.random.IntN(10_000) - 1000)
	case rules.Label:
		if filtered := g.labels[field]; len(filtered) > 0 && g.percent(40) {
			return pick(g.random, filtered)
		}
		return "other"
	}
	retired := len(g.sent) / eventsPerKey
	switch draw := g.random.IntN(100); {
	case draw < 70:
		return g.identifier(field, commonValues, retired+g.random.IntN(activeKeys))
	case draw < 80:
		return g.identifier(field, commonValues, g.random.IntN(retired+1))
	case draw < 92:
		return g.identifier(field, hotValues, len(g.sent)/eventsPerHot)
	}
	return g.freshIdentifier(field)
}

func (g *generator) freshIdentifier(field string) string {
	g.fresh++
	return g.identifier(field, freshValues, g.fresh)
}

// identifier spells a value in its canonical form.
func (g *generator) identifier(field string, valueRange byte, number int) string {
	switch g.rules.Fields[field] {
	case "ip":
		return netip.MustParseAddr(fmt.Sprintf("fd00:%x:%x:%x::%x:%x",
			g.run>>16, g.run&0xffff, valueRange, number>>16, number&0xffff)).String()
	case "email":
		return fmt.Sprintf("%s%d-%d@example.com", g.prefix(), valueRange, number)
	}
	return fmt.Sprintf("%s%s-%d-%d", g.prefix(), field, valueRange, number)
}
