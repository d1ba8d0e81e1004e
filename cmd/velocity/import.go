package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/zones"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
	"example.com/velocity/internal/ops/importer"
)

type importCommand struct {
	Files      []string      `arg:"" name:"file" help:"JSON Lines, CSV or Parquet. Text may be packed with gzip or zstd, and - is standard input."`
	DryRun     bool          `help:"Check every row and load nothing."`
	Resume     bool          `help:"Go on where the same import was interrupted."`
	Rejects    string        `placeholder:"FILE" help:"Where problems are listed. The default is NAME.rejected.csv in this folder, and none in a dry run."`
	RawRejects bool          `help:"Put the rows themselves in that file too, raw identifiers included."`
	Complete   bool          `help:"Vouch that the files have all the history that the cluster lacks, so that features which wait for it become ok. It takes no pipe, and no CSV file without its last line end." env:"-"`
	Stream     bool          `help:"Load a packed pipe as it comes, without room in the temporary folder. If it is damaged, garbled rows may load before its checksum fails." env:"-"`
	Empty      string        `enum:",backup,skip" default:"" placeholder:"backup|skip" help:"Whether an empty file is the backup of a cluster without events, or nothing to load."`
	Rate       uint          `placeholder:"N" help:"Load at most this many rows a second, to leave room for live traffic."`
	Wait       time.Duration `default:"2m" help:"How long to keep trying when no node stores the events."`
	readingFlags
	clusterFlags
	reportFlags
}

// readingFlags settle what a file leaves open.
type readingFlags struct {
	Column           map[string]string `group:"Reading" mapsep:"," placeholder:"NAME=FIELD" help:"Read a column, or a member such as payment.card, as id, type, time or a field."`
	Ignore           []string          `group:"Reading" placeholder:"NAME" help:"Leave out columns, or members and what is inside them."`
	IgnoreType       []string          `group:"Reading" placeholder:"NAME" help:"Do without an export's events of types that no feature names." env:"-"`
	Type             string            `group:"Reading" placeholder:"NAME" help:"The event type of rows that have none."`
	BackslashEscapes bool              `group:"Reading" help:"In quoted CSV cells, a backslash escapes a quote or a backslash."`
	Multiline        bool              `group:"Reading" help:"Vouch that no quote is stray, so that a CSV cell may have lines that look like rows." env:"-"`
	Encoding         string            `group:"Reading" placeholder:"NAME" help:"The encoding of text that isn't UTF-8, such as windows-1252."`
	Timezone         string            `group:"Reading" placeholder:"ZONE" help:"The zone of times without an offset, such as UTC or Europe/London."`
	DateOrder        string            `group:"Reading" enum:",dmy,mdy" default:"" placeholder:"dmy|mdy" help:"How to read dates such as 01/02/2027."`
	TimeUnit         string            `group:"Reading" enum:"s,ms,us,ns" default:"ms" help:"The unit of times that are numbers: s, ms, us or ns."`
	Thousands        string            `group:"Reading" placeholder:"MARK" help:"What separates thousands in integers."`
	Scale            map[string]int    `group:"Reading" mapsep:"," placeholder:"FIELD=N" help:"Move the point of amounts N places to the right: 2 reads 19.99 as 1999."`
	Null             []string          `group:"Reading" sep:"none" placeholder:"TEXT" help:"A cell that means no value, such as NULL."`
	Trim             bool              `group:"Reading" help:"Drop spaces around cells."`
	AsNumber         []string          `group:"Reading" placeholder:"NAME" help:"Columns of ids, keys or labels in which 43.00 is 43."`
	AsBoolean        []string          `group:"Reading" placeholder:"NAME" help:"Columns of labels in which TRUE, t, yes, Y and 1 are true, and likewise for false."`
	AsText           []string          `group:"Reading" placeholder:"NAME" help:"Columns in which cells such as NA, 1.0 or ' a' are real values."`
	OneHeader        bool              `group:"Reading" help:"Vouch that no rejected CSV row is the header of a joined file, so that the rows below it load." env:"-"`
	Joined           bool              `group:"Reading" help:"Vouch that each part of a joined CSV file ends its last line, so that a file with a title may have several headers." env:"-"`
	Verbatim         bool              `group:"Reading" help:"Take such cells as real values in every column, but for those of --null."`
}

