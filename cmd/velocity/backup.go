package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/objects"
)

type backupFlags struct {
	URL    string        `arg:"" help:"A folder, or s3://BUCKET/PREFIX."`
	Follow bool          `env:"-" help:"Go on as events come, through any outage."`
	Wait   time.Duration `default:"2m" help:"How long to keep trying when the cluster or the store fails."`
	clusterFlags
	metricsFlags
	reportFlags
	logFlags
}

type (
	backupCommand struct {
		backupFlags
		New bool `env:"-" help:"Begin again where this cluster's backup has been deleted."`
		// Off by default: see region.Lease for what it gains and costs, and journal/lease.md.
		Lease string `env:"-" placeholder:"URL" help:"With --follow: the cluster stores events only while it holds a lease there, so that a forced promotion stops it. Use a store in a third region."`
	}
	restoreCommand struct{ backupFlags }
)

func (*backupCommand) Help() string {
	return `It adds all that has been logged since the last time, with the erasures and the features. It never holds the hashing secret, which a restore needs too. For S3, set the usual AWS_ variables.

Examples:

	velocity backup /mnt/backups/london
	velocity backup s3://backups/velocity/london --follow --metrics-listen :9400`
}

func (*restoreCommand) Help() string {
	return `It loads what the cluster lacks. The cluster may have any size, and must have the source's secret. A standby also takes the source's features. On any other cluster, values are stale while their windows reach into the time since the backup, until "velocity import --complete" or "velocity accept-loss".

Examples:

	velocity restore /mnt/backups/london
	velocity restore s3://backups/velocity/london --follow --metrics-listen :9400`
}

// options also serves a gauge of the reports' AsOf.
func (f *backupFlags) options(ctx context.Context, log *slog.Logger, gauge prometheus.GaugeOpts) (o backup.Options, addr string, err error) {
	registry, err := f.serveMetrics()
	if err != nil {
		return o, "", err
	}
	if o.Store, err = objects.Open(f.URL); err != nil {
		return o, "", err
	}
	if !f.Follow {
		o.Patience = max(f.Wait, 1)
	}
	asOf, logged := promauto.With(registry).NewGauge(gauge), time.Now()
	if f.Follow { // so that its first step is logged
		logged = time.Time{}
	}
	o.Log, o.Progress = log, func(r backup.Report) {
		asOf.Set(float64(max(r.AsOf.UnixMilli(), 0)) / 1000)
		if time.Since(logged) > 10*time.Second {
			log.Info("copying", "backup", o.Store.URL(), "events", r.Events, "as_of", r.AsOf)
			logged = time.Now()
		}
	}
	err = f.connect(ctx, &o, func() (err error) {
		o.Cluster, addr, err = f.sender(ctx, f.Wait)
		return err
	})
	return o, addr, err
}

// connect has a command that follows outlast any outage. It ends only for what is wrong with its own settings.
func (f *backupFlags) connect(ctx context.Context, o *backup.Options, dial func() error) (err error) {
	if _, err := f.admin(); err != nil {
		return err
	}
	_ = o.Persist(ctx, func() error { // it returns err, or nil
		err = dial()
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || !f.Follow {
			return nil
		}
		return err
	})
	return err
}

// watch starts before the backup connects, which takes more of the cluster.
func (c *backupCommand) watch(ctx context.Context, log *slog.Logger) (stop func(), err error) {
	l := backup.Lookout{Open: objects.Open, Log: log}
	if l.Store, err = objects.Open(c.URL); err != nil {
		return nil, err
	}
	if l.Cluster, err = c.unprovenSender(); err != nil {
		return nil, err
	}
	return l.Watch(ctx), nil
}

