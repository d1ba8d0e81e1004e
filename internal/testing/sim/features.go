package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

const changeFeaturesWithin = 6 * time.Second

// rebuilt returns definitions with some features changed in ways that leave their values as they are, so that the
// ledger checks a backfilled feature like any other. A key field that is named twice makes a new key, on other shards.
func (w *world) rebuilt() *feature.Set {
	return w.edited(func(f *feature.Feature) {
		if w.chance(0.6) {
			f.By = slices.Repeat(f.By[:1], 1+w.rng.IntN(3))
		}
	})
}

// edited returns what a file would hold that has the latest features, each after an edit.
func (w *world) edited(edit func(*feature.Feature)) *feature.Set {
	latest := w.newestMap().LatestFeatures()
	var all []*feature.Feature
	for _, f := range latest.Features {
		all = append(all, &feature.Feature{
			Name: f.Name, Events: f.Events, By: f.By, Window: f.Window, Bucket: f.Bucket,
			Where: slices.Clone(f.Where), Kind: f.Kind, Of: f.Of,
		})
		edit(all[len(all)-1])
	}
	wanted, err := feature.New(latest.Fields, all, latest.IDMemory)
	if err != nil {
		panic(err)
	}
	return wanted
}

// applyFeatures has each control seat try once to announce definitions.
func (w *world) applyFeatures(wanted *feature.Set) {
	w.note("features are applied: %v", w.newestMap().LatestFeatures().Diff(wanted))
	w.changeMap(func(next *cluster.Map) {
		if changed, _ := control.ChangeFeatures(next, wanted); changed != nil { // it is refused while another is announced
			next.Upcoming = changed.Upcoming
		}
	})
}

// changeFeatures keeps changing them until a time, sometimes before the last backfill has ended.
func (w *world) changeFeatures(until time.Duration) {
	w.After(w.upTo(changeFeaturesWithin), func() {
		if w.Now() < until {
			w.applyFeatures(w.rebuilt())
			w.After(w.upTo(2*changeFeaturesWithin), func() { w.changeFeatures(until) })
		}
	})
}

// awaitRollout waits until no change of features is under way, and gives every caller the result.
func (w *world) awaitRollout() bool {
	if !w.await(func() bool { return w.newestMap().Upcoming == nil && !w.newestMap().Features.Backfilling }) {
		w.broke("a change of features didn't end: %s", w.newestMap().Encode())
		w.noteStatus()
		return false
	}
	for _, c := range w.callers {
		c.coordinator.SetMap(w.newestMap())
		c.mapChanged(w.newestMap())
	}
	if w.Features {
		w.reader.coordinator.SetMap(w.newestMap()) // it ignores maps, so its last reads would never be upgraded
	}
	return true
}

func (c *caller) mapChanged(m *cluster.Map) {
	if m.Version > c.layout.Version && !c.forgetful {
		c.layout = m
	}
}

// encode makes a request's event, and its families if it is a read, under its map's definitions.
func (w *world) encode(r *request, b *event.Builder, head event.Head) {
	head.Version, r.Families = r.Map.Features.Version, 0
	r.Event = b.Append(nil, w.hasher, head)
	for _, family := range r.Map.Features.Families {
		r.Families |= 1 << family.Slot
	}
}

// flaggedByChange reports whether a value is missing only because its feature is new, or has been replaced.
func (w *world) flaggedByChange(r *request, index int, v answer.Value) bool {
	f := r.Map.Features.Features[index]
	if v.Reason == answer.Backfilling {
		w.report.Backfilling++
		return f.AwaitsBackfill()
	}
	return v.Reason == answer.CatchingUp && v.Age == 0 &&
		w.newestMap().LatestFeatures().Features[index].Family.Since != f.Family.Since
}
