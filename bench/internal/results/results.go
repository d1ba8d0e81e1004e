// Package results is the record of a benchmark's runs.
package results

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/bench/internal/machine"
)

// The cases that are drawn.
const (
	Ladder  = "ladder"
	Death   = "death"
	Network = "network"
)

// Nodes is the usual size of a Velocity cluster.
const Nodes = 3

// Figures are what every system reports. The names are those of `velocity load --json`.
type Figures struct {
	Offered         float64 `json:"offered_per_s"`
	EventsPerSecond float64 `json:"events_per_s"`
	Seconds         float64 `json:"seconds"`
	P50             float64 `json:"p50_ms"`
	P99             float64 `json:"p99_ms"`
	P999            float64 `json:"p999_ms"`
	WorstSecond     float64 `json:"worst_second_p99_ms,omitempty"`
	LongestGap      float64 `json:"longest_gap_ms,omitempty"`
	LongestCall     float64 `json:"longest_call_ms,omitempty"`
	CallerCPU       float64 `json:"caller_cpu_us,omitempty"`
	OKShare         float64 `json:"ok_share"`
	Checked         int64   `json:"checked"`
	Wrong           int64   `json:"wrong"`
	Lateness        struct {
		P99 float64 `json:"p99_ms"`
	} `json:"generator_lateness"`
	Classes map[string]Latency `json:"classes,omitempty"`
	Flagged Latency            `json:"flagged_answers,omitzero"` // the true waits of those that weren't ok
	Reasons map[string]int64   `json:"flagged,omitempty"`

	OKShareByType map[string]float64 `json:"ok_share_by_type,omitempty"`
	TurnedAway    int64              `json:"turned_away,omitempty"` // refused for overload within the timeout
}

// A Latency is that of one class of requests.
type Latency struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.2f, p99 %.2f, p99.9 %.2f", l.P50, l.P99, l.P999)
}

// Cost is what all of a system's servers used together.
type Cost struct {
	CPUPerEvent     float64 `json:"cpu_us_per_event"`
	WrittenPerEvent float64 `json:"bytes_written_per_event"`
	Memory          int64   `json:"resident_bytes"`
	Work            float64 `json:"work_us_per_event,omitempty"`        // CPU but for polling, for each event that was stored
	SettledCPU      float64 `json:"settled_cpu_us_per_event,omitempty"` // from idle before the run to idle after it
	KeyLoads        float64 `json:"key_loads_per_event,omitempty"`      // on each node
	Runs            float64 `json:"runs,omitempty"`                     // the most on any node, at the end
	Collections     float64 `json:"collections,omitempty"`              // of garbage, on each node
}

// NewCost divides the usage between two moments among the events served between them.
func NewCost(before, after machine.Usage, events int64) Cost {
	n := float64(max(events, 1))
	return Cost{
		CPUPerEvent:     float64((after.CPU - before.CPU).Microseconds()) / n,
		WrittenPerEvent: float64(after.Written-before.Written) / n,
		Memory:          after.Memory,
	}
}

// A State is what a node has stored at the end of a run, beside its memory.
type State struct {
	Bound          int64             `json:"memory_bound_bytes"`
	PeakMemory     int64             `json:"peak_resident_bytes"` // of any node, since it started
	All            machine.Footprint `json:"logs_and_views"`
	Views          machine.Footprint `json:"views"`
	RestartSeconds float64           `json:"restart_s,omitempty"`
}

func (s *State) String() string {
	text := fmt.Sprintf("a node has %d MB, %.1f times its bound, %.0f%% in the page cache; views %d MB, %.0f%%; peak memory %d of %d MiB",
		s.All.Bytes/1e6, float64(s.All.Bytes)/float64(s.Bound), s.All.CachedPercent(), s.Views.Bytes/1e6, s.Views.CachedPercent(),
		s.PeakMemory>>20, s.Bound>>20)
	if s.RestartSeconds > 0 {
		text += fmt.Sprintf("; restart %.1f s", s.RestartSeconds)
	}
	return text
}

// A Mark is something that happened during a run.
type Mark struct {
	Second float64 `json:"second"`
	What   string  `json:"what"`
}

// A Lag is how many seconds the stream and the recompute were behind, on the worst node, at one moment of a run.
type Lag struct {
	Second    float64 `json:"second"`
	Stream    float64 `json:"stream_s"`
	Recompute float64 `json:"recompute_s"`
}

