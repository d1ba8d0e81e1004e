package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
)

const (
	lookEvery = 50 * time.Millisecond
	// finalWithin is how long a promotion waits for a final backup that may be on its way.
	finalWithin = 8 * time.Second
	// markWithin is how long a forced promotion waits for a store that may have gone with its region.
	markWithin = 2 * time.Second
	// claimWithin is how long any other waits once it has begun to write. That can't be taken back, and stops the source.
	claimWithin = 2 * time.Minute
)

// awaitMap returns a current view for which done is true.
func awaitMap(ctx context.Context, c *transfer.Sender, done func(*cluster.Map) bool) (current.View, error) {
	for ; ; time.Sleep(lookEvery) {
		view, err := c.View(ctx)
		if err != nil || done(view.Map) {
			return view, err
		}
	}
}

func isFenced(m *cluster.Map) bool { return !m.Coverage.Fence.Wanted }

// Demote makes a cluster a standby, and returns once no event can still be stored. If that must wait for another change, it calls waiting first.
func Demote(ctx context.Context, c *transfer.Sender, waiting func()) (changed bool, _ error) {
	view, err := c.View(ctx)
	if err != nil {
		return false, err
	}
	ready := func(m *cluster.Map) bool { return m.Coverage.Standby != nil || control.CanFence(m) }
	if !ready(view.Map) { // it would refuse events for all that time
		waiting()
		view, err = awaitMap(ctx, c, ready)
	}
	if err == nil {
		_, err = c.Change(ctx, view.Map, new(control.Demote))
	}
	if err != nil {
		return false, err
	}
	end, err := awaitMap(ctx, c, isFenced)
	if err == nil && end.Map.Coverage.Standby == nil {
		err = errors.New("the cluster was promoted again meanwhile")
	}
	return view.Map.Coverage.Standby == nil, err
}

// A Promotion makes a standby take events.
type Promotion struct {
	Cluster *transfer.Sender
	// Open reaches the backup that the cluster names.
	Open func(url string) (objects.Store, error)
	// Force goes on without a claim.
	Force bool
	// Erasures says when those that the standby has restored are in effect.
	Erasures transfer.ErasureCheck

	// Lease is where this machine finds the lease, or NoLease. If it is empty, the cluster's map says where.
	Lease     string
	OpenLease func(url string) (objects.Store, error)
	// Wait lets the time pass for which another cluster may still hold the lease.
	Wait func(time.Duration)
}

// Promoted reports on a Promotion.
type Promoted struct {
	Changed bool `json:"changed"`
	// Forgot says that the cluster was active, and has forgotten its standbys until it restores a later backup of theirs.
	Forgot bool `json:"forgot_standbys,omitempty"`
	// DroppedLease says that it was active, and no longer needs the lease that it had.
	DroppedLease bool `json:"dropped_lease,omitempty"`
	// Claimed says that the cluster was the first to claim a final backup, so that it lacks nothing.
	Claimed bool `json:"claimed"`
	// Marked says that the backup now tells its source to stop. If it doesn't, Unclaimed says why.
	Marked    bool   `json:"marked"`
	Unclaimed string `json:"unclaimed,omitempty"`
	// Unerased says why the cluster may lack erasures of a backup that could be opened.
	Unerased string `json:"unerased,omitempty"`
	// Pending says why a forced promotion has gone on, though erasures that the cluster has may not be in effect.
	Pending string `json:"pending_erasures,omitempty"`

	Map *cluster.Map `json:"-"`
}

// An UnclaimedError says why a promotion would have to be forced.
type UnclaimedError struct{ error }

func (e UnclaimedError) Unwrap() error { return e.error }

// ErrUnerased is the cause of an UnclaimedError if the source is demoted, and the standby lacks nothing else.
var ErrUnerased = errors.New("this standby has yet to restore the backup's last erasures")

