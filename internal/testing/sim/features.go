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
func (op *operator) rebuilt() *feature.Set {
	return op.edited(func(f *feature.Feature) {
		if op.chance(0.6) {
			f.By = slices.Repeat(f.By[:1], 1+op.rng.IntN(3))
		}
	})
}

// edited returns what a file would hold that has the latest features, each after an edit.
func (op *operator) edited(edit func(*feature.Feature)) *feature.Set {
	latest := op.newestMap().LatestFeatures()
	all := unlinked(latest.Features)
	for _, f := range all {
		edit(f)
	}
	wanted, err := feature.New(latest.Fields, all, feature.DefaultIDMemory)
	if err != nil {
		panic(err)
	}
	wanted.IDRule, wanted.Lean = latest.IDRule, latest.Lean
	return wanted
}

// unlinked returns copies of some features, as a file would give them.
func unlinked(features []*feature.Feature) (copies []*feature.Feature) {
	for _, f := range features {
		copies = append(copies, &feature.Feature{
			Name: f.Name, Events: f.Events, By: f.By, PlaceBy: f.PlaceBy, Window: f.Window, Bucket: f.Bucket, Calendar: f.Calendar,
			Where: slices.Clone(f.Where), Kind: f.Kind, Of: f.Of, ExcludeCurrent: f.ExcludeCurrent, ResetOn: f.ResetOn, Latest: f.Latest,
			Depth: f.Depth, Lifetime: feature.Lifetime{IsLifetime: f.IsLifetime},
		})
	}
	return copies
}

// applyFeatures has each control seat try once to announce definitions.
func (op *operator) applyFeatures(wanted *feature.Set) {
	op.note("features are applied: %v", feature.Compare(op.newestMap().LatestFeatures(), wanted).Diff())
	op.changeMap(func(next *cluster.Map) {
		if changed, _ := control.ChangeFeatures(next, wanted); changed != nil { // it is refused while another is announced
			next.Upcoming = changed.Upcoming
		}
	})
}

// changeFeatures keeps changing them until a time, sometimes before the last backfill has ended.
func (op *operator) changeFeatures(until time.Duration) {
	op.After(op.upTo(changeFeaturesWithin), func() {
		if op.Now() < until {
			op.applyFeatures(op.rebuilt())
			op.After(op.upTo(2*changeFeaturesWithin), func() { op.changeFeatures(until) })
		}
	})
}

// awaitRollout waits until no change of features is under way, and gives every caller the result.
func (op *operator) awaitRollout() bool {
	op.acceptLoss()
	promoted := func() bool { return op.newestMap().Coverage.Standby == nil }
	if !op.await(op.resharded) || !op.await(func() bool { return promoted() && op.resharded() }) {
		op.broke("a change of features didn't end: %s", op.newestMap().Encode())
		op.noteStatus()
		return false
	}
	for _, c := range op.callers {
		c.coordinator.SetMap(op.newestMap())
		c.mapChanged(op.newestMap())
	}
	if op.Features || op.Regroups || op.Reshards || op.Demotions {
		op.reader.coordinator.SetMap(op.newestMap()) // it ignores maps, so its last reads would never be upgraded
	}
	return !op.Reshards || op.awaitHealth("after the resharding")
}

func (c *caller) mapChanged(m *cluster.Map) {
	if m.Version > c.layout.Version && !c.forgetful {
		c.layout = m
	}
}

// encode makes a request's event, and its groups if it is a read, under its map's definitions.
func (tr *traffic) encode(r *request, b *event.Builder, head event.Head) {
	head.Version, r.Groups = r.Map.Features.Version, 0
	r.Event = b.Append(nil, tr.hasher, head)
	for _, group := range r.Map.Features.Groups {
		r.Groups |= 1 << group.Slot
	}
	r.choose()
}

// flaggedByChange reports whether a value is missing only because its feature is new, or has been replaced.
func (l *ledger) flaggedByChange(r *request, index int, v answer.Value) bool {
	f := r.Map.Features.Features[index]
	if v.Reason == answer.Backfilling {
		l.report.Backfilling++
		return f.AwaitsBackfill()
	}
	latest := l.newestMap().LatestFeatures().Features[index]
	onlyMoved := !l.Features && (l.Regroups || latest.Rule() == f.Rule()) // with several changes it may have been changed and changed back
	return v.Reason == answer.CatchingUp && v.Age == 0 && latest.Group.Since != f.Group.Since && !onlyMoved
}
