package importer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/rpc"
)

// noteWait is how long a note holds back the batches whose gaps it has.
const noteWait = time.Second

// gapNotes tells the cluster what batches have left out. That takes the control shard, which rows don't need,
// so it goes on beside them. Each note changes the map, so the gaps that come during one share the next.
type gapNotes struct {
	due    chan struct{} // signals that next is set
	wait   time.Duration
	cutOff missing.Gaps // of the notes that were being sent at the stop

	mu   sync.Mutex
	next *gapNote
}

type gapNote struct {
	gaps    missing.Gaps
	awaited context.Context // ends once the cluster has the gaps, or noteWait has passed
	taken   context.CancelFunc
}

// add returns once the cluster has the gaps, or their note is late.
func (n *gapNotes) add(ctx context.Context, gaps missing.Gaps) {
	n.mu.Lock()
	if n.next == nil {
		n.next = new(gapNote)
		n.next.awaited, n.next.taken = context.WithTimeout(ctx, n.wait)
		n.due <- struct{}{}
	}
	note := n.next
	note.gaps.Add(gaps)
	n.mu.Unlock()
	<-note.awaited.Done()
}

// start sends notes until stop is called. The gaps that are left then are for the import's last note.
func (n *gapNotes) start(ctx context.Context, r *run) (stop func() (left missing.Gaps)) {
	n.due, n.wait = make(chan struct{}, 1), cmp.Or(r.noteWait, noteWait)
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-n.due:
				n.sendNext(ctx, r)
			case <-ctx.Done():
			}
		}
	})
	return func() missing.Gaps {
		cancel()
		sender.Wait()
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.next != nil {
			n.cutOff.Add(n.next.gaps)
		}
		return n.cutOff
	}
}

func (n *gapNotes) sendNext(ctx context.Context, r *run) {
	n.mu.Lock()
	note := n.next
	n.next = nil
	n.mu.Unlock()
	defer note.taken()
	retry := rpc.Retry{Patience: rpc.Forever, Pause: retryPause, Varies: true}
	if r.AwaitsNote != nil {
		var once sync.Once
		retry.Retrying = func(err error) { once.Do(func() { r.AwaitsNote(err) }) }
	}
	if retry.Do(ctx, func() error { return r.sendNote(ctx, control.Note{Gaps: note.gaps}, 0) }) != nil {
		n.cutOff.Add(note.gaps)
	}
}