func (*importCommand) Help() string {
	return `A JSON line is a request body. A CSV or Parquet file has the columns id, type, time and the fields. Rows may be in
any order, and loading one twice changes nothing. The exit status is 1 if any row was rejected, lost a field,
or was a correction without effect.

Examples:

	velocity import --dry-run history.csv
	velocity import --timezone UTC --column created_at=time --ignore notes history.csv
	velocity import --scale amount=2 auths/*/*.parquet
	velocity import --resume 2027-*.jsonl.gz
	velocity import backup.parquet`
}

// importGarbage is a percentage of the live heap, which is small beside the rows that pass through.
const importGarbage = 300

func (c *importCommand) Run(ctx context.Context) error {
	options, clock, err := c.options(ctx)
	if err != nil {
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(importGarbage))
	began := time.Now()
	options.Progress = func(t importer.Totals, share float64) {
		line := fmt.Sprintf("%s: %d rows, %d rejected", time.Since(began).Round(time.Second), t.Rows, t.Rejected)
		if share > 0 {
			line += fmt.Sprintf(", %.0f%% done", 100*share)
		}
		fmt.Fprintln(os.Stderr, line)
	}
	options.Surveying = func(path string, rows int64) {
		fmt.Fprintf(os.Stderr, "%s: checked %d rows of %s\n", time.Since(began).Round(time.Second), rows, path)
	}
	options.AwaitsEnd = func(field string) {
		fmt.Fprintf(os.Stderr, "Nothing loads until the pipe ends, since a later fraction may show that %s is in another unit than live events send. "+
			"To load rows as they come, pass --scale %[1]s=0 if the unit is the same, or --scale %[1]s=2 to read 19.99 as 1999.\n", field)
	}
	options.AwaitsNote = func(cause error) {
		fmt.Fprintf(os.Stderr, "Rows go on loading, but the cluster has yet to learn that some were expired: %v\n", cause)
	}
	report, err := importer.Run(ctx, options)
	if err != nil && report.Rows == 0 {
		return err
	}
	if report.Resumable {
		err = fmt.Errorf("%w\nRun the same command with --resume to go on from row %d", err, report.Rows+1)
	} else if problems := report.Problems(); err == nil && problems > 0 {
		err = fmt.Errorf("%d of %d rows had problems", min(problems, report.Rows), report.Rows)
		if c.Complete {
			err = fmt.Errorf("%w, so the history isn't marked complete", err)
		}
		if c.Complete && problems == report.Outranked && !c.DryRun {
			err = fmt.Errorf("%w. If the earlier copies may stand, run this again", err)
		}
	}
	if report.Noted != nil {
		time.Sleep(mapSpreads)
	}
	return errors.Join(c.printReport(report, options.Rejects, time.Since(began), clock), err)
}

func (c *importCommand) options(ctx context.Context) (o importer.Options, clock current.Clock, err error) {
	o = importer.Options{
		Files: c.Files, DryRun: c.DryRun, Resume: c.Resume, Rate: int(c.Rate), Patience: c.Wait, Rejects: c.Rejects,
		RawRejects: c.RawRejects, Complete: c.Complete, Stream: c.Stream, Empty: importer.EmptyFile(c.Empty), StateDir: stateDir(),
		Erasures: c.erasureCheck(),
	}
	if o.Rejects == "" && !c.DryRun {
		o.Rejects = filepath.Base(c.Files[0]) + ".rejected.csv"
		if c.Files[0] == source.Stdin {
			o.Rejects = "stdin.rejected.csv"
		}
	}
	if o.Reading, err = c.reading(); err != nil {
		return o, clock, err
	}
	// Asked first, so that a token of too low a role is told to be an admin's, and not the Go client's.
	var view current.View
	if o.Client, view, err = c.historyClient(ctx, current.ToChange, c.Wait); err != nil {
		return o, clock, err
	}
	secretHolder, err := c.dialPool(ctx, o.Client.Addr, pool.Options{Lanes: 1})
	if err != nil {
		return o, clock, err
	}
	defer secretHolder.Close()
	o.Hasher = secretHolder.Hasher()
	return o, view.Clock, nil
}

// stateDir returns the folder for checkpoints, or nothing.
func stateDir() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "velocity")
}

