package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
)

// mapSpreads is how long it takes until idle nodes and clients have a new map too.
const mapSpreads = 2 * coordinator.AskForMapEvery

type featuresCommand struct {
	Show  featuresShowCommand  `cmd:"" help:"Print the cluster's feature file, with its version in a comment."`
	Check featuresCheckCommand `cmd:"" help:"Check a feature file, with no cluster."`
	Diff  featuresDiffCommand  `cmd:"" help:"Check a feature file, and show how it differs from the cluster's."`
	Apply featuresApplyCommand `cmd:"" help:"Change the cluster's features to a file's, and backfill the new ones."`
}

func (*featuresCommand) Help() string {
	return `The file lists every feature that the cluster should have. A new or changed one is backfilled from the event log, and reads "unavailable" until it has its whole window. Dropping a feature, or shortening the longest window, needs --yes. Once accepted, a change goes on even if the command is interrupted.

Examples:

	velocity features show > features.yaml
	velocity features check features.yaml
	velocity features diff features.yaml
	velocity features apply features.yaml
	velocity features apply features.yaml --if-version 2841007316
	velocity features apply features.yaml --no-wait --json`
}

type featureFileFlags struct {
	reportFlags
	File string `arg:"" help:"The feature file." type:"existingfile"`
}

type featuresFlags struct {
	clusterFlags
	featureFileFlags
}

type (
	featuresShowCommand struct {
		clusterFlags
		reportFlags
	}
	featuresCheckCommand struct{ featureFileFlags }
	featuresDiffCommand  struct{ featuresFlags }
	featuresApplyCommand struct {
		featuresFlags
		NoWait    bool    `help:"Return once the change is accepted, without waiting for the backfill." env:"-"`
		Yes       bool    `help:"Confirm that features are dropped, that the longest window shrinks and history expires, or that a backfill has room." env:"-"`
		IfVersion *uint32 `help:"Refuse unless the cluster's features still have this version, as \"features show\" printed it." placeholder:"N" env:"-"`
	}
)

// A featuresPlan is what applying a file would do.
type featuresPlan struct {
	Changes []feature.Difference `json:"changes"`
	Notes   []string             `json:"notes"`
	Losses  string               `json:"losses,omitempty"` // why it needs --yes

	file   []byte
	wanted *feature.Set
	before *cluster.Map
	client *admin.Client // that gave the map
	clock  current.Clock
}

func (f *featuresFlags) plan(ctx context.Context) (plan *featuresPlan, err error) {
	plan = &featuresPlan{Changes: []feature.Difference{}, Notes: []string{}}
	if plan.file, plan.wanted, err = f.read(); err != nil {
		return nil, err
	}
	if plan.client, err = f.admin(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, plan.client.Patience+statusTimeout)
	defer cancel()
	view, err := plan.client.Current(ctx)
	if err != nil {
		return nil, err
	}
	m := view.Map
	plan.before = m
	plan.clock, m.Features, m.Upcoming = view.Clock, m.LatestFeatures(), nil
	next, err := control.ChangeFeatures(m, plan.wanted)
	if next != nil {
		plan.Changes = feature.Compare(m.Features, plan.wanted).Diff()
		plan.Notes = append(plan.Notes, feature.Compare(m.Features, next.Upcoming).Caveats(plan.clock.Millis())...)
		plan.Losses = feature.Compare(m.Features, plan.wanted).Losses()
	}
	return plan, err
}

func (f *featureFileFlags) read() (text []byte, defs *feature.Set, err error) {
	if text, err = readAtMost(f.File, featurefile.MaxFileSize+1); err == nil {
		defs, err = featurefile.Parse(f.File, text)
	}
	return text, defs, err
}

func (c *featuresShowCommand) Run(ctx context.Context) error {
	listing, err := ask(ctx, &c.clusterFlags, (*admin.Client).ListFeatures)
	if err != nil {
		return err
	}
	return c.print(listing, func() { fmt.Printf("# version: %d\n%s", listing.Version, listing.File) })
}

func (c *featuresCheckCommand) Run() error {
	_, defs, err := c.read()
	if err != nil {
		return err
	}
	if err := control.CheckDefinitions(defs); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	report := struct {
		Features  int      `json:"features"`
		Groups    int      `json:"groups"`
		Types     []string `json:"types"`
		Retention int64    `json:"retention_ms"`
	}{len(defs.Features), len(defs.Groups), defs.Types, defs.Retention()}
	return c.print(report, func() {
		fmt.Printf("%s is valid: %s in %s.\n", c.File, english.Plural(report.Features, "feature", ""), english.Plural(report.Groups, "group", ""))
		fmt.Printf("Event types: %s. The log would keep events for %s.\n", strings.Join(report.Types, ", "), feature.FormatEachUnit(report.Retention))
	})
}

func readAtMost(path string, size int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size))
}

var changeSigns = map[feature.Action]string{feature.Add: "+", feature.Change: "~", feature.Drop: "-"}

