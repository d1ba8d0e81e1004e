package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/inspect"
)

// An event without any key counts on nothing, so no answer shows its loss. Exports and later features need it all the same.

// sendKeyless keeps such events coming, as calls and as imports, until a time.
func (tr *traffic) sendKeyless(until time.Duration) {
	if tr.Now() >= until {
		return
	}
	g, head := tr.ledger.openGroup(), event.Head{ID: fmt.Sprint("keyless-", tr.rng.Uint64()), Time: tr.Wall()}
	encode := func(version uint32) []byte {
		head.Version = version
		return new(event.Builder).Append(nil, tr.hasher, head)
	}
	noteIf := func(acknowledged bool) {
		if acknowledged {
			g.keyless = append(g.keyless, head)
		}
	}
	if m := pick(tr, tr.machines...); m.up() && tr.chance(0.2) {
		tr.importThen(m, [][]byte{encode(m.node.Map().Features.Version)}, func(err error) { noteIf(err == nil) })
	} else {
		c := tr.someCaller()
		c.setClock()
		call := &coordinator.Call{Map: c.layout, Event: encode(c.layout.Features.Version), Write: true, Timeout: time.Second}
		call.Upgrade = func() { call.Event = encode(call.Map.Features.Version) }
		call.Done = func() { noteIf(call.Outcome == answer.Stored) }
		c.submit(call)
	}
	tr.After(tr.upTo(600*time.Millisecond), func() { tr.sendKeyless(until) })
}

// checkKeyless wants a home for each one that was acknowledged within the longest window.
func (ex *examiner) checkKeyless() {
	missing := map[string]bool{}
	for _, g := range ex.ledger.groups {
		for _, head := range g.keyless {
			if head.Time > ex.Wall()-ex.layout.Features.Features[spend].Window {
				missing[head.ID] = true
			}
		}
	}
	for _, s := range ex.newestMap().Shards {
		err := withView(ex.machines[s.Seats[0]-1].node.Replica(s.ID), func(v inspect.View) error {
			return v.Rows(func(row *event.Row) error {
				if row.Flags&event.Home != 0 {
					delete(missing, string(row.Event.ID()))
				}
				return nil
			})
		})
		if err != nil {
			ex.broke("reading the log of shard %d: %v", s.ID, err)
		}
	}
	if len(missing) > 0 {
		ex.broke("acknowledged events without keys have no home: %q", slices.Sorted(maps.Keys(missing)))
	}
}

func withView(r *replica.Replica, read func(inspect.View) error) error {
	view, err := r.Inspector().Open(false)
	if err != nil {
		return err
	}
	return r.Inspector().Close(view, read(view))
}
