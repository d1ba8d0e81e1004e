package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/membership"
)

const statusTimeout = 10 * time.Second

type statusCommand struct {
	clusterFlags
	reportFlags
	Shards bool `help:"List every shard, not only those that need attention." env:"-"`
}

func (*statusCommand) Help() string {
	return `Exits 0 whenever the node at --addr answers. Scripts can read "healthy" in the JSON.

Examples:

	velocity status
	velocity status --addr 10.0.0.1:7400 --ca creds/ca.pem --token-file creds/admin.token --json`
}

func (c *statusCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := ask(ctx, &c.clusterFlags, (*admin.Client).Status)
	if err != nil {
		return err
	}
	var notice string
	if status.Removed {
		notice = "The node at --addr was removed from the cluster, so what follows is from a member.\n\n"
		if members, err := ask(ctx, &c.clusterFlags, (*admin.Client).MembersStatus); err != nil {
			notice = "The node at --addr was removed from the cluster, so what follows may be out of date. Ask a member.\n\n"
		} else {
			status, members.Removed = members, true
		}
	}
	return c.print(status, func() {
		fmt.Print(notice)
		printSummary(status)
		printStandby(status.Standby)
		if status.Lease != "" {
			fmt.Println("Lease: ", status.Lease)
		}
		printGaps(status.Gaps)
		printNodes(status.Nodes)
		printPlacement(status.Placement)
		printRollout(status.Rollout)
		printUpgrade(status)
		if c.Shards {
			printEveryShard(status.AllShards())
		} else {
			printSome(troubledShards(status.AllShards()))
		}
	})
}

func printSummary(s *admin.Status) {
	up, states := 0, map[admin.ShardState]int{}
	for _, n := range s.Nodes {
		if n.Up {
			up++
		}
	}
	for _, each := range s.Shards {
		states[each.State]++
	}
	fmt.Printf("Cluster %s, %s, map version %d\n", s.Cluster, english.Plural(s.Features, "feature", ""), s.MapVersion)
	fmt.Printf("Nodes:  %d of %d up\n", up, len(s.Nodes))
	fmt.Printf("Shards: %d ok, %d degraded, %d unavailable\n",
		states[admin.Whole], states[admin.Degraded], states[admin.Unavailable])
}

func printStandby(s *admin.Standby) {
	switch {
	case s == nil:
	case s.AsOf.IsZero():
		fmt.Println("Standby: it has yet to restore a whole backup")
	case s.Final:
		fmt.Printf("Standby: it has all of the final backup at %s\n", s.Backup)
	default:
		fmt.Printf("Standby: it has the events up to %s, %s ago\n", s.AsOf.Format(time.RFC3339), time.Since(s.AsOf).Round(100*time.Millisecond))
	}
}

const closeGapsAdvice = `import them with --complete, or run "velocity accept-loss", on the active cluster`

var gapAdvice = map[admin.GapCause]string{
	admin.Restored:        "Its final backup brings them",
	admin.Promoted:        "Its final backup brings them, unless it reboots or accepts a risk first",
	admin.PromotedAndDown: "It may have returned on older disks, so its final backup proves nothing. Once that is restored, " + closeGapsAdvice,
	admin.WentBack:        "It has gone back to older disks. Restore its backup, and then " + closeGapsAdvice,
	admin.Forked:          `It has met another history of itself. Stop that one's nodes, run "velocity salvage" on their folders, and then "velocity accept-loss"`,
	admin.RiskAccepted:    "A shard went on without their disks. Bring those back, or " + closeGapsAdvice,
}

func printGaps(gaps []admin.Gap) {
	for _, g := range gaps {
		from := ""
		if !g.From.IsZero() {
			from = " from " + g.From.Format(time.RFC3339)
		}
		fmt.Printf("Gap:    events that cluster %s took%s until %s may be missing. %s.\n",
			cmp.Or(g.Cluster, "(unknown)"), from, g.Until.Format(time.RFC3339), gapAdvice[g.Cause])
	}
}