// keepLease starts before the backup connects too.
func (c *backupCommand) keepLease(ctx context.Context, log *slog.Logger) (stop func(), err error) {
	switch {
	case c.Lease == backup.NoLease:
		return nil, errors.New(`to turn the lease off, leave out --lease here, and run "velocity promote --yes --lease off"`)
	case c.Lease != "" && !c.Follow:
		return nil, errors.New("--lease needs --follow, since the cluster refuses events 15 s after the last renewal")
	case !c.Follow:
		return func() {}, nil
	case c.Lease != "":
		if _, err := objects.Open(c.Lease); err != nil {
			return nil, err
		}
	}
	k := backup.LeaseKeeper{URL: c.Lease, Open: objects.Open, Log: log}
	if k.Cluster, err = c.unprovenSender(); err != nil {
		return nil, err
	}
	return k.Keep(ctx), nil
}

func (c *backupCommand) Run(ctx context.Context) error {
	log, queue := c.openLog()
	defer queue.Close()
	stopWatching, err := c.watch(ctx, log)
	if err != nil {
		return err
	}
	defer stopWatching()
	stopRenewing, err := c.keepLease(ctx, log)
	if err != nil {
		return err
	}
	defer stopRenewing()
	o, _, err := c.options(ctx, log, prometheus.GaugeOpts{
		Name: "velocity_backup_as_of_timestamp_seconds", Help: "The backup has every event that the cluster had by then.",
	})
	if err != nil {
		return err
	}
	o.New = c.New
	run := (*backup.Writer).CatchUp
	if c.Follow {
		run = (*backup.Writer).Follow
	}
	writer, err := backup.Open(ctx, o)
	if err != nil {
		return err
	}
	report, err := run(writer, ctx)
	if err != nil {
		return err
	}
	return c.print(report, func() { fmt.Print(describeBackup(report)) })
}

func describeBackup(r backup.Report) string {
	text := fmt.Sprintf("Added %s.\n", english.Plural(int(r.Events), "event", ""))
	switch {
	case r.Final:
		text += "The backup is final: the cluster is a standby, and the backup has all that it has.\n"
	case !r.AsOf.IsZero():
		text += fmt.Sprintf("The backup has all that the cluster had by %s.\n", r.AsOf.Format(export.TimeLayout))
	}
	if r.HasGap {
		text += "The cluster may lack acknowledged events, so the backup may too; see \"velocity status\".\n"
	}
	return text
}

// repeatLaterErasures follows a restore. A backup or an export has the same bytes whatever its source erases afterwards.
const repeatLaterErasures = "This copy can't know of later erasures. Repeat any that its source has made since."

func (c *restoreCommand) Run(ctx context.Context) error {
	log, queue := c.openLog()
	defer queue.Close()
	o, addr, err := c.options(ctx, log, prometheus.GaugeOpts{
		Name: "velocity_restore_as_of_timestamp_seconds", Help: "The cluster has every event that the backup's source had by then.",
	})
	if err != nil {
		return err
	}
	restore := &backup.Restore{Options: o, Erasures: c.erasureCheck()}
	err = o.Persist(ctx, func() error {
		secretHolder, err := c.dialPool(ctx, addr, pool.Options{Lanes: 1})
		if err == nil {
			restore.Hasher = secretHolder.Hasher()
			secretHolder.Close()
		}
		return err
	})
	if err != nil {
		return err
	}
	var report struct {
		backup.Report
		Uncovered []admin.Uncovered `json:"uncovered,omitempty"`
	}
	var m *cluster.Map
	if c.Follow {
		report.Report, err = restore.Follow(ctx)
	} else {
		report.Report, m, err = restore.Run(ctx)
	}
	if err != nil {
		return err
	} else if m != nil {
		time.Sleep(mapSpreads)
		report.Uncovered = admin.FindUncovered(m, time.Now())
	}
	return c.print(report, func() {
		fmt.Printf("Loaded %s.\n", english.Plural(int(report.Events), "event", ""))
		if !report.AsOf.IsZero() {
			fmt.Printf("The cluster has all that the source had by %s.\n", report.AsOf.Format(export.TimeLayout))
		}
		if m != nil && m.Coverage.Standby == nil {
			fmt.Println(repeatLaterErasures)
		}
		printUncovered(report.Uncovered)
	})
}
