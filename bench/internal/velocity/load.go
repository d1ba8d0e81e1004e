package velocity

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/results"
)

// An Action is something that is done to a cluster under load. It calls mark to note a moment.
type Action struct {
	Second int // after which it starts; from 1
	Do     func(mark func(what string)) error
}

// A Load is one run of `velocity load`.
type Load struct {
	Args     []string
	Progress io.Writer
	// Actions are done in order, each after the one before. Without any, the run measures the servers' cost.
	Actions    []Action
	SampleLags bool
	// ByMinute has the nodes' state noted for each minute.
	ByMinute bool
}

// Load runs the generator to its end. A wrong answer is not an error here: it shows in the run's figures.
func (c *Cluster) Load(ctx context.Context, l Load) (*results.Run, error) {
	run := &results.Run{Command: append([]string{"load"}, l.Args...), Nodes: len(c.Nodes)}
	cmd := c.command(ctx, run.Command...)
	var report bytes.Buffer
	cmd.Stdout = &report
	progress, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	throttled, err := c.throttled()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	w := watcher{cluster: c, run: run, actions: l.Actions, measures: len(l.Actions) == 0, byMinute: l.ByMinute}
	sampling, stopSampling := context.WithCancel(ctx)
	var sampler errgroup.Group
	began := time.Now()
	if l.SampleLags {
		sampler.Go(func() (err error) {
			run.Lags, err = c.sampleLags(sampling, began)
			return err
		})
	}
	stolen, written := machine.Stolen(), machine.WrittenToDisk(c.dir)
	lastLine := w.follow(ctx, io.TeeReader(progress, l.Progress))
	run.Steal = (machine.Stolen() - stolen).Seconds() / time.Since(began).Seconds()
	run.DiskRate = float64(machine.WrittenToDisk(c.dir)-written) / time.Since(began).Seconds()
	stopSampling()
	w.err = errors.Join(w.err, sampler.Wait())
	for i := range run.Lags {
		run.Lags[i].Second -= w.started.Sub(began).Seconds()
	}
	exit := cmd.Wait()
	run.Report = report.Bytes()
	if json.Unmarshal(run.Report, &run.Figures) != nil {
		return nil, errors.Join(context.Cause(ctx), fmt.Errorf("velocity load: %w: %s", exit, lastLine))
	}
	run.Throttled, err = c.throttled()
	run.Throttled -= throttled
	return run, errors.Join(err, w.finish(ctx))
}

// A watcher acts on the generator's progress, which has a line at the end of each measured second.
type watcher struct {
	cluster  *Cluster
	run      *results.Run
	actions  []Action
	measures bool
	byMinute bool

	started time.Time
	usage   []machine.Usage           // at the end of each second
	threads map[string]machine.Thread // at the end of the latest
	first   metrics                   // at the end of the first second
	minute  []metrics                 // since this minute began
	err     error
}

func (w *watcher) follow(ctx context.Context, progress io.Reader) (lastLine string) {
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		var second int
		lastLine = lines.Text()
		if _, err := fmt.Sscanf(lastLine, "%ds", &second); err == nil && w.err == nil {
			w.err = w.secondEnded(ctx, second)
		}
	}
	return lastLine
}

func (w *watcher) secondEnded(ctx context.Context, second int) error {
	if second == 1 {
		w.started = time.Now().Add(-time.Second)
	}
	if w.measures {
		usage, err := w.cluster.Usage()
		w.usage = append(w.usage, usage)
		w.noteThreads()
		if second == 1 && err == nil {
			w.first, err = w.cluster.metrics(ctx)
			w.minute = []metrics{w.first}
		}
		if w.byMinute && second%secondsPerSample == 0 && err == nil {
			err = w.sampleMinute(ctx)
		}
		return err
	}
	for ; len(w.actions) > 0 && w.actions[0].Second <= second; w.actions = w.actions[1:] {
		if err := w.actions[0].Do(w.mark); err != nil {
			return err
		}
	}
	return nil
}

// noteThreads adds the last second to the run's account of threads. Those that change their names count under the later one.
func (w *watcher) noteThreads() {
	threads := machine.Threads(w.cluster.pids()...)
	for id, is := range threads {
		if was, known := w.threads[id]; known {
			w.run.Threads.Add(is.Name, is.Ran-was.Ran, is.Waited-was.Waited)
		}
	}
	w.threads = threads
}

func (w *watcher) mark(what string) {
	w.run.Marks = append(w.run.Marks, results.Mark{Second: time.Since(w.started).Seconds(), What: what})
}

// finish divides the usage among the ok answers of the seconds that it covers.
func (w *watcher) finish(ctx context.Context) error {
	series, err := w.run.Series()
	if err != nil || w.err != nil || len(w.usage) < 2 {
		return errors.Join(err, w.err)
	}
	var answers int64
	for _, second := range series[1:len(w.usage)] {
		answers += second.OK
	}
	w.run.Cost = results.NewCost(w.usage[0], w.usage[len(w.usage)-1], answers)
	for _, usage := range w.usage {
		w.run.Cost.Memory = max(w.run.Cost.Memory, usage.Memory)
	}
	w.run.Threads.Divide(float64(w.run.Nodes * (len(w.usage) - 1)))
	last, err := w.cluster.metrics(ctx)
	if err == nil && len(w.minute) == samplesPerMinute { // the last second has no line
		err = w.sampleMinute(ctx)
	}
	if err != nil {
		return err
	}
	const loads, collections = "velocity_cache_misses_total", "go_gc_duration_seconds_count"
	events := max(w.run.EventsPerSecond*(w.run.Seconds-1), 1)
	w.run.Cost.KeyLoads, w.run.Cost.Runs = (last.sum(loads)-w.first.sum(loads))/float64(w.run.Nodes)/events, last.most("velocity_runs")
	w.run.Cost.Work = 1e6 * (last.work() - w.first.work()) / events
	w.run.Cost.Collections = (last.sum(collections) - w.first.sum(collections)) / float64(w.run.Nodes)
	return nil
}