func (p *featuresPlan) printText() {
	if len(p.Changes) == 0 {
		fmt.Println("The cluster has these features already.")
	}
	for _, d := range p.Changes {
		fmt.Println(changeSigns[d.Action], d.What, d.Name)
		if d.Before != "" {
			fmt.Println("    was", d.Before)
		}
		if d.After != "" {
			fmt.Println("    now", d.After)
		}
	}
	printSome(p.Notes)
}

func (c *featuresDiffCommand) Run(ctx context.Context) error {
	plan, err := c.plan(ctx)
	if err != nil {
		return err
	}
	return c.print(plan, func() {
		plan.printText()
		if plan.Losses != "" {
			fmt.Printf("\nApplying the file needs --yes: it %s.\n", plan.Losses)
		}
	})
}

func (c *featuresApplyCommand) Run(ctx context.Context) error {
	plan, err := c.plan(ctx)
	if err != nil {
		return err
	}
	if c.IfVersion != nil { // the cluster checks too, but the plan of an outdated file would only mislead
		if err := control.CheckFileVersion(plan.before, *c.IfVersion); err != nil {
			return err
		}
	}
	if !c.JSON {
		plan.printText()
	}
	m, err := c.send(ctx, plan)
	if err == nil {
		m, err = c.awaitRollout(ctx, m, plan)
	}
	if err != nil {
		return err
	}
	time.Sleep(mapSpreads)
	report := struct {
		*featuresPlan
		admin.Rollout
	}{plan, admin.DescribeRollout(m, plan.clock.Now())}
	return c.print(report, func() {
		if !report.UnderWay && len(plan.Changes) > 0 {
			fmt.Println("\nApplied.")
		}
		printRollout(report.Rollout)
	})
}

func (c *featuresApplyCommand) send(ctx context.Context, plan *featuresPlan) (*cluster.Map, error) {
	if c.IfVersion != nil {
		return plan.client.ApplyFeaturesIf(ctx, *c.IfVersion, plan.file, c.Yes)
	}
	return plan.client.ApplyFeatures(ctx, plan.file, c.Yes)
}

func (c *featuresApplyCommand) awaitRollout(ctx context.Context, m *cluster.Map, plan *featuresPlan) (_ *cluster.Map, err error) {
	maps := poller{flags: c.clusterFlags}
	for shown := uint8(0); m.LatestFeatures().Matches(plan.wanted); {
		rollout := admin.DescribeRollout(m, plan.clock.Now())
		if !rollout.UnderWay || c.NoWait {
			return m, nil
		}
		if rollout.Percent != shown && len(rollout.Backfilling)+len(rollout.Regrouping) > 0 && !c.JSON {
			fmt.Printf("Backfilling: %d%%\n", rollout.Percent)
		}
		shown = rollout.Percent
		if m, err = maps.poll(ctx, m); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("another feature file was applied before this one's backfill had ended, " +
		"or the node has other rules for a time zone than this command")
}

func printRollout(r admin.Rollout) {
	var lines []string
	var stale []admin.Uncovered
	switch {
	case len(r.Backfilling) > 0:
		lines = append(lines, fmt.Sprintf("Backfilling, %d%% done: %s", r.Percent, strings.Join(r.Backfilling, ", ")))
	case len(r.Regrouping) > 0:
		lines = append(lines, fmt.Sprintf("Regrouping, %d%% done: %s. No value is flagged for that.", r.Percent, strings.Join(r.Regrouping, ", ")))
	case r.UnderWay:
		lines = append(lines, "The shards are taking in a change of features.")
	}
	for _, u := range r.Uncovered {
		if u.Restoring {
			lines = append(lines, "Every feature is flagged until a restore has ended. If its command was killed, run the same one again, or see accept-loss.")
			break
		}
		if u.OKAt.IsZero() {
			lines = append(lines, u.Feature+` has a lifetime window, so it is flagged until the gap is closed by "velocity import --complete" or "velocity accept-loss".`)
			continue
		}
		if !u.StaleSince.IsZero() {
			stale = append(stale, u)
			continue
		}
		lines = append(lines, fmt.Sprintf("%s is unavailable until %s: the log has its events only from %s on.",
			u.Feature, u.OKAt.Format(time.RFC3339), u.From.Format(time.RFC3339)))
	}
	if len(stale) > 0 {
		byTime := func(a, b admin.Uncovered) int { return a.OKAt.Compare(b.OKAt) }
		first, last := slices.MinFunc(stale, byTime), slices.MaxFunc(stale, byTime)
		since := "of any age"
		if last.StaleSince.UnixMilli() != cluster.Unproven {
			since = "since " + last.StaleSince.Format(time.RFC3339)
		}
		fmt.Printf("%s may lack events %s, which another cluster took or an accepted risk lost. The first is stale until %s, and the last until %s.\n",
			english.Plural(len(stale), "feature", ""), since, first.OKAt.Format(time.RFC3339), last.OKAt.Format(time.RFC3339))
	}
	printSome(lines)
}
