package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/admin"
)

// erasureNoteEvery is how often a long wait says what it waits for.
const erasureNoteEvery = 10 * time.Second

type eraseCommand struct {
	clusterFlags
	reportFlags
	listFlags
	hashFlags
	Identifiers []string `arg:"" optional:"" name:"field=value" sep:"none" help:"The identifiers to erase. With none, say how far earlier erasures have come."`
	EveryField  bool     `help:"Erase the values from all other fields too." env:"-"`
	Yes         bool     `help:"Confirm that this can't be undone. Without it, only say what would go." env:"-"`
	Wait        bool     `help:"Wait until the hashes have left every node's disk too." env:"-"`
}

func (*eraseCommand) Help() string {
	return `Removes an identifier from the named field of every stored event. Its keys read 0 once the command returns, and it no longer counts as a distinct member. Other keys keep those events. The nodes then rewrite their files in the background. Backups and exports are not touched. With two regions, it exits 1 unless the other is known to have the erasure within a minute.

Examples:

	velocity erase card=tok_4242
	velocity erase card=tok_4242 --yes
	velocity erase email=Bob@example.com --every-field --yes
	velocity erase account=a-17 email=ann@example.com --yes --wait
	velocity erase --hash device=5b1f0c9e7a3d44e2906c81af --yes
	velocity erase --from requests.csv --yes
	velocity erase`
}

// An eraseReport has no Erasure if nothing was named.
type eraseReport struct {
	*admin.Erasure
	*admin.Erasures
}

func (c *eraseCommand) namesIdentifiers() bool { return len(c.Identifiers)+len(c.Hash) > 0 }

func (c *eraseCommand) Run(ctx context.Context) (err error) {
	if !c.namesIdentifiers() && c.From == "" && (c.Yes || c.EveryField) {
		return errors.New("nothing was erased, since no identifier or file is named; to see how far earlier erasures have come, pass neither --yes nor --every-field")
	}
	client, err := c.admin()
	if err != nil {
		return err
	}
	var report eraseReport
	if c.namesIdentifiers() || c.From != "" {
		if report.Erasure, err = c.erase(ctx, client); err != nil {
			return err
		}
	}
	if report.Erasures, err = c.await(ctx, client, report.Erasure); err != nil {
		return err
	}
	if report.Erasure != nil {
		warnOfLackingEvents(ctx, client)
	}
	return c.print(report, func() { printErasures(report) })
}

// warnOfLackingEvents is for the replays that a cluster can't know for old, since only another has their first copies.
// A standby takes no events.
func warnOfLackingEvents(ctx context.Context, client *admin.Client) {
	m, err := client.Map(ctx)
	if err == nil && m.Coverage.Standby == nil && m.Coverage.HasUntil(time.Now().UnixMilli()-m.Features.IDMemory) != region.Whole {
		fmt.Fprintln(os.Stderr, "This cluster lacks some of another's latest events. It can't tell a replay of one from a new event, "+
			"so it refuses events with these identifiers until it has restored the rest, or you run \"velocity accept-loss\".")
	}
}

// warnOfOtherSpellings is for a log that may still have events of release 0.1, which hashed each spelling of an email apart.
// No erasure can list all those spellings.
func warnOfOtherSpellings(ctx context.Context, client *admin.Client, requests []admin.EraseRequest) {
	m, err := client.Map(ctx)
	if err != nil || m.Features.Respelled <= time.Now().UnixMilli()-m.Features.Retention() {
		return
	}
	reachesEmail := func(request admin.EraseRequest) bool {
		return slices.ContainsFunc(m.Features.Fields, func(field feature.Field) bool {
			_, named := request.Fields[field.Name]
			return field.Type == feature.Email && (named || request.EveryField)
		})
	}
	if slices.ContainsFunc(requests, reachesEmail) {
		fmt.Fprintln(os.Stderr, "The log may still have events of release 0.1. If one had an email with invisible or full-width characters, "+
			"it keeps that email until you erase it in that very spelling, or the event expires.")
	}
}

var errUnconfirmedErasure = errors.New("nothing was erased. An erasure can't be undone; add --yes if you mean it")

