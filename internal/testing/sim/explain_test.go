package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

// everyKind has each kind on a short and a long window of the device, whose rows lack the ids. The card's shard has them.
func everyKind() *feature.Set {
	all := []*feature.Feature{{Name: "home", By: []string{"card"}, Window: feature.Minute}}
	for kind, of := range []string{feature.Sum: "amount", feature.Distinct: "member", feature.Max: "amount", feature.LastSeen: ""} {
		for _, window := range []int64{2 * feature.Minute, 11 * feature.Minute} {
			all = append(all, &feature.Feature{
				Name: fmt.Sprint(kind, "-", window), By: []string{"device"}, Window: window, Kind: feature.Kind(kind), Of: of,
			})
		}
	}
	all[1].Where = []feature.Filter{{Field: "outcome", Values: []string{"declined"}}}
	for _, f := range all {
		f.Events, f.Bucket = []string{"auth"}, feature.DefaultBucket(f.Window)
	}
	defs, err := feature.New(usualFeatures().Fields, all, 3*feature.Minute)
	if err != nil {
		panic(err)
	}
	return defs
}

// someReplica returns one of a shard's replicas.
func (w *world) someReplica(id cluster.ShardID) *replica.Replica {
	return w.machines[pick(w, w.newestMap().Shards[id].Seats...)-1].node.Replica(id)
}

// explainAll takes the steps of a node's Explain, which blocks.
func (op *operator) explainAll(f *feature.Feature, key event.Event) *explain.Report {
	replica := op.someReplica(op.layout.ShardOf(f.Group.Route(&key)))
	figure, report := op.explainOn(replica, f, key)
	if figure.Unsure {
		recomputed := false
		replica.Recompute(func(err error) { recomputed = err == nil })
		op.mustAwait("a recompute", func() bool { return recomputed })
		_, report = op.explainOn(replica, f, key)
	}
	return report
}

// explainOn puts an explanation together from small pages.
func (op *operator) explainOn(replica *replica.Replica, f *feature.Feature, key event.Event) (figure *inspect.Figure, whole *explain.Report) {
	replica.Inspector().ReadFigure(f.Name, key, recoverWithin, func(read *inspect.Figure, _ error) { figure = read })
	if !op.await(func() bool { return figure != nil }) {
		panic("the replica gave no figure")
	}
	for page := (explain.Page{Limit: 7}); whole == nil || page.Cursor != ""; {
		op.inspect(replica, func(v inspect.View) error {
			report, err := v.Explain(context.Background(), figure, page)
			page.Cursor = report.Next
			if whole != nil {
				report.Events = append(whole.Events, report.Events...)
			}
			whole = report
			return err
		})
	}
	whole.FindIDs(func(search explain.Search) map[string]string {
		all := map[string]string{}
		for id := range op.layout.Shards {
			op.inspect(op.someReplica(cluster.ShardID(id)), func(v inspect.View) error {
				texts, err := v.FindIDs(context.Background(), search)
				maps.Copy(all, texts)
				return err
			})
		}
		return all
	})
	return figure, whole
}

func (w *world) inspect(replica *replica.Replica, read func(inspect.View) error) {
	if err := withView(replica, read); err != nil {
		panic(err)
	}
}

// sendClashingCopies uses few ids and times far apart, so that copies differ, chain, and straddle the windows' edges.
func (tr *traffic) sendClashingCopies(b *event.Builder) {
	for range 25 {
		b.Reset()
		b.SetIdentifier(0, tr.hash("card", tr.rng.IntN(5)))
		b.SetIdentifier(1, tr.hash("device"))
		b.SetIdentifier(memberField, tr.hash("member", tr.rng.IntN(8)))
		b.SetInteger(amountField, tr.rng.Int64N(100)-20)
		b.SetLabel(outcomeField, pick(tr, "declined", "approved"))
		tr.exchange(b, event.Head{ID: fmt.Sprint(tr.rng.IntN(30)), Time: tr.Wall() - tr.upTo(14*time.Minute).Milliseconds()})
		tr.Run(tr.upTo(100 * time.Millisecond))
	}
	tr.Run(time.Second)
}

func (op *operator) checkExplanation(f *feature.Feature, r *explain.Report) {
	var byBuckets, byPaths, byEvents []int64
	for _, b := range r.Buckets {
		byBuckets = append(byBuckets, *b.Value)
		for _, value := range b.Paths {
			byPaths = append(byPaths, *value)
		}
	}
	for _, e := range r.Events {
		byEvents = append(byEvents, e.Value)
		if e.ID == nil || op.hasher.ID([]byte(*e.ID)).String() != e.IDHash || e.Time.Before(r.WindowStart) {
			op.broke("%s lists %+v", f.Name, e)
		}
	}
	for _, parts := range [][]int64{byBuckets, byPaths, byEvents} {
		if !r.Matches || len(r.Events) != r.TotalEvents || len(parts) > 0 && combine(f.Kind, parts) != *r.Value {
			op.broke("%s is served as %d, but its %d events come to %v", f.Name, *r.Value, r.TotalEvents, parts)
		}
	}
}

func combine(kind feature.Kind, parts []int64) (sum int64) {
	switch kind {
	case feature.Max, feature.FirstSeen:
		return slices.Max(parts)
	case feature.LastSeen:
		return slices.Min(parts)
	default:
		for _, part := range parts {
			sum += part
		}
		return sum
	}
}

func TestExplanationsAddUpForEveryKind(t *testing.T) {
	t.Parallel()
	var paths sync.Map
	t.Cleanup(func() {
		for _, path := range []explain.Path{explain.Batch, explain.Stream, explain.Inline} {
			if _, seen := paths.Load(path); !seen && *seeds >= 100 {
				t.Errorf("no event was on the %s path", path)
			}
		}
	})
	eachSeed(t, 5, everyKind, func(w *world) {
		var b event.Builder
		var key event.Event
		for range 3 {
			w.traffic.sendClashingCopies(&b)
			_ = key.Decode(b.Append(nil, w.hasher, event.Head{Version: 1}))
			for _, f := range w.layout.Features.Features[1:] {
				report := w.operator.explainAll(f, key)
				w.operator.checkExplanation(f, report)
				for _, e := range report.Events {
					paths.Store(e.Path, true)
				}
			}
		}
	})
}

// The resend changes no value, since its member is in the window anyway.
func TestAnExplanationLeavesOutAResendOfAnEventFromBeforeTheWindow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		copies int64
		dated  time.Duration // so long before it is logged
	}{"logged late": {1, 20 * time.Minute}, "logged in its time": {1, 0}, "sent over and over": {9, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHistoryOf(t, usualFeatures())
			b := h.card()
			b.SetIdentifier(memberField, h.hash("member"))
			send := func(id string, age int64) {
				h.traffic.exchange(b, event.Head{ID: id, Time: h.callers[0].host.Wall() - age})
			}
			for n := range c.copies {
				send("old", c.dated.Milliseconds()+n)
			}
			h.Run(time.Second)
			h.Run(20*time.Minute - c.dated)
			send("new", feature.Minute)
			send("old", 0)
			h.Run(time.Second)
			var key event.Event
			_ = key.Decode(b.Append(nil, h.hasher, event.Head{Version: 1}))
			r := h.operator.explainAll(h.layout.Features.Features[members], key)
			if !r.Matches || len(r.Events) != 1 || r.Events[0].IDHash != h.hasher.ID([]byte("new")).String() {
				t.Errorf("got %+v", r)
			}
		})
	}
}