// Run leaves its mark and takes any lease before it changes the cluster. If it is killed in between, it can be run again.
func (p Promotion) Run(ctx context.Context) (Promoted, error) {
	view, err := p.Cluster.View(ctx)
	if err == nil {
		view, err = p.disclaimUnproven(ctx, view)
	}
	if err == nil && !p.Force {
		view, err = p.awaitFinal(ctx, view)
	}
	if err != nil {
		return Promoted{}, err
	} else if view.Map.Coverage.Standby == nil {
		return p.stayActive(ctx, view.Map)
	}
	source := p.readBackup(ctx, view.Map)
	lease, err := p.openLease(view.Map, source)
	if err != nil {
		return Promoted{}, err
	}
	if view, err = lease.yieldToHolder(ctx, view); err != nil {
		return Promoted{}, err
	}
	found := marking{unclaimed: source.unread} // so no mark is left in a backup that may name another lease
	if source.unread == nil {
		found = p.mark(ctx, view)
	}
	switch {
	case p.Force:
	case found.unsure:
		return Promoted{}, fmt.Errorf("%w. The mark may be there all the same, and then only this cluster can claim the backup. Run this again", found.unclaimed)
	case found.unclaimed != nil:
		return Promoted{}, UnclaimedError{found.unclaimed}
	}
	report := Promoted{Changed: true, Claimed: found.unclaimed == nil, Marked: found.marked}
	if found.unclaimed != nil {
		report.Unclaimed = found.unclaimed.Error()
	}
	if found.unerased != nil {
		report.Unerased = found.unerased.Error()
	}
	if err := p.Cluster.AwaitErasures(ctx, p.Erasures); err != nil && !p.Force {
		return Promoted{}, fmt.Errorf("%w. Only this cluster can claim the backup now, so run this again", err)
	} else if err != nil {
		report.Pending = err.Error()
	}
	term := view.Map.Coverage.Term + 1
	if found.overtaken != nil {
		term = found.overtaken.Term + 1
	}
	if err := lease.take(ctx, view.Map, term, report.Claimed); err != nil {
		return Promoted{}, err
	}
	if lease.store != nil { // first, since a second run would find the cluster active and leave it without
		if _, err := lease.record(ctx, view.Map); err != nil {
			return Promoted{}, err
		}
	}
	if report.Map, err = p.Cluster.Change(ctx, view.Map, &control.Promote{Past: found.overtaken, Claimed: report.Claimed}); err == nil {
		report.Map, err = lease.record(ctx, report.Map)
	}
	return report, err
}

// stayActive takes a forced promotion of an active cluster for the word that it has no standby to look out for.
func (p Promotion) stayActive(ctx context.Context, m *cluster.Map) (report Promoted, err error) {
	dropsLease := p.Lease == NoLease && m.Coverage.Lease.URL != ""
	if p.Lease == NoLease {
		if m, err = (leaseTaker{Promotion: p}).record(ctx, m); err != nil {
			return report, err
		}
	}
	if report = (Promoted{Map: m, DroppedLease: dropsLease, Forgot: p.Force && m.Coverage.MayBeReplaced()}); report.Forgot {
		report.Map, err = p.Cluster.Change(ctx, m, new(control.DropStandbys))
	}
	return report, err
}

// awaitFinal gives up at once when the standby hears that its source has been active since.
func (p Promotion) awaitFinal(ctx context.Context, start current.View) (current.View, error) {
	began, deadline := start.Clock.Millis(), time.Now().Add(finalWithin)
	return awaitMap(ctx, p.Cluster, func(m *cluster.Map) bool {
		s := m.Coverage.Standby
		return s == nil || s.Final && m.Upcoming == nil || s.Active == "" || s.AsOf > began+region.ClocksAgree || time.Now().After(deadline)
	})
}

// A marking is what came of trying to leave a mark.
type marking struct {
	marked    bool         // in the backup of the cluster that may still be active
	unsure    bool         // a write may have taken effect
	unclaimed error        // why the cluster may lack events
	unerased  error        // why it may lack erasures that the backup has
	overtaken *region.Mark // a promotion that it hadn't heard of
}

var errStoreSilent = errors.New("it didn't answer in time")

// inTime doesn't wait for a folder that hangs.
func inTime[T any](ctx context.Context, limit time.Duration, call func(context.Context) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, errStoreSilent
	}
}

// patience is how long the promotion waits for its source's backup.
func (p Promotion) patience() time.Duration {
	if p.Force {
		return markWithin
	}
	return claimWithin
}

// A sourceBackup is the backup in which a standby would leave its mark. If that can't be had, it has only the reason.
type sourceBackup struct {
	opened
	store  objects.Store
	unread error
}