// A Run is one measurement.
type Run struct {
	System     string           `json:"system"`
	Case       string           `json:"case"`
	Version    string           `json:"version,omitempty"`
	Ended      time.Time        `json:"ended"`
	Machine    *machine.Machine `json:"machine"`
	MergedFrom string           `json:"merged_from,omitempty"`
	Figures
	Nodes     int             `json:"nodes,omitempty"`
	Threads   Threads         `json:"threads,omitempty"`
	Floor     float64         `json:"floor_p99_ms,omitempty"` // just before the run
	Steal     float64         `json:"stolen_cores,omitempty"`
	DiskRate  float64         `json:"disk_bytes_per_s,omitempty"`  // written by all nodes together
	Throttled int64           `json:"throttled_periods,omitempty"` // under a CPU quota, on all nodes together
	Cost      Cost            `json:"cost,omitzero"`
	State     *State          `json:"state,omitempty"`
	Marks     []Mark          `json:"marks,omitempty"`
	Lags      []Lag           `json:"lags,omitempty"`
	Minutes   []Minute        `json:"minutes,omitempty"`
	Command   []string        `json:"command,omitempty"`
	Report    json.RawMessage `json:"report,omitempty"` // all that the command printed
}

// A Second is one entry of the series in a run's Report.
type Second struct {
	Second int     `json:"second"`
	OK     int64   `json:"ok"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	Max    float64 `json:"max_ms"`
}

// Series returns the run second by second.
func (r *Run) Series() ([]Second, error) {
	var report struct{ Series []Second }
	err := json.Unmarshal(r.Report, &report)
	return report.Series, err
}

// HasTimeline reports whether the run is drawn second by second. Cases are, and only they have a floor.
func (r *Run) HasTimeline() bool { return r.Case == Death || r.Case == Network || r.Floor > 0 }

// Line names the ladder that the run is a step of.
func (r *Run) Line() string {
	if r.Case == Ladder {
		return r.System
	}
	return r.System + ", " + r.Case
}

const version = 1

// A File keeps every run that was made into it, the worse ones too.
type File struct {
	Version int    `json:"version"`
	Runs    []*Run `json:"runs"`
	path    string
}

// Open reads a file, which need not exist yet.
func Open(path string) (*File, error) {
	f := &File{Version: version, path: path}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	if err == nil {
		err = json.Unmarshal(text, f)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	if f.Version != version {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, f.Version, version)
	}
	return f, nil
}

// Ladders returns the runs of the piece ladder, and of each case that a system ran at several rates.
func (f *File) Ladders() (steps []*Run) {
	for _, run := range f.Runs {
		atOtherRate := func(other *Run) bool { return other.Line() == run.Line() && other.Offered != run.Offered }
		if run.Case == Ladder || run.Floor > 0 && slices.ContainsFunc(f.Runs, atOtherRate) {
			steps = append(steps, run)
		}
	}
	return steps
}

// Add saves a run at once, so that a later failure doesn't lose it.
func (f *File) Add(run *Run) error {
	f.Runs = append(f.Runs, run)
	return f.save()
}

// Merge adds the runs that are new in another results file, or in a copy of what a benchmark printed.
func (f *File) Merge(path string) error {
	runs, err := readRuns(path)
	if err != nil {
		return err
	}
	if len(runs) == 0 {
		return fmt.Errorf("%s has no runs", path)
	}
	for _, run := range runs {
		isSame := func(known *Run) bool {
			return known.row() == run.row() && (run.Offered > 0 || known.Ended.Equal(run.Ended))
		}
		if !slices.ContainsFunc(f.Runs, isSame) {
			run.MergedFrom = filepath.Base(path)
			f.Runs = append(f.Runs, run)
		}
	}
	return f.save()
}

func readRuns(path string) ([]*Run, error) {
	if filepath.Ext(path) != ".json" {
		text, err := os.ReadFile(path)
		return parseTable(string(text)), err
	}
	other, err := Open(path)
	if err != nil {
		return nil, err
	}
	return other.Runs, nil
}

func (f *File) save() error {
	text, err := json.MarshalIndent(f, "", " ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(f.path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(f.path+".new", f.path)
}
