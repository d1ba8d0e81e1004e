package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/explain"
)

type explainCommand struct {
	clusterFlags
	reportFlags
	hashFlags
	Feature string   `arg:"" optional:"" help:"The feature's name. Leave it out with --event."`
	Key     []string `arg:"" optional:"" name:"field=value" sep:"none" help:"The fields of its key."`
	At      string   `help:"Explain the value as of an earlier time, in RFC 3339 or Unix milliseconds." placeholder:"TIME" env:"-"`
	Event   string   `help:"List the copies of the event with this id, and its features as of its arrival. Give one of its identifiers too. Needs the role \"admin\"." placeholder:"ID" env:"-"`
	Fields  bool     `help:"Add each event's fields. Needs the role \"admin\"." env:"-"`
	Limit   int      `help:"How many events to list, up to 500." default:"50" env:"-"`
	Cursor  string   `help:"Go on from where an earlier page ended." env:"-"`
}

type hashFlags struct {
	Hash []string `help:"Name an identifier by the hash that top and exports print, in the place of field=value. Needs the role \"admin\"." placeholder:"FIELD=HEX" sep:"none" env:"-"`
}

// parseWith reads a command's arguments of the form field=value, and its hashes.
func (f *hashFlags) parseWith(arguments []string) (admin.Fields, admin.Hashes, error) {
	fields, err := parseFields(arguments)
	if err != nil {
		return nil, nil, err
	}
	hashes, err := parseFields(f.Hash)
	return fields, admin.Hashes(hashes), err
}

// hintAtHashes is for a command that has found nothing, perhaps because it hashed a hash again.
func hintAtHashes(fields admin.Fields) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if _, err := event.ParseHash(fields[name]); err == nil {
			fmt.Fprintf(os.Stderr, "The value of %s looks like a hash. If it is one, pass it as --hash %[1]s=HEX.\n", name)
		}
	}
}

func (*explainCommand) Help() string {
	return `Lists a feature's window, its buckets, the path that holds each, and the events behind them, newest first. With --at, it counts only the events that had arrived by then. Needs the role "read". Exits 1 if the events don't add up to the value.

Examples:

	velocity explain card_spend_24h card=tok_4242
	velocity explain card_auths_1h card=tok_4242 --at 2027-01-05T14:16:39.417Z
	velocity explain device_events_24h --hash device=5b1f0c9e7a3d44e2906c81af
	velocity explain device_cards_10m device=d-17 --fields
	velocity explain --event auth-7f3a card=tok_4242
	velocity explain device_merchant_auths_7d device=d-17 merchant=m-3 --limit 200 --json`
}

func (c *explainCommand) Run(ctx context.Context) error {
	if c.Event != "" {
		return c.explainEvent(ctx)
	} else if c.Feature == "" {
		return errors.New("name a feature and its key, or pass --event")
	}
	fields, hashes, err := c.parseWith(c.Key)
	if err != nil {
		return err
	}
	request := admin.ExplainRequest{Feature: c.Feature, Fields: fields, Hashes: hashes, At: c.At, WithFields: c.Fields}
	request.Page = explain.Page{Cursor: c.Cursor, Limit: c.Limit}
	report, err := ask(ctx, &c.clusterFlags, func(client *admin.Client, ctx context.Context) (*explain.Report, error) {
		return client.Explain(ctx, request)
	})
	if err != nil {
		return err
	}
	if report.TotalEvents == 0 {
		hintAtHashes(fields)
	}
	if err := c.print(report, func() { printExplanation(report, c.Fields) }); err != nil || report.Matches {
		return err
	}
	return fmt.Errorf(`the events come to %s; unless the value is flagged as erasing or correcting, run "velocity audit"`, figureText(report.Recounted))
}

// parseFields reads arguments of the form field=value.
func parseFields(arguments []string) (admin.Fields, error) {
	fields := admin.Fields{}
	for _, argument := range arguments {
		name, value, found := strings.Cut(argument, "=")
		if !found {
			return nil, errors.New("give each field as NAME=VALUE, such as card=tok_4242")
		}
		if _, given := fields[name]; given {
			return nil, fmt.Errorf("field %q is given twice", name)
		}
		fields[name] = value
	}
	return fields, nil
}

