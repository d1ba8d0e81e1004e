package importer

import (
	"context"
	"sync"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
)

// gapNotes tells the cluster what batches have left out. Each note changes the map, so batches that wait together share one.
type gapNotes struct {
	sending sync.Mutex
	sent    int // how many of the additions the cluster has

	adding sync.Mutex
	added  int
	gaps   feature.Gaps
}

// note returns once the cluster has the gaps.
func (n *gapNotes) note(ctx context.Context, r *run, gaps feature.Gaps) error {
	_, own := n.add(gaps)
	n.sending.Lock()
	defer n.sending.Unlock()
	if n.sent >= own {
		return nil
	}
	all, count := n.add(feature.Gaps{})
	err := r.sendNote(ctx, control.Note{Gaps: all}, 0)
	if err == nil {
		n.sent = count
	}
	return err
}

// add returns a copy of all the gaps so far, and the number of additions that made them.
func (n *gapNotes) add(gaps feature.Gaps) (all feature.Gaps, count int) {
	n.adding.Lock()
	defer n.adding.Unlock()
	n.added++
	n.gaps.Add(gaps)
	all.Add(n.gaps)
	return all, n.added
}
