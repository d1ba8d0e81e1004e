package admin

import (
	"context"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/membership"
)

// A tombstone misses the old copies that are dated after it: events that were dated ahead, and replays that got a new time before
// their replicas knew of it. So an erasure ends only with a tombstone that no such copy is dated after. Where the copies can be
// searched, it goes by the newest. Where they can't, it goes by the latest time that any could have.

const (
	// strayAhead is how long after a tombstone has come into effect a replay that a silent replica has taken can be dated.
	strayAhead = membership.StoresAloneFor + limits.ClockTolerance + limits.MaxAhead
	// drainWithin is how long replicas are waited for, before they are taken for silent.
	drainWithin   = time.Second
	travelsWithin = time.Minute
)

// coverMissed follows the first tombstones.
func (e *eraser) coverMissed(ctx context.Context) error {
	unseen, err := e.awaitOtherClusters(ctx)
	if err != nil {
		return err
	}
	e.inStep = unseen <= e.stored.At.UnixMilli()
	for first := true; ; first = false {
		inEffectBy, drained, err := e.awaitEffect(ctx)
		if err == nil && e.inStep && e.m.Coverage.PassesOnErasures() {
			inEffectBy, e.inStep, err = e.awaitActiveCluster(ctx)
		}
		if err != nil {
			return err
		}
		strays := e.clock.At(inEffectBy).Add(strayAhead)
		if !first && !e.stored.At.Before(strays) {
			return nil
		}
		if !drained {
			unseen = max(unseen, strays.UnixMilli())
		}
		newest, err := e.newestMissed(ctx)
		if newest = max(newest, unseen); err != nil || newest <= e.stored.At.UnixMilli() {
			return err
		}
		e.lead = inEffectBy.Sub(e.began)
		if !first || !drained { // or the next would end no better
			e.lead += strayAhead
		}
		if err := e.store(ctx, newest); err != nil {
			return err
		}
	}
}

// poll repeats a step, under the node's latest map and the cluster's time, until it reports true.
func (e *eraser) poll(ctx context.Context, step func() (done bool)) error {
	for ; ctx.Err() == nil; time.Sleep(ErasurePoll) {
		if own := e.Node.Map(); own.Follows(e.m) {
			e.m = own
		}
		if e.m.Resumed != e.stored.Resumed {
			return ErrErasuresResumed
		}
		if clock, err := e.prover.Clock(ctx); err == nil {
			e.clock = clock
		}
		if step() {
			return nil
		}
	}
	return ctx.Err()
}

// awaitOtherClusters waits until the events that other clusters acknowledged before the request have been restored.
// Failing that, it returns the latest time that they can have, once that has come.
func (e *eraser) awaitOtherClusters(ctx context.Context) (unseen int64, err error) {
	requested, waitsFrom := e.clock.At(e.began).UnixMilli(), time.Now()
	err = e.poll(ctx, func() bool {
		unseen = e.m.LatestLacking(requested)
		return unseen <= e.clock.Millis()
	})
	e.began = e.began.Add(time.Since(waitsFrom)) // the next tombstones won't take that long
	return unseen, err
}

// awaitActiveCluster waits until that has a standby's tombstones too, and the standby has the replays that it took until then.
// It returns when they were in effect in both, or gives up after a minute, as when a backup or a restore doesn't run.
func (e *eraser) awaitActiveCluster(ctx context.Context) (inEffectBy time.Time, arrived bool, err error) {
	giveUpAt := time.Now().Add(travelsWithin)
	err = e.poll(ctx, func() bool {
		if inEffectBy.IsZero() && !e.m.Coverage.OwesErasure(e.stored.Number) {
			inEffectBy = time.Now()
		}
		arrived = !inEffectBy.IsZero() && e.m.LatestLacking(e.clock.At(inEffectBy).Add(strayAhead).UnixMilli()) <= e.stored.At.UnixMilli()
		return arrived || time.Now().After(giveUpAt)
	})
	if err == nil && !arrived {
		e.began = time.Now() // the next tombstones won't take that long
		return e.began, false, nil
	}
	return inEffectBy, arrived, err
}

// awaitEffect waits until the tombstones are in effect. drained says that no replica still holds a write from before them.
func (e *eraser) awaitEffect(ctx context.Context) (inEffectBy time.Time, drained bool, err error) {
	var askedAt time.Time
	err = e.poll(ctx, func() bool {
		now := time.Now()
		progress, drainedFor := e.sharedProgress(ctx, e.m)
		if inEffectBy.IsZero() && progress.InEffect >= e.stored.Number {
			askedAt, inEffectBy = now, time.Now()
		}
		drained = drainedFor >= e.stored.Number
		return !inEffectBy.IsZero() && (drained || time.Since(askedAt) >= drainWithin)
	})
	return inEffectBy, drained, err
}

// newestMissed returns the time of the newest logged event that the tombstones have missed, or zero.
func (e *eraser) newestMissed(ctx context.Context) (newest int64, err error) {
	warned := false
	search := func(ctx context.Context, m *cluster.Map, q inspect.Query) (*inspect.Found, error) {
		return e.newFanout(m).sight(ctx, q)
	}
	err = e.poll(ctx, func() bool {
		found, err := e.searches.sight(ctx, e.m, inspect.Query{Marks: e.marks, Since: e.stored.At.UnixMilli() + 1}, search)
		if err != nil {
			if !warned {
				e.Log.Warn("an erasure can't yet search for events that it missed", "number", e.stored.Number, "error", err)
			}
			warned = true
			return false
		}
		for _, sighting := range found.Sightings {
			newest = max(newest, sighting.Newest)
		}
		return true
	})
	return newest, err
}
