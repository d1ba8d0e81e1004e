package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
)

// A flaw is a way in which a cluster could count wrongly.
type flaw string

const (
	losesEvents     flaw = "loses events"
	recountsRetries flaw = "recounts retries"
	repeatsMembers  flaw = "counts a member twice"
	ignoresWindows  flaw = "keeps old events in the window"
	omitsLateEvents flaw = "leaves a late event out of its own reply"

	ignoresOutcomes  flaw = "counts no outcome"
	recountsOutcomes flaw = "counts an outcome twice"

	ignoresTips       flaw = "keeps an event's first amount"
	ignoresReversals  flaw = "withdraws no event"
	revisesEverything flaw = "revises a feature that takes the first copy"
)

// model is a naive cluster, which recounts the events on a key for every answer. It answers late and out of order,
// leaves some outcomes unknown, and lets any copy of an event win.
type model struct {
	definitions *feature.Set
	flaw        flaw
	slots       chan struct{} // if set, a sender waits while so many are unanswered

	mu       sync.Mutex
	ids      map[string]bool
	counters map[string]map[string]modelEvent // by feature and key, then by id
}

type modelEvent struct {
	time, amount int64
	member       string
	revised      bool
	withdrawn    bool
}

func newModel(definitions *feature.Set) *model {
	return &model{definitions: definitions, ids: map[string]bool{}, counters: map[string]map[string]modelEvent{}}
}

func (m *model) Close() {}

func (m *model) Bind(x *driver.Exchange) func() {
	later := func(do func()) { time.AfterFunc(rand.N(3*time.Millisecond), do) }
	return func() {
		done := x.Done
		if slots := m.slots; slots != nil {
			slots <- struct{}{}
			done = func() {
				x.Done()
				<-slots
			}
		}
		later(func() {
			x.Reply = m.answer(&x.Request)
			later(done)
		})
	}
}

func (m *model) answer(q *traffic.Request) traffic.Reply {
	m.mu.Lock()
	defer m.mu.Unlock()
	reply := traffic.Reply{AsOf: time.Now().UnixMilli(), Values: make([]answer.Value, len(m.definitions.Features))}
	if q.Class != traffic.Read {
		id := string(q.AppendID(nil))
		reply.Outcome, reply.Duplicate, m.ids[id] = answer.Stored, m.ids[id], true
		if rand.N(50) == 0 {
			reply.Outcome = answer.Unknown
		}
	}
	for i, f := range m.definitions.Features {
		key := f.Name
		for _, name := range f.By {
			key += "/" + text(q, name)
		}
		if slices.ContainsFunc(f.By, func(name string) bool { return text(q, name) == "" }) ||
			q.Class != traffic.Read && !slices.Contains(slices.Concat(f.Events, f.ReplyTo), q.Type.String()) {
			continue
		}
		id := ""
		if m.counts(f, q) {
			id = m.store(key, f, q)
		} else if q.Revised && m.follows(f) && m.flaw != ignoresReversals && slices.Contains(f.Events, q.Type.String()) {
			m.put(key, string(q.AppendID(nil)), modelEvent{revised: true, withdrawn: true})
		}
		reply.Values[i] = answer.Value{Status: answer.OK, Value: m.count(key, f, id, reply.AsOf)}
		if m.flaw == losesEvents && rand.N(10) == 0 {
			delete(m.counters[key], id)
		}
	}
	return reply
}

func (m *model) counts(f *feature.Feature, q *traffic.Request) bool {
	for _, filter := range f.Where {
		if !slices.Contains(filter.Values, text(q, filter.Field)) || m.flaw == ignoresOutcomes {
			return false
		}
	}
	return q.Class != traffic.Read && slices.Contains(f.Events, q.Type.String())
}

// follows reports whether a feature takes an event's revision.
func (m *model) follows(f *feature.Feature) bool { return f.Latest || m.flaw == revisesEverything }

func (m *model) put(key, id string, e modelEvent) {
	if m.counters[key] == nil {
		m.counters[key] = map[string]modelEvent{}
	}
	m.counters[key][id] = e
}

func (m *model) store(key string, f *feature.Feature, q *traffic.Request) (id string) {
	id = string(q.AppendID(nil))
	former, known := m.counters[key][id]
	if m.flaw == recountsOutcomes && len(f.Where) > 0 {
		m.put(key, id+" twice", modelEvent{time: q.Time})
	}
	if known && m.flaw == recountsRetries {
		id += " again"
	}
	wins := rand.N(2) == 0
	if q.Revised != former.revised {
		wins = q.Revised == (m.follows(f) && m.flaw != ignoresTips)
	}
	if !known || wins {
		m.put(key, id, modelEvent{time: q.Time, amount: int64(q.Values[traffic.Amount]), member: text(q, f.Of), revised: q.Revised})
	}
	return id
}

func (m *model) count(key string, f *feature.Feature, scored string, asOf int64) (value int64) {
	members := map[string]bool{}
	for id, e := range m.counters[key] {
		counted := e.time >= f.WindowStart(asOf) || m.flaw == ignoresWindows || id == scored && m.flaw != omitsLateEvents
		switch {
		case !counted || e.withdrawn:
		case f.Kind == feature.Sum:
			value += e.amount
		case f.Kind == feature.Count || m.flaw == repeatsMembers || !members[e.member]:
			members[e.member] = true
			value++
		}
	}
	return value
}

func text(q *traffic.Request, name string) string {
	if f, known := traffic.FieldNamed(name); known && q.Present.Has(f) {
		return string(q.AppendValue(nil, f))
	}
	return ""
}
