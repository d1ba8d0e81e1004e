// Machines judges a run on separate machines from its generators' reports, and times those machines' floor. README.md has the steps.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"
)

// A report is what this program needs of the output of velocity load --json.
type report struct {
	Started  time.Time `json:"started"`
	Offered  float64   `json:"offered_per_s"`
	Wrong    int64     `json:"wrong"`
	Series   []second  `json:"series"`
	Lateness struct {
		P99 float64 `json:"p99_ms"`
	} `json:"generator_lateness"`
}

type second struct {
	Requests int64   `json:"requests"`
	NotSent  int64   `json:"not_sent"`
	OK       int64   `json:"ok"`
	P99      float64 `json:"p99_ms"`
}

// A tally sums up the same seconds of all generators.
type tally struct {
	seconds            int
	ok, notOK, notSent int64
	p99s               []float64 // of each generator's seconds
}

func (t *tally) add(seconds []second) {
	t.seconds = max(t.seconds, len(seconds))
	for _, s := range seconds {
		t.ok, t.notOK, t.notSent, t.p99s = t.ok+s.OK, t.notOK+s.Requests-s.OK, t.notSent+s.NotSent, append(t.p99s, s.P99)
	}
}

func (t *tally) String() string {
	p99s := slices.Sorted(slices.Values(t.p99s))
	return fmt.Sprintf("%d s: %d ok a second; %d not ok, and %d not sent; a second's p99 was %.1f ms in the median, and %.1f at worst",
		t.seconds, t.ok/int64(t.seconds), t.notOK, t.notSent, p99s[len(p99s)/2], p99s[len(p99s)-1])
}

// lastOf returns the last seconds in which all generators were sending. They start a little apart, and the last of them has the cluster to itself.
func lastOf(reports []report, seconds int) (last tally, _ error) {
	endOf := func(r report) time.Time { return r.Started.Add(time.Duration(len(r.Series)) * time.Second) }
	end := endOf(slices.MinFunc(reports, func(a, b report) int { return endOf(a).Compare(endOf(b)) }))
	for _, r := range reports {
		to := int(end.Sub(r.Started) / time.Second)
		if to < seconds {
			return last, fmt.Errorf("the generators sent together for under %d s", seconds)
		}
		last.add(r.Series[to-seconds : to])
	}
	return last, nil
}

type judgeCommand struct {
	Reports []string `arg:"" type:"existingfile" help:"The report of each generator in one run."`
	Last    uint8    `default:"30" help:"How many seconds to judge, at the run's end."`
}

func (c *judgeCommand) Run() error {
	reports := make([]report, len(c.Reports))
	var whole tally
	var offered, late float64
	var wrong int64
	for i, path := range c.Reports {
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &reports[i])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		r := &reports[i]
		whole.add(r.Series)
		offered, late, wrong = offered+r.Offered, max(late, r.Lateness.P99), wrong+r.Wrong
	}
	last, err := lastOf(reports, max(int(c.Last), 1))
	if err != nil {
		return err
	}
	fmt.Printf("%.0f offered a second by %d generators, of which the latest was %.1f ms late at p99\nall %v\nthe last %v\n",
		offered, len(reports), late, &whole, &last)
	if wrong > 0 {
		return errors.New("some answers were wrong; the reports have examples")
	}
	return nil
}

func main() {
	var commands struct {
		Judge     judgeCommand     `cmd:"" default:"withargs" help:"Judge a run by its generators' reports."`
		FloorNode floorNodeCommand `cmd:"" help:"Be a node of the floor for one caller."`
		Floor     floorCommand     `cmd:"" help:"Time a bare synced write to two of three such nodes."`
	}
	parsed := kong.Parse(&commands, kong.Name("machines"), kong.Description("Measures a cluster on separate machines."))
	parsed.FatalIfErrorf(parsed.Run())
}
