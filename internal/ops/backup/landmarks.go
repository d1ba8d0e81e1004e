package backup

import (
	"context"
	"errors"
	"sync"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/inspect"
)

func landmarkOf(e *event.Event) region.Landmark {
	stamp, _ := e.Stamp()
	return region.Landmark{Arrived: stamp.Arrived, Time: e.Time, ID: xxhash.Sum64(e.ID())}
}

// A lastEvent keeps the latest of some landmarks.
type lastEvent struct {
	mu   sync.Mutex
	mark region.Landmark
}

func (l *lastEvent) add(mark region.Landmark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mark = l.mark.OrLater(mark)
}

// isAt leaves out the arrival, since two readings of a log may date an entry differently.
func isAt(mark region.Landmark, e *event.Event) bool {
	return e.Time == mark.Time && xxhash.Sum64(e.ID()) == mark.ID
}

// mayHaveExpired takes the gaps of a history that has let events go.
func mayHaveExpired(mark region.Landmark, gaps feature.Gaps) bool {
	inAllTypes := len(gaps.Types) > 0 // which is all that shows an expiry before 0.4 lengthened a window
	for _, end := range gaps.Types {
		inAllTypes = inAllTypes && mark.Time <= end
	}
	for _, end := range gaps.Expired {
		if mark.Time <= end {
			return true
		}
	}
	return inAllTypes
}

// eachEvent visits the events of the parts that are wanted, in lists that are. It takes the newest part first.
func eachEvent(ctx context.Context, store objects.Store, files []file, wanted func(file) bool, visit func(*event.Event)) (err error) {
	for i := len(files) - 1; i >= 0 && err == nil; i-- {
		switch f := files[i]; {
		case !wanted(f):
		case f.Level > 0:
			var listed []file
			if listed, err = f.readList(ctx, store); err == nil {
				err = eachEvent(ctx, store, listed, wanted, visit)
			}
		default:
			var content []byte
			if content, err = f.read(ctx, store); err == nil {
				_, records := cutHead(content)
				err = decodeEvents(records, func(e *event.Event) error { visit(e); return nil })
			}
		}
	}
	return err
}

// unlessDamaged passes over a file that is lost or damaged.
func unlessDamaged(err error) error {
	if errors.As(err, new(refusalError)) {
		return nil
	}
	return err
}

// neverRead reports that an event was no longer in the logs when the backup read them, but for a restored copy, and hadn't expired.
func (p *pass) neverRead(ctx context.Context, mark region.Landmark) (bool, error) {
	missing := !mayHaveExpired(mark, p.backup.lacksAfter(0, p.wanted))
	mayHave := func(f file) bool { return missing && f.Earliest <= mark.Time && mark.Time <= f.Latest }
	err := eachEvent(ctx, p.Store, p.backup.Parts, mayHave, func(e *event.Event) { missing = missing && (!isAt(mark, e) || e.IsRestored()) })
	return missing && err == nil, unlessDamaged(err)
}

// A search looks through a cluster's logs for a landmark.
type search struct {
	cluster *transfer.Sender
	view    current.View
	mark    region.Landmark
	// original leaves out copies that the cluster has restored.
	original bool

	found, expired bool
}

// showsLoss is for a search that has ended.
func (s *search) showsLoss() bool {
	return !s.found && (!s.expired || !mayHaveExpired(s.mark, s.view.Map.Features.History().Gaps(s.view.Clock.Millis(), true)))
}

// readBack reads the logs backwards from some entries, so it soon ends if the event is there.
func (s *search) readBack(ctx context.Context, ends map[cluster.ShardID]uint64) error {
	for done, more := uint64(0), true; more && !s.found; {
		next := 2*done + unsignedEntries
		more = false
		for shard, end := range ends {
			if err := s.read(ctx, shard, end-min(end, next), end-min(end, done)); err != nil {
				return err
			}
			more = more || end > next
		}
		done = next
	}
	return nil
}

func (s *search) read(ctx context.Context, shard cluster.ShardID, after, through uint64) error {
	for after < through && !s.found {
		q := inspect.TailQuery{After: after, Entries: through - after, Bytes: usualStretchBytes, RenewedIn: s.view.Map.LatestFeatures().RenewedIn}
		end, err := readLog(ctx, s.cluster, shard, q, func(e *event.Event) {
			s.found = s.found || isAt(s.mark, e) && (!s.original || !e.IsRestored())
		})
		if s.expired = s.expired || end.Expired; err != nil || !end.More {
			return err
		}
		after = end.Through
	}
	return nil
}

// readLog may visit some events twice, if a replica fails halfway.
func readLog(ctx context.Context, c *transfer.Sender, shard cluster.ShardID, q inspect.TailQuery, visit func(*event.Event)) (end inspect.TailEnd, err error) {
	from := transfer.AnyReplica{Shard: shard}
	err = c.OnAnyNode(ctx, "the request for a shard's log", func(node transfer.Client) (err error) {
		end, err = node.Tail(ctx, from, q, func(e *event.Event) error { visit(e); return nil })
		from.Turn++
		return err
	})
	return end, err
}
