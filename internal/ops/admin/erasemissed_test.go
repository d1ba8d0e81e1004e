package admin

import (
	"context"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func cardOf(n *fakeNode) EraseRequest {
	return EraseRequest{Fields: Fields{n.m.Features.Fields[0].Name: "c"}}
}

func TestAnErasureCoversAReplayThatNoSearchCanFind(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for name, spoil := range map[string]func(*fakeNode){
		"on a silent node":            func(n *fakeNode) { n.server.Close() },
		"on a node that is just back": func(n *fakeNode) { n.holdsOldWrite = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, fakes := startFakes(t)
			spoil(fakes[2])
			// It takes writes for 750 ms more. Its clock may be a second ahead, and its caller's another.
			replayedAt := time.Now().Add(2750 * time.Millisecond)
			if erasure := must.Get(client.Erase(t.Context(), cardOf(fakes[0]))); erasure.At.Before(replayedAt) {
				t.Errorf("the erasure ends %v before the replay", replayedAt.Sub(erasure.At))
			}
		})
	}
}

func TestErasuresThatAreUnderWayTogetherShareTheirPolls(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	fakes[1].lagsFor, fakes[2].lagsFor = 5, 5
	began := time.Now()
	var erasing errgroup.Group
	for i := range 50 {
		erasing.Go(func() error {
			_, err := client.Erase(t.Context(), EraseRequest{Fields: Fields{"card": strconv.Itoa(i)}})
			return err
		})
		for fakes[0].Map().Erased.Count <= i { // a fake takes one change at a time
			time.Sleep(time.Millisecond)
		}
	}
	must.Succeed(t, erasing.Wait())
	if polls := int(time.Since(began)/ErasurePoll) + 1; fakes[1].statuses > polls {
		t.Errorf("a node was asked %d times, in the time of %d polls", fakes[1].statuses, polls)
	}
}

func TestAnErasureOnAStandbyCoversWhatItHadYetToRestore(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	n, datedAt := fakes[0], time.Now().Add(3*time.Second).UnixMilli()
	n.m.Coverage.Standby = &region.Standby{AsOf: time.Now().Add(-time.Minute).UnixMilli()}
	restore := func() {
		for _, each := range fakes {
			each.rows = rowsOfCardAt(datedAt)
		}
		next := n.Map().Next()
		next.Coverage.Standby = &region.Standby{AsOf: datedAt, Final: true}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.changed = next
	}
	go func() {
		for n.Map().Erased.Count == 0 && t.Context().Err() == nil {
			time.Sleep(ErasurePoll)
		}
		time.AfterFunc(3*ErasurePoll, restore)
	}()
	if erasure := must.Get(client.Erase(t.Context(), cardOf(n))); erasure.At.UnixMilli() < datedAt {
		t.Errorf("the erasure ends %d ms before the event", datedAt-erasure.At.UnixMilli())
	}
}

func TestAnErasureFollowsAStepOfTheClocks(t *testing.T) {
	t.Parallel()
	const step = time.Hour
	client, fakes := startFakes(t)
	datedAt := time.Now().Add(step)
	for _, n := range fakes {
		n.rows = rowsOfCardAt(datedAt.UnixMilli())
	}
	go func() {
		for fakes[0].Map().Erased.Count == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		for _, n := range fakes {
			n.mu.Lock()
			n.ahead = step
			n.mu.Unlock()
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), step/10)
	defer cancel()
	if erasure := must.Get(client.Erase(ctx, cardOf(fakes[0]))); erasure.At.UnixMilli() < datedAt.UnixMilli() || erasure.At.After(datedAt.Add(step/2)) {
		t.Errorf("the erasure ends %v after the event", erasure.At.Sub(datedAt))
	}
}

func TestAnErasureCoversWhatALostRegionMayHaveDatedAhead(t *testing.T) {
	t.Parallel()
	for _, accepted := range []bool{false, true} {
		client, fakes := startFakes(t)
		gap := region.Gap{Cluster: "lost", Until: time.Now().Add(-58 * time.Second).UnixMilli()}
		if fakes[0].m.Coverage.Gaps = []region.Gap{gap}; accepted { // the region may return all the same
			fakes[0].m.Coverage.CloseGaps(time.Now().UnixMilli())
		}
		if erasure := must.Get(client.Erase(t.Context(), cardOf(fakes[0]))); erasure.At.UnixMilli() < gap.End() {
			t.Errorf("with the loss accepted %t, the erasure ends %d ms before the gap", accepted, gap.End()-erasure.At.UnixMilli())
		}
	}
}

func TestAPreviewCountsARetiringShardsEventsOnce(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	m, given, notYetGiven := fakes[0].m, rowsOfCardAt(1)[0], rowsOfCardAt(2)[0]
	m.Shards, m.Features = append(m.Shards, m.Shards[0]), m.Features.Fencing()
	m.NumberShards()
	m.Features.Routing = routing.Routing{Step: routing.Copying, Ranges: routing.Even(2), Target: routing.Even(1)}
	for _, n := range fakes {
		n.rows = map[cluster.ShardID][]byte{0: given, 1: append(notYetGiven, given...)}
	}
	if losses := must.Get(client.PreviewErasure(t.Context(), cardOf(fakes[0]))).Losses; len(losses) != 1 || losses[0].Copies != 2 {
		t.Errorf("got %+v", losses)
	}
}

// A first erasure was dated ahead, and was stopped while it waited for that time.
func TestARepeatedErasureOutlastsTheTombstoneOfTheFirst(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for name, c := range map[string]struct {
		earlier        EraseRequest
		everyField     bool
		takesNewEvents bool
	}{
		"the same":             {EraseRequest{Fields: Fields{"card": "c"}}, false, true},
		"first in every field": {EraseRequest{Fields: Fields{"card": "c"}, EveryField: true}, false, true},
		"then in every field":  {EraseRequest{Fields: Fields{"card": "c"}}, true, true},
		"another card":         {EraseRequest{Fields: Fields{"card": "d"}}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, fakes := startFakes(t)
			mark := must.Get(event.ParseHash(must.Get(client.Erase(t.Context(), c.earlier)).Marks[0]))
			ahead := time.Now().Add(time.Minute)
			if c.takesNewEvents {
				ahead = time.Now().Add(5 * time.Second)
			}
			n := fakes[0]
			next := must.Get(control.Erase(n.Map(), event.Tombstone{Mark: mark, At: ahead.UnixMilli()}.Append(nil)))
			n.mu.Lock()
			n.changed = next
			n.mu.Unlock()
			erasure := must.Get(client.Erase(t.Context(), EraseRequest{Fields: Fields{"card": "c"}, EveryField: c.everyField}))
			if covers := erasure.At.UnixMilli() >= ahead.UnixMilli(); covers != c.takesNewEvents || time.Now().Before(erasure.At) {
				t.Errorf("it returned at %v and says %v, beside a tombstone of %v", time.Now(), erasure.At, ahead)
			}
		})
	}
}