func (p Promotion) readBackup(ctx context.Context, m *cluster.Map) sourceBackup {
	place := m.Coverage.Standby.Backup
	if place.URL == "" {
		return sourceBackup{unread: cmp.Or(whyNotFinal(m), errors.New("this standby knows of no backup to claim"))}
	}
	store, err := p.Open(place.URL)
	var b opened
	if err == nil {
		b, err = inTime(ctx, min(p.patience(), finalWithin), func(ctx context.Context) (opened, error) { return openBackup(ctx, store) })
	}
	if err == nil && b.ID != place.ID {
		err = errors.New("it is not the backup that this cluster knows")
	}
	if err != nil {
		return sourceBackup{unread: fmt.Errorf("the backup at %s can't be read: %w", place.URL, err)}
	}
	return sourceBackup{opened: b, store: store}
}

// original returns where the source writes this backup, if it may be a copy that a test has restored. Otherwise it returns "".
// Machines may have different names for one place, so a standby that the source knows of is never taken for a test.
func (s *sourceBackup) original(self string) (url string) {
	if s.Whole == nil || s.ClusterID == self {
		return ""
	}
	own := &s.Whole.Coverage.Own
	if slices.ContainsFunc(own.Followed, func(f region.Follower) bool { return f.Cluster == self }) || own.HasBackedUpTo(s.store.URL()) {
		return ""
	}
	for _, place := range own.Places {
		if place.ID == s.ID {
			url = place.URL
		}
	}
	return url
}

// mark starts again whenever another promotion has written first.
func (p Promotion) mark(ctx context.Context, view current.View) marking {
	limit := p.patience()
	for deadline := time.Now().Add(limit); ; time.Sleep(lookEvery) {
		if found := p.tryMark(ctx, view, limit); !errors.Is(found.unclaimed, objects.ErrChanged) || time.Now().After(deadline) {
			return found
		}
	}
}

func (p Promotion) tryMark(ctx context.Context, view current.View, limit time.Duration) (found marking) {
	m, standby := view.Map, view.Map.Coverage.Standby
	source := p.readBackup(ctx, m)
	if source.unread != nil {
		return marking{unclaimed: source.unread}
	}
	b, store := source.opened, source.store
	ours := region.Mark{By: m.ID, Term: m.Coverage.Term + 1, At: view.Clock.Millis()}
	found.unclaimed = whyNotFinal(m)
	if differs := b.checkFeatures(m); differs != nil && found.unclaimed != nil {
		found.unclaimed = fmt.Errorf("%w, and %w", found.unclaimed, differs)
	} else if differs != nil {
		found.unclaimed = differs
	}
	if latest := b.latestRival(store, m.ID); latest.Term > m.Coverage.Term {
		found.overtaken, ours.Term = &latest, latest.Term+1
		found.unclaimed = fmt.Errorf("cluster %s has been promoted since", latest.By)
	}
	if found.unclaimed == nil && !p.Force && b.ClusterID != m.ID { // before the mark, which can't be taken back
		if err := p.takeErasures(ctx, view, store, b); err != nil {
			found.unclaimed = fmt.Errorf("%w: %w", ErrUnerased, err)
		}
	}
	if found.unclaimed != nil && !p.Force {
		return found
	}
	b.mark.Past = found.overtaken
	_, err := inTime(ctx, limit, func(ctx context.Context) (any, error) { return nil, b.mark.replace(ctx, store, ours) })
	if err != nil && !errors.Is(err, objects.ErrChanged) {
		stored, _ := inTime(ctx, min(limit, finalWithin), func(ctx context.Context) (markFile, error) { return readMark(ctx, store, b.ID) })
		if stored.Mark == ours { // only the answer was lost
			err = nil
		}
		found.unsure = err != nil && !errors.Is(err, fs.ErrPermission)
	}
	if err != nil {
		found.unclaimed = fmt.Errorf("the backup at %s can't be marked: %w", standby.Backup.URL, err)
	}
	if p.Force && b.ClusterID != m.ID {
		found.unerased = p.takeErasures(ctx, view, store, b)
	}
	found.marked = err == nil && (found.overtaken == nil || found.overtaken.By == b.ClusterID)
	return found
}

func whyNotFinal(m *cluster.Map) error {
	switch t := m.Coverage.InIncarnation(m.ID, m.Incarnation()); {
	case t.Standby.Final:
		return nil
	case t.Standby.Active == m.ID:
		return errors.New(`this cluster has had no "velocity backup" since it was demoted`)
	case t.Standby.AsOf == 0:
		return errors.New("this standby has yet to restore a whole backup")
	default:
		return fmt.Errorf("this standby has restored no final backup, and may lack the events since %s",
			time.UnixMilli(t.Standby.AsOf).UTC().Format(time.RFC3339))
	}
}
