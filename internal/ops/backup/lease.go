package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
)

const (
	// leaseName is the file of a region.Lease. It is replaced only by a conditional write.
	leaseName = "lease.json"
	// NoLease is the place that turns a lease off.
	NoLease = "off"

	renewEvery = 2 * time.Second
	// renewWithin leaves time for two more tries before the lease ends.
	renewWithin = 4 * time.Second
)

// A leaseFile is that file, as it was read. Its Mark's cluster may be active from the mark's time, and no other may before Until.
type leaseFile struct {
	Line string `json:"line"` // as in a region.Table, so that other clusters' leases aren't taken
	region.Mark
	Until int64 `json:"until_ms"`

	store objects.Store
	tag   string
}

// readLease takes a missing file for a new lease only if none is known. Otherwise its place may just not be mounted.
func readLease(ctx context.Context, store objects.Store, m *cluster.Map, known region.Lease) (f leaseFile, _ error) {
	line := cmp.Or(m.Coverage.Line, m.ID)
	data, tag, err := store.Get(ctx, leaseName)
	switch f.store, f.tag = store, tag; {
	case errors.Is(err, fs.ErrNotExist) && known.URL == "":
		f.Line = line
	case err != nil:
		return f, fmt.Errorf("the lease at %s can't be read: %w", store.URL(), err)
	case json.Unmarshal(data, &f) != nil || f.By == "":
		return f, fmt.Errorf("the lease at %s is cut short or altered", store.URL())
	case f.Line != line:
		return f, fmt.Errorf("the lease at %s is that of other clusters; give each cluster and its standbys a place of their own", store.URL())
	}
	return f, nil
}

// hold gives a cluster the lease for its term. If it was another's, it begins only once that one's has ended by any clock.
func (f *leaseFile) hold(ctx context.Context, self string, term uint64, now int64) error {
	if f.By != self {
		f.At = max(f.At, f.Until+region.ClocksAgree)
	}
	if f.By != self || f.Term != term {
		f.By, f.Term, f.At = self, term, max(f.At, now)
	}
	f.Until = max(f.Until, max(f.At, now)+region.LeaseFor)
	data, _ := json.Marshal(f) // names and numbers always encode
	if _, err := f.store.Swap(ctx, leaseName, f.tag, append(data, '\n')); err != nil {
		return fmt.Errorf("the lease at %s can't be written: %w", f.store.URL(), err)
	}
	return nil
}

// A LeaseKeeper renews an active cluster's lease, if that has one. It works beside a Writer, and needs only one shard.
// If another cluster has taken the lease, it demotes this one.
type LeaseKeeper struct {
	// URL is where this machine finds the lease, and turns it on. If it is empty, the cluster's map says where.
	URL     string
	Cluster *transfer.Sender
	Open    func(url string) (objects.Store, error)
	Log     *slog.Logger

	store    objects.Store
	storeURL string
}

// Keep renews the lease again and again. The function that it returns ends that.
func (k *LeaseKeeper) Keep(ctx context.Context) (stop func()) {
	c := &command{Options: Options{Log: k.Log}}
	ctx, cancel := context.WithCancel(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() {
		_ = repeat(ctx, renewEvery, func() error { // no step fails
			if err := k.renew(ctx); err != nil && ctx.Err() == nil {
				c.warn("the lease wasn't renewed, and a cluster refuses events once its lease has ended", "error", err)
			}
			return nil
		})
	})
	return func() { cancel(); keeper.Wait() }
}

func (k *LeaseKeeper) renew(ctx context.Context) error {
	uptime, err := k.Cluster.Uptime(ctx)
	if err != nil {
		return nil // the cluster is down, which the backup reports
	}
	m, t := uptime.Map, &uptime.Map.Coverage
	url := cmp.Or(k.URL, t.Lease.URL)
	if url == "" || t.Standby != nil && t.Standby.Active != m.ID {
		return nil
	} else if !t.ListsBreaks {
		return errors.New(`a lease needs "velocity upgrade finish"`)
	}
	if url != k.storeURL {
		if k.store, err = k.Open(url); err != nil {
			return err
		}
		k.storeURL = url
	}
	store := k.store // which a renewal that hangs goes on using
	f, err := inTime(ctx, renewWithin, func(ctx context.Context) (leaseFile, error) { return renewLease(ctx, store, m, uptime.Until) })
	switch {
	case err != nil:
		return err
	case t.IsOvertakenBy(m.ID, f.Mark):
		logYield(k.Log, f.Mark)
		_, err = k.Cluster.Change(ctx, m, &control.Yield{To: f.Mark})
		return err
	case t.Standby != nil:
		return nil
	case uptime.Until < f.At:
		return errors.New("another cluster's has yet to end")
	}
	if err := k.Cluster.NoteLook(ctx, uptime, region.LeaseLook); err != nil || t.Lease.URL == store.URL() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, noteWithin)
	defer cancel()
	_, err = k.Cluster.Change(ctx, m, &control.SetLease{URL: store.URL()})
	return err
}

