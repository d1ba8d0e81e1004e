package backup

import (
	"cmp"
	"context"
	"reflect"
	"time"
)

const (
	// restoreEvery is how often a following restore looks at the backup.
	restoreEvery = 200 * time.Millisecond
	// A pass waits about half a second for the cluster's confirmations, so a standby's passes overlap. See journal/standby.md.
	mostPasses = 4
)

// Follow runs again and again until ctx ends, which is no error. It also waits for a first backup.
func (r *Restore) Follow(ctx context.Context) (Report, error) {
	r.follows, r.command = true, &command{Options: r.Options}
	f := &follower{Restore: r}
	err := repeat(ctx, restoreEvery, func() error {
		return r.persist(ctx, func() error {
			err := f.step(ctx)
			if err != nil {
				return cmp.Or(f.awaitAll(), err)
			}
			return nil
		})
	})
	_ = f.awaitAll() // the end of ctx has stopped them
	return r.report, err
}

// A follower has the passes that are under way. They load side by side, and end in order.
type follower struct {
	*Restore
	passes []*outcome // oldest first
}

// An outcome is that of a pass in the background.
type outcome struct {
	pass  pass // as it began to load
	ended chan struct{}
	err   error
}

// await returns nil for a nil outcome.
func (o *outcome) await() error {
	if o == nil {
		return nil
	}
	<-o.ended
	return o.err
}

func (o *outcome) hasEnded() bool {
	select {
	case <-o.ended:
		return true
	default:
		return false
	}
}

func (f *follower) awaitAll() (err error) {
	for _, o := range f.passes {
		err = cmp.Or(err, o.await())
	}
	f.passes = nil
	return err
}

// step starts a pass, unless one is under way for the backup's last round.
func (f *follower) step(ctx context.Context) error {
	for len(f.passes) == mostPasses || len(f.passes) > 0 && f.passes[0].hasEnded() {
		if err := f.passes[0].await(); err != nil {
			return err
		}
		f.passes = f.passes[1:]
	}
	p := &pass{Restore: f.Restore}
	if err := p.look(ctx); err != nil {
		return err
	}
	if len(f.passes) == 0 {
		return f.start(ctx, p, nil)
	}
	switch last := f.passes[len(f.passes)-1]; {
	case !p.onlyAddsEventsTo(&last.pass):
		return f.awaitAll()
	case p.backup.Round > last.pass.backup.Round:
		return f.start(ctx, p, last)
	}
	return nil
}

func (f *follower) start(ctx context.Context, p *pass, earlier *outcome) error {
	l, err := p.prepare(ctx, earlier)
	if err != nil {
		return err
	}
	o := &outcome{pass: *p, ended: make(chan struct{})}
	f.passes = append(f.passes, o)
	go func() {
		defer close(o.ended)
		o.err = p.finish(ctx, l)
	}()
	return nil
}

// onlyAddsEventsTo reports that the cluster is a standby, and that no role, feature or gap has changed since another pass, here or in the source.
func (p *pass) onlyAddsEventsTo(earlier *pass) bool {
	m := p.view.Map
	return m.Coverage.TakesFeaturesOf(m.ID, p.source) && p.backup.Round >= earlier.backup.Round && reflect.DeepEqual(p.setting(), earlier.setting())
}

func (p *pass) setting() []any {
	m, b := p.view.Map, &p.backup
	return []any{
		m.Incarnation(), m.Coverage.Line, m.Coverage.Term, m.Coverage.Standby == nil, m.Coverage.Positions.Trusted, m.Coverage.Positions.From,
		p.resumes, m.Features.Version, m.LatestFeatures().Version,
		b.ID, b.Features, b.Definitions, b.mark.Mark, b.Whole.Incarnation, b.Whole.Coverage, b.Whole.Lasting, b.Whole.WholeFrom, b.Whole.Lifetimes,
	}
}