// erase only says what would go, unless the erasure is confirmed.
func (c *eraseCommand) erase(ctx context.Context, client *admin.Client) (*admin.Erasure, error) {
	list, err := c.list(ctx, client)
	if err != nil {
		return nil, err
	}
	warnOfOtherSpellings(ctx, client, list.requests)
	if c.Yes {
		defer time.AfterFunc(erasureNoteEvery, func() {
			fmt.Fprintln(os.Stderr, "Still erasing. This can take a minute if one of the events is dated ahead, since the erasure waits for that time. "+
				"It can also take that long with two regions, or just after a forced promotion or an accepted risk. "+
				"If it takes longer, see whether \"velocity status\" names a shard that is down. If you stop this command, run it again.")
		}).Stop()
		erasure, err := client.Erase(ctx, list.requests...)
		return erasure, list.locate(err)
	}
	preview, err := client.PreviewErasure(ctx, list.requests...)
	if err != nil {
		return nil, list.locate(err)
	}
	if len(preview.Losses) == 0 && c.From == "" {
		hintAtHashes(list.requests[0].Fields)
	}
	return nil, cmp.Or(c.print(preview, func() { printPreview(preview) }), errUnconfirmedErasure)
}

// list returns what the command is to erase.
func (c *eraseCommand) list(ctx context.Context, client *admin.Client) (eraseList, error) {
	if c.From == "" {
		fields, hashes, err := c.parseWith(c.Identifiers)
		return eraseList{requests: []admin.EraseRequest{{Fields: fields, Hashes: hashes, EveryField: c.EveryField}}}, err
	} else if c.namesIdentifiers() {
		return eraseList{}, errors.New("give identifiers or --from, but not both")
	}
	m, err := client.Map(ctx)
	if err != nil {
		return eraseList{}, err
	}
	return c.open(m.Features, c.EveryField)
}

func printPreview(preview *admin.ErasePreview) {
	if len(preview.Losses) == 0 {
		fmt.Println("No stored event would lose anything.")
	}
	for _, loss := range preview.Losses {
		fmt.Printf("%s would go from %s, dated %s to %s.\n",
			loss.Field, english.Plural(int(loss.Copies), "logged event", ""), timeText(loss.Oldest), timeText(loss.Newest))
	}
	for _, log := range preview.KeptLogs {
		fmt.Printf("%s keeps %s, a log that it has yet to hand back. The erasure would be off its disk only after that.\n", log.Node, log.Folder)
	}
	for _, node := range preview.Unasked {
		fmt.Printf("%s didn't answer. If it has a log from before an accepted risk, the erasure would wait for that.\n", node)
	}
}

// await returns once an erasure, if there is one, is in effect, and with --wait once it and all that it first finds are off the disks.
func (c *eraseCommand) await(ctx context.Context, client *admin.Client, erasure *admin.Erasure) (*admin.Erasures, error) {
	number := 0
	for noted, first := time.Now(), true; ; first = false {
		progress, err := client.Erasures(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w; erasures that are stored go on by themselves", err)
		}
		erasure = cmp.Or(erasure, &admin.Erasure{Resumed: progress.MapResumed})
		if progress.MapResumed > erasure.Resumed {
			return nil, fmt.Errorf("%w; repeat them", admin.ErrErasuresResumed)
		}
		current := progress.MapResumed == erasure.Resumed
		if number = max(number, erasure.Number); first && c.Wait && current {
			number = max(number, progress.Stored)
		}
		if current && progress.InEffect >= number && (!c.Wait || progress.OffDisk >= number) {
			return progress, nil
		}
		if c.Wait && (first || time.Since(noted) >= erasureNoteEvery) {
			_ = client.HurryErasures(ctx) // without it, the wait is only longer
		}
		if time.Since(noted) >= erasureNoteEvery {
			noted = time.Now()
			fmt.Fprintf(os.Stderr, "Waiting for %s. The erasure goes on if you stop this command.\n",
				strings.Join(progress.WaitingFor, ", "))
		}
		time.Sleep(admin.ErasurePoll)
	}
}

const mostMarksShown = 16

func printErasures(r eraseReport) {
	if r.Erasure != nil && len(r.Marks) > mostMarksShown {
		fmt.Printf("Erased from every event up to %s, with %d tombstones.\n", timeText(r.At), len(r.Marks))
	} else if r.Erasure != nil {
		fmt.Printf("Erased from every event up to %s. Tombstone: %s.\n", timeText(r.At), strings.Join(r.Marks, ", "))
	}
	fmt.Printf("Erasures: %d stored, %d in effect, %d gone from every disk.\n", r.Stored, r.InEffect, r.OffDisk)
	if r.OnStandbys != nil {
		fmt.Printf("Every standby has %d of them.\n", *r.OnStandbys)
	}
	if len(r.WaitingFor) > 0 {
		fmt.Printf("Files are still to be cleaned on %s; \"velocity erase --wait\" waits for that.\n",
			strings.Join(r.WaitingFor, ", "))
	}
}