// dialPool connects to the replicas, and so obtains the hashing secret.
func (f *clusterFlags) dialPool(ctx context.Context, addr string, o pool.Options) (_ *pool.Pool, err error) {
	o.Addrs = []string{addr}
	if o.TLS, o.Token, err = f.credentials(); err != nil {
		return nil, err
	}
	return pool.Dial(ctx, o)
}

func (f *readingFlags) reading() (r importer.Reading, err error) {
	r.Source = source.Options{
		Rename: f.Column, Ignore: f.Ignore, Encoding: f.Encoding, Type: f.Type,
		Backslashes: f.BackslashEscapes, Multiline: f.Multiline, Joined: f.Joined,
	}
	r.Cells = spelling.Cells{Null: f.Null, Trim: f.Trim, Thousands: f.Thousands, Verbatim: f.Verbatim}
	r.Scale, r.AsNumber, r.AsBoolean, r.AsText, r.OneHeader = f.Scale, f.AsNumber, f.AsBoolean, f.AsText, f.OneHeader
	r.Times, r.IgnoreTypes = spelling.Times{DateOrder: f.DateOrder, Unit: f.TimeUnit}, f.IgnoreType
	if f.Timezone != "" {
		if r.Times.Zone, err = zones.Load(f.Timezone); err != nil {
			return r, fmt.Errorf("--timezone: %w", err)
		}
	}
	return r, nil
}

func (c *importCommand) printReport(r importer.Report, rejects string, took time.Duration, clock current.Clock) error {
	if r.Problems() == 0 {
		rejects = ""
	}
	rate := int64(float64(r.Rows-r.Resumed) / took.Seconds())
	var uncovered []admin.Uncovered
	if r.Noted != nil {
		uncovered = admin.FindUncovered(r.Noted, clock.Now())
	}
	for _, example := range r.Examples {
		fmt.Fprintln(os.Stderr, example)
	}
	showUndeclared(r.Undeclared)
	warnOfMissingLineEnd(r.NoLastLineEnd...)
	if r.PartialBackup != "" {
		fmt.Fprintf(os.Stderr, "This is not a whole backup, so it can't close a gap: %s. "+
			"If it was split, name all its parts in one command.\n", r.PartialBackup)
	} else if r.UncheckedBackup && !c.Complete {
		fmt.Fprintln(os.Stderr, "An earlier release wrote this backup without totals that show it to be whole, so it can't close a gap. "+
			`Import the events since it, and then run "velocity accept-loss".`)
	}
	return c.print(struct {
		importer.Report
		DryRun      bool              `json:"dry_run"`
		RowsPerS    int64             `json:"rows_per_s"`
		RejectsFile string            `json:"rejects_file,omitempty"`
		Uncovered   []admin.Uncovered `json:"uncovered,omitempty"`
	}{r, c.DryRun, rate, rejects, uncovered}, func() {
		verb := "Loaded"
		if c.DryRun {
			verb = "Would load"
		}
		fmt.Printf("%s %d of %d rows (%s, %d rows/s).\n", verb, r.Loaded, r.Rows, took.Round(time.Millisecond), rate)
		printCount(r.Resumed, "done before the interruption")
		printCount(r.Expired, "left out, as too old to affect any window")
		printCount(r.DroppedType, "left out by --ignore-type")
		printCount(r.Incomplete, "loaded without a field that was bad")
		printCount(r.Uncounted, "loaded, but counted by no feature, as they lack a key or another field that it needs")
		printCount(r.Outranked, "corrections without effect, as a copy that the cluster had goes on counting")
		printCount(r.Rejected, "rejected")
		if rejects != "" && c.RawRejects {
			fmt.Printf("The rows and reasons are in %s. It holds raw identifiers, so delete it when you are done.\n", rejects)
		} else if rejects != "" {
			fmt.Printf("The lines and reasons are in %s.\n", rejects)
		}
		if r.Restored {
			fmt.Println(repeatLaterErasures)
		}
		printUncovered(uncovered)
	})
}

func printUncovered(uncovered []admin.Uncovered) {
	printRollout(admin.Rollout{Uncovered: uncovered})
	if len(uncovered) > 0 {
		fmt.Println("\nTo end the wait, restore the source's final backup, import the missing events with --complete, or see \"velocity accept-loss\".")
	}
}

func printCount(rows int64, what string) {
	if rows > 0 {
		fmt.Printf("  %d %s\n", rows, what)
	}
}