func printExplanation(r *explain.Report, withFields bool) {
	source := "by the events that had arrived then"
	if r.Node != "" {
		source = fmt.Sprintf("on %s (shard %d)", r.Node, r.Shard)
	}
	fmt.Printf("%s is %s as of %s, %s.\n", r.Feature, figureText(r.Value), timeText(r.AsOf), source)
	if r.Status == answer.Stale {
		fmt.Printf("That is stale (%s): it may lack events of the last %v.\n", r.Reason, milliseconds(r.AgeMS))
	}
	if r.LoggedLater > 0 {
		fmt.Printf("That leaves out %s logged later. Any that a restore or a retired shard brought may have counted.\n",
			english.Plural(r.LoggedLater, "event", ""))
	}
	if events := english.Plural(r.TotalEvents, "event", ""); r.BucketMS == 0 {
		fmt.Printf("It rests on %s, and has every event since %s.\n", events, timeText(r.WindowStart))
	} else {
		fmt.Printf("It rests on %s. Its window starts at %s, and has buckets of %v.\n", events, timeText(r.WindowStart), milliseconds(r.BucketMS))
	}
	if r.Reset != nil {
		fmt.Printf("That is without the events up to %s, when it was reset by the id %s.\n", timeText(r.Reset.Time), idText(r.Reset))
	}
	if r.Node == "" {
		printScored(r)
	}
	if len(r.Events) > 0 {
		printEvents(r, withFields)
	}
	if len(r.Withdrawn) > 0 {
		printWithdrawn(r)
	}
	if r.Next != "" {
		fmt.Printf("\nFor older events, add --cursor %s\n", r.Next)
	}
}

func printEvents(r *explain.Report, withFields bool) {
	buckets := [][]any{{"BUCKET", "EVENTS", "VALUE", "BATCH", "STREAM", "INLINE"}}
	for _, b := range r.Buckets {
		buckets = append(buckets, []any{
			timeText(b.Start), b.Events, figureText(b.Value),
			figureText(b.Paths[explain.Batch]), figureText(b.Paths[explain.Stream]), figureText(b.Paths[explain.Inline]),
		})
	}
	printTable(buckets)
	events := [][]any{{"TIME", "VALUE", "PATH", "ID"}}
	if withFields {
		events[0] = append(events[0], "FIELDS")
	}
	for _, e := range r.Events {
		id := idText(&e)
		if e.Revision != 0 {
			id += fmt.Sprintf(" (revision %d)", e.Revision)
		}
		row := []any{timeText(e.Time), e.Value, e.Path, id}
		if withFields {
			row = append(row, fieldsText(e.Fields))
		}
		events = append(events, row)
	}
	printTable(events)
}

func printWithdrawn(r *explain.Report) {
	fmt.Printf("\nRevisions have withdrawn %s from that window.\n", english.Plural(r.TotalWithdrawn, "event", ""))
	withdrawn := [][]any{{"TIME", "REVISION", "ID"}}
	for _, e := range r.Withdrawn {
		withdrawn = append(withdrawn, []any{timeText(e.Time), e.Revision, idText(&e)})
	}
	printTable(withdrawn)
}

// doubtTexts complete the sentence "The log doesn't show what its reply had, because".
var doubtTexts = map[explain.Doubt]string{
	explain.Overlap:    "other events of this key may have been on their way just then",
	explain.Redefined:  "the feature has been added, changed or regrouped since",
	explain.Erased:     "an erasure may since have taken some of its events or members",
	explain.Unrecorded: "it lacks a record of that call, or may lack other events",
}

func printScored(r *explain.Report) {
	switch s := r.Scored; {
	case s == nil:
		fmt.Println("No single event is known to have arrived just then.")
	case s.Doubt == "":
		fmt.Printf("The reply to %q, which arrived just then, can have had no other value than %s.\n", s.ID, figureText(s.Recounted))
	default:
		fmt.Printf("%q arrived just then. The log doesn't show what its reply had, because %s.\n", s.ID, doubtTexts[s.Doubt])
		fmt.Printf("By today's rule and in order of arrival, that reply comes to %s.\n", figureText(s.Recounted))
	}
	if r.Scored == nil || figureText(r.Scored.Recounted) != figureText(r.Value) {
		fmt.Println("Unlike the value above, a reply leaves out its own event with exclude_current, and otherwise counts it even from before the window.")
	}
}

func idText(e *explain.Event) string {
	if e.ID == nil {
		return "not found; its hash is " + e.IDHash
	}
	return strconv.Quote(*e.ID) // a caller chose it, and it may hold control characters
}

func figureText(value *int64) string {
	if value == nil {
		return "none"
	}
	return strconv.FormatInt(*value, 10)
}

func timeText(t time.Time) string { return t.Format("2006-01-02T15:04:05.000Z07:00") }