// renewLease only reads the lease of a cluster that has been demoted or overtaken.
func renewLease(ctx context.Context, store objects.Store, m *cluster.Map, now int64) (leaseFile, error) {
	f, err := readLease(ctx, store, m, m.Coverage.Lease)
	switch t := &m.Coverage; {
	case err != nil || t.Standby != nil || t.IsOvertakenBy(m.ID, f.Mark):
		return f, err
	case f.Term > t.Term:
		return f, errors.New(`this cluster has gone back to before its last promotion; run "velocity demote", and then "velocity promote --yes"`)
	}
	err = f.hold(ctx, m.ID, m.Coverage.Term, now)
	return f, err
}

// leaseEndedBy returns when the cluster's lease ended, or zero if it has none or still held it at some time.
func (w *Writer) leaseEndedBy(ctx context.Context, m *cluster.Map, at int64) (int64, error) {
	if m.Coverage.Lease.URL == "" {
		return 0, nil
	}
	uptime, err := w.Cluster.Uptime(ctx)
	if end := uptime.LeaseEnd(&m.Coverage); end <= at {
		return end, err
	}
	return 0, err
}

// A leaseTaker is a promotion's part in the lease. Its store is nil if there is none to take.
type leaseTaker struct {
	Promotion
	store objects.Store
	known region.Lease // to the standby, or to its source's backup
}

// ErrLease is the cause of a promotion's failure if the lease can't be had.
var ErrLease = errors.New("the promotion needs the lease")

// openLease also goes by the source's backup, which may name a lease that no restore has brought yet.
func (p Promotion) openLease(m *cluster.Map, source sourceBackup) (l leaseTaker, err error) {
	l.Promotion, l.known = p, m.Coverage.Lease
	if named := source.lease(); named.URL != "" && (l.known.URL == "" || named.Replaces(l.known)) {
		l.known = named
	}
	if original := source.original(m.ID); original != "" && l.known.URL != "" && p.Lease == "" {
		return l, fmt.Errorf(`the backup at %s may be a copy, since its cluster writes to %s and knows nothing of this standby. `+
			`For a test on a copy, add --yes --lease off. To stop that cluster and replace it, add --lease %s`, source.store.URL(), original, l.known.URL)
	}
	if url := cmp.Or(p.Lease, l.known.URL); url != "" && url != NoLease {
		if l.store, err = p.OpenLease(url); err != nil {
			return l, fmt.Errorf("%w: %w", ErrLease, err)
		} else if !m.Coverage.ListsBreaks {
			return l, errors.New(`a lease needs "velocity upgrade finish"`)
		}
	}
	return l, nil
}

// yieldToHolder tells the standby of any promotion that only the lease shows. It comes before the mark, so that a store that is away changes nothing.
func (l leaseTaker) yieldToHolder(ctx context.Context, view current.View) (current.View, error) {
	if l.store == nil {
		return view, nil
	}
	f, err := inTime(ctx, finalWithin, func(ctx context.Context) (leaseFile, error) { return readLease(ctx, l.store, view.Map, l.known) })
	if err != nil {
		return view, fmt.Errorf("%w: %w", ErrLease, err)
	}
	if view.Map.Coverage.IsOvertakenBy(view.Map.ID, f.Mark) {
		view.Map, err = l.Cluster.Change(ctx, view.Map, &control.Yield{To: f.Mark})
	}
	return view, err
}

// take returns once the cluster's nodes hold the lease for a new term. A claim shows that the last term's cluster has stopped already.
func (l leaseTaker) take(ctx context.Context, m *cluster.Map, term uint64, claimed bool) error {
	for deadline := time.Now().Add(claimWithin); l.store != nil; {
		uptime, err := l.Cluster.Uptime(ctx)
		if err != nil {
			return err
		}
		f, err := inTime(ctx, finalWithin, func(ctx context.Context) (leaseFile, error) {
			f, err := readLease(ctx, l.store, m, l.known)
			switch {
			case err != nil:
				return f, err
			case f.By != m.ID && f.Term >= term:
				return f, fmt.Errorf("cluster %s has just taken it", f.By)
			case claimed && f.By == m.Coverage.Standby.Active && f.At <= uptime.Until+region.ClocksAgree:
				f.At, f.Until = 0, 0
			}
			err = f.hold(ctx, m.ID, term, uptime.Until)
			return f, err
		})
		switch {
		case errors.Is(err, objects.ErrChanged) && time.Now().Before(deadline): // its holder has renewed it
			time.Sleep(lookEvery)
		case err != nil:
			return fmt.Errorf("%w: %w", ErrLease, err)
		case uptime.Until < f.At:
			l.Wait(time.Duration(f.At-uptime.Until) * time.Millisecond)
		default:
			return l.Cluster.NoteLook(ctx, uptime, region.LeaseLook)
		}
	}
	return nil
}

// record has the cluster go by the lease that the promotion took, or by none.
func (l leaseTaker) record(ctx context.Context, m *cluster.Map) (*cluster.Map, error) {
	var url string
	if l.store != nil {
		url = l.store.URL()
	}
	if url == m.Coverage.Lease.URL && l.Lease != NoLease {
		return m, nil
	}
	return l.Cluster.Change(ctx, m, &control.SetLease{URL: url})
}