func printNodes(nodes []admin.NodeStatus) {
	var problems []string
	slices.SortFunc(nodes, func(a, b admin.NodeStatus) int { return compareNames(a.Name, b.Name) })
	rows := [][]any{{"NODE", "ADDRESS", "STATE", "SERVING", "STREAM LAG", "LAST RECOMPUTE", "COUNTERS", "DISK", "VERSION", "ZONE"}}
	for _, n := range nodes {
		if problem := cmp.Or(n.Error, n.DiskError, n.Problem); problem != "" {
			problems = append(problems, n.Name+": "+problem)
		}
		problems = append(problems, cpuShortages(n)...)
		problems = append(problems, heldLogs(n)...)
		if len(n.KeptLogs) > 0 {
			problems = append(problems, fmt.Sprintf("%s: keeps %s, perhaps the last copy of what an accepted risk lost. "+
				"It hands back any events, and then deletes their log. A control log is for you to delete.", n.Name, english.WordSeries(n.KeptLogs, "and")))
		}
		if !n.Up {
			rows = append(rows, []any{n.Name, n.Addr, "down", "-", "-", "-", "-", "-", "-", cmp.Or(n.Zone, "-")})
			continue
		}
		state, recomputed := "not ready", "none yet"
		if n.Ready {
			state = "ready"
		}
		state = cmp.Or(string(n.Leaving), state)
		if n.LastRecomputeMS != 0 {
			recomputed = humanize.Time(time.UnixMilli(n.LastRecomputeMS))
		}
		rows = append(rows, []any{
			n.Name, n.Addr, state, fmt.Sprintf("%d/%d", n.Serving, n.Replicas),
			milliseconds(n.StreamLagMS), recomputed, byteSize(n.MemoryBytes), byteSize(n.DiskBytes), n.Version, cmp.Or(n.Zone, "-"),
		})
	}
	printTable(rows)
	printSome(problems)
}

// heldLogs describes those that should have expired long ago, or whose holder has failed.
func heldLogs(n admin.NodeStatus) (lines []string) {
	for _, held := range n.HeldLogs {
		line := fmt.Sprintf("%s: the log of shard %d is kept %s too long, for its %s", n.Name, held.Shard, held.Overdue.Round(time.Second), held.Owner)
		if held.LastError != "" {
			lines = append(lines, line+": "+held.LastError)
		} else if held.Overdue > time.Hour {
			lines = append(lines, line)
		}
	}
	return lines
}

// compareNames puts n9 before n10.
func compareNames(a, b string) int {
	stem := func(name string) string { return strings.TrimRightFunc(name, unicode.IsDigit) }
	return cmp.Or(cmp.Compare(stem(a), stem(b)), len(a)-len(b), cmp.Compare(a, b))
}

// troubledShards describes the shards that aren't whole, or have a replica that serves while it waits for a repair.
func troubledShards(shards []admin.ShardStatus) []string {
	awaitsRepair := func(r admin.ReplicaStatus) bool { return r.Phase == membership.Serving && r.WaitingFor != "" }
	shards = slices.DeleteFunc(shards, func(s admin.ShardStatus) bool {
		return s.State == admin.Whole && !slices.ContainsFunc(s.Replicas, awaitsRepair)
	})
	trouble := func(s admin.ShardStatus) string { return fmt.Sprintf("%s (%s)", s.State, shardNotes(s)) }
	var lines []string
	for _, alike := range groupBy(shards, trouble) {
		lines = append(lines, fmt.Sprintf("Shard %s: %s", shardAndOthers(alike[0].ID, len(alike)), trouble(alike[0])))
	}
	return lines
}

func printEveryShard(shards []admin.ShardStatus) {
	rows := [][]any{{"SHARD", "STATE", "SEATS", "SERVING", "LEADER", "NOTES"}}
	for _, s := range shards {
		rows = append(rows, []any{
			admin.ShardName(s.ID), s.State, strings.Join(s.Seats, ","), s.Serving, cmp.Or(s.Leader, "-"), shardNotes(s),
		})
	}
	printTable(rows)
}

func shardNotes(s admin.ShardStatus) string {
	var notes []string
	for _, seat := range s.Seats {
		if !slices.ContainsFunc(s.Replicas, func(r admin.ReplicaStatus) bool { return r.Node == seat }) {
			notes = append(notes, seat+" is down")
		}
	}
	for _, r := range s.Replicas {
		if r.WaitingFor != "" {
			notes = append(notes, r.Node+" waits for "+r.WaitingFor)
		} else if r.Phase != membership.Serving {
			notes = append(notes, r.Node+" is "+string(r.Phase))
		}
	}
	return strings.Join(notes, "; ")
}
