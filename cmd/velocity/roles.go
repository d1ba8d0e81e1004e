package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

type demoteCommand struct {
	clusterFlags
	reportFlags
}

type promoteCommand struct {
	Yes    bool   `env:"-" help:"Go on without a final backup. Stop the source first, or callers must no longer reach it."`
	Backup string `env:"-" placeholder:"URL" help:"Where this machine finds the source's backup. The default is where it was last restored from."`
	Lease  string `env:"-" placeholder:"URL" help:"Where this machine finds the lease, or off to go on without one. The default is where the source had it."`
	clusterFlags
	reportFlags
}

func (*demoteCommand) Help() string {
	return `It returns once no event can still be stored. The cluster's next backup is final, and lets one cluster be promoted with nothing lost. Until then it refuses events, and its values are stale.

Examples:

	velocity demote --addr london:7400`
}

func (*promoteCommand) Help() string {
	return `It leaves a mark in the source's backup, so for S3 set the usual AWS_ variables. A source whose "velocity backup" sees the mark demotes itself. Unless this cluster is the first to claim a final backup that it has restored, it needs --yes. Values whose windows reach into the gap are then stale until the source's final backup is restored. If the source has rebooted or accepted a risk meanwhile, they stay stale until "velocity accept-loss".

If the source has a lease, this takes it, and with --yes waits up to 16 s for the source's to end.

On the active cluster, --yes is your word that no standby has been promoted. That ends the stale values after an outage of the whole cluster, and makes it forget a standby that you have retired.

Examples:

	velocity promote --addr dublin:7400
	velocity promote --addr dublin:7400 --yes`
}

// sender returns what reaches any node of the cluster at --addr, and the address of one.
func (f *clusterFlags) sender(ctx context.Context, patience time.Duration) (_ *transfer.Sender, addr string, _ error) {
	client, view, err := f.historyClient(ctx, current.ToRead, patience)
	if err != nil {
		return nil, "", err
	}
	return transfer.NewSender(client, view.Map, view.Map.Fingerprint, patience), client.Addr, nil
}

// erasureCheck asks the admin API how far erasures have come.
func (f *clusterFlags) erasureCheck() transfer.ErasureCheck {
	client, err := f.admin()
	if err != nil {
		return func(context.Context, string, int) (bool, error) { return false, err }
	}
	return client.ErasuresInEffect
}

// unprovenSender is sender for the calls that need no current map.
func (f *clusterFlags) unprovenSender() (*transfer.Sender, error) {
	client, err := f.admin()
	return transfer.NewSender(transfer.Client{Addr: f.Addr, Call: client.Call}, new(cluster.Map), "", time.Second), err
}

func (c *demoteCommand) Run(ctx context.Context) error {
	sender, _, err := c.sender(ctx, rpc.DefaultPatience)
	if err != nil {
		return err
	}
	changed, err := backup.Demote(ctx, sender, func() {
		fmt.Fprintln(os.Stderr, "Waiting for a change of features or shards. The cluster takes events until then.")
	})
	if err != nil {
		return fmt.Errorf("%w\nIf the cluster has heard of the demotion, it ends that by itself. Run this again to wait for it", err)
	}
	return c.print(map[string]bool{"changed": changed}, func() {
		if changed {
			fmt.Println("The cluster is a standby, and can store no more events. Its next backup is final.")
		} else {
			fmt.Println("The cluster is a standby already.")
		}
	})
}

// vouch comes before a promotion, since it needs no control shard.
func (c *promoteCommand) vouch(ctx context.Context) (bool, error) {
	sender, err := c.unprovenSender()
	if err != nil || !c.Yes {
		return false, err
	}
	return backup.Vouch(ctx, sender)
}

func (c *promoteCommand) promote(ctx context.Context) (backup.Promoted, error) {
	sender, _, err := c.sender(ctx, rpc.DefaultPatience)
	if err != nil {
		return backup.Promoted{}, err
	}
	promotion := backup.Promotion{Cluster: sender, Open: objects.Open, Force: c.Yes, Lease: c.Lease, OpenLease: objects.Open, Erasures: c.erasureCheck()}
	promotion.Wait = func(left time.Duration) {
		if left > time.Second {
			fmt.Fprintf(os.Stderr, "The cluster has taken the lease. Waiting %s for the source's to end.\n", left.Round(time.Second))
		}
		select {
		case <-ctx.Done():
		case <-time.After(left):
		}
	}
	if c.Backup != "" {
		promotion.Open = func(string) (objects.Store, error) { return objects.Open(c.Backup) }
	}
	return promotion.Run(ctx)
}

func (c *promoteCommand) Run(ctx context.Context) error {
	if c.Lease == backup.NoLease && !c.Yes {
		return errors.New("--lease off needs --yes, as your word that no other cluster takes events")
	}
	vouched, err := c.vouch(ctx)
	if err != nil {
		return err
	} else if vouched {
		fmt.Fprintln(os.Stderr, "The cluster has your word that no standby was promoted while it was down.")
	}
	report, err := c.promote(ctx)
	if vouched && err != nil {
		return fmt.Errorf("its values are no longer flagged for that, but it has yet to forget its standbys: %w", err)
	}
	if err != nil {
		return withPromotionAdvice(err)
	}
	time.Sleep(mapSpreads)
	uncovered := admin.FindUncovered(report.Map, time.Now())
	return c.print(struct {
		backup.Promoted
		Uncovered []admin.Uncovered `json:"uncovered,omitempty"`
	}{report, uncovered}, func() {
		printPromotion(report)
		printUncovered(uncovered)
	})
}

func withPromotionAdvice(err error) error {
	switch {
	case errors.Is(err, backup.ErrLease):
		return fmt.Errorf(`%w. If it is elsewhere on this machine, pass --lease. If its store is lost, stop the source and add --yes --lease off`, err)
	case errors.Is(err, backup.ErrUnerased):
		return fmt.Errorf(`%w. Let "velocity restore" load them here, and run this again. If the backup is lost, add --yes`, err)
	case errors.As(err, new(backup.UnclaimedError)) && !errors.Is(err, backup.ErrOtherFeatures):
		return fmt.Errorf(`%w. Run "velocity demote" on the active cluster, and let its backup be restored here. If it is lost, add --yes`, err)
	}
	return err
}

func printPromotion(p backup.Promoted) {
	switch {
	case p.DroppedLease && p.Forgot:
		fmt.Println("The cluster takes events without a lease now. It has forgotten its standbys, until it restores a later backup of one.")
	case p.DroppedLease:
		fmt.Println("The cluster takes events without a lease now.")
	case p.Forgot:
		fmt.Println("The cluster takes events already. It has forgotten its standbys, until it restores a later backup of one.")
	case !p.Changed:
		fmt.Println("The cluster takes events already.")
	case p.Claimed:
		fmt.Println("The cluster takes events. It has claimed the final backup, so none was lost.")
	default:
		fmt.Printf("The cluster takes events. The promotion was forced, since %s.\n", p.Unclaimed)
		fmt.Println(`If the source returns after a reboot, it can't prove that its disks have its last events. ` +
			`Restore its final backup then, and run "velocity accept-loss" here.`)
	}
	if p.Unerased != "" {
		fmt.Printf("It lacks the backup's last erasures until \"velocity restore\" has run: %s.\n", p.Unerased)
	}
	if p.Pending != "" {
		fmt.Printf("Erased identifiers may keep their counts for a while: %s.\n", p.Pending)
	}
	if url := p.Map.Coverage.Lease.URL; url != "" {
		fmt.Printf("It stores events only while \"velocity backup --follow\" renews its lease at %s.\n", url)
	} else if p.Changed && !p.Marked {
		fmt.Println(`No backup was marked. If the source returns, run "velocity demote" on it before callers reach it.`)
	}
}
