package counters_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/load/traffic"
)

// The benchmarks take one part at a time, on one thread, through a log of several stretches. Run them with -benchtime 1x.
const (
	stretches        = 6
	framesPerStretch = 32_000
	eventsPerFrame   = 32
	eventsPerStretch = framesPerStretch * eventsPerFrame
	eventsPerMilli   = 500
	lastTime         = start + stretches*eventsPerStretch/eventsPerMilli
)

var benchOutcomes = flag.String("outcomes", "", "have the benchmarks send outcomes: with-event, own-event, same-id or revised")

// An outcome follows its event by so many events, which puts a tenth in the next stretch. One in lateShare comes stretches later.
const outcomeAfter, lateOutcomeAfter, lateShare = eventsPerStretch / 20, 7 * eventsPerStretch / 4, 33

// referenceRules have the tombstones of some years.
var referenceRules = sync.OnceValue(func() *record.Rules {
	var list event.TombstoneList
	for n := range 40_000 {
		list = event.Tombstone{Mark: hasher.Identifier([]byte(strconv.Itoa(n))), At: start - 1}.Append(list)
	}
	defs := featurefile.Reference()
	if *benchOutcomes != "" {
		const path = "../../bench/outcomes.yaml"
		text := string(must.Get(os.ReadFile(path)))
		if traffic.OutcomeForm(*benchOutcomes) == traffic.Revised { // the features on outcomes follow revisions
			text = strings.NewReplacer("outcome: label", "outcome: label\n  rev: revision", "where:", "revisions: latest, where:").Replace(text)
		}
		defs = must.Get(featurefile.Parse(path, []byte(text)))
	}
	return record.NewRules(defs, event.NewErasures(hasher.Marker(), list, defs.ForTombstones()), hasher.Marker())
})

// referenceFrames are the everyday mix of the reference features. One in twenty is a retry.
var referenceFrames = sync.OnceValue(func() (frames [][]byte) {
	defs, random := referenceRules().Defs, rand.New(rand.NewPCG(1, 2))
	mix := &traffic.Mix{Schema: must.Get(traffic.NewSchema(defs)), Plan: must.Get(traffic.NewPlan(1, nil)), Lanes: 1}
	mix.Outcomes = traffic.OutcomeForm(*benchOutcomes)
	requests := benchRequests{generator: traffic.NewGenerator(mix, 0), form: mix.Outcomes}
	var recent [1 << 10][]byte
	var rows []byte
	for n := range stretches * eventsPerStretch {
		encoded := recent[random.IntN(len(recent))]
		if encoded == nil || random.IntN(20) != 0 {
			encoded = referenceEvent(defs, requests.next(start+int64(n/eventsPerMilli)))
			recent[n%len(recent)] = encoded
		}
		event.Call{Sender: event.Sender(n), Variant: 1}.Mark(encoded)
		var e event.Event
		_ = e.Decode(encoded) // it was just encoded
		var groups event.GroupMask
		for _, group := range defs.Groups {
			if group.Applies(&e) {
				groups |= 1 << group.Slot
			}
		}
		if rows = event.AppendRow(rows, event.Home, groups, encoded); (n+1)%eventsPerFrame == 0 {
			frames, rows = append(frames, slices.Clone(rows)), rows[:0]
		}
	}
	return frames
})

// benchRequests are a generator's events, and the outcomes that follow them.
type benchRequests struct {
	generator    *traffic.Generator
	form         traffic.OutcomeForm
	events       int
	prompt, late []traffic.Request // whose outcomes are to come
}

func (q *benchRequests) next(now int64) (r traffic.Request) {
	switch {
	case len(q.prompt) > outcomeAfter:
		r, q.prompt = q.prompt[0], q.prompt[1:]
		r.BecomeOutcome(q.form)
	case len(q.late) > lateOutcomeAfter/lateShare:
		r, q.late = q.late[0], q.late[1:]
		r.BecomeOutcome(q.form)
	default:
		q.generator.Next(&r, now)
		q.events++
		if q.form.Follows() && q.events%lateShare == 0 {
			q.late = append(q.late, r)
		} else if q.form.Follows() {
			q.prompt = append(q.prompt, r)
		}
	}
	return r
}

func referenceEvent(defs *feature.Set, r traffic.Request) []byte {
	var b event.Builder
	var text [64]byte
	for f := range traffic.FieldCount {
		switch number, _ := defs.FieldNumber(f.String()); {
		case !r.Present.Has(f):
		case f == traffic.Amount:
			b.SetInteger(number, int64(r.Values[f]))
		case f == traffic.Country || f == traffic.Outcome:
			b.SetLabel(number, string(r.AppendValue(text[:0], f)))
		default:
			b.SetIdentifier(number, hasher.Identifier(r.AppendValue(text[:0], f)))
		}
	}
	if number, _ := defs.FieldNumber(traffic.RevisionName); r.Revised {
		b.SetInteger(number, 1)
	}
	number, _ := defs.TypeNumber(r.Type.String())
	return b.Append(nil, hasher, event.Head{ID: string(r.AppendID(text[:0])), Type: number, Time: r.Time, Version: 1})
}

func stretch(n int) [][]byte { return referenceFrames()[n*framesPerStretch:][:framesPerStretch] }

// A frameLog has an entry for each reference frame.
type frameLog struct{ runs.Log }

func (l frameLog) Scan(from, to uint64, visit func(uint64, []byte) error) (err error) {
	for index := from; index <= to && err == nil; index++ {
		err = visit(index, referenceFrames()[index-1])
	}
	return err
}

func (l frameLog) ScanAs(_ host.Priority, from, to uint64, visit func(uint64, []byte) error) error {
	return l.Scan(from, to, visit)
}

func (l frameLog) Read(indexes []uint64, visit func(uint64, []byte) error) error {
	for _, index := range indexes {
		if err := l.Scan(index, index, visit); err != nil {
			return err
		}
	}
	return nil
}

// A directHost runs jobs at once, and tasks when it is told to.
type directHost struct {
	host.Host
	workers int
	onLoop  bool
	tasks   []*directTask
}

type directTask struct {
	run   func()
	woken bool
}

func (t *directTask) Wake() { t.woken = true }

func (*directHost) Now() time.Duration           { return time.Second }
func (*directHost) Go(_ host.Priority, f func()) { f() }
func (h *directHost) WorkersOnLoop() bool        { return h.onLoop }
func (*directHost) TurnEnds() time.Duration      { return 0 }
func (h *directHost) Workers() int               { return h.workers }

func (h *directHost) NewTask(_ int, run func()) host.Task {
	h.tasks = append(h.tasks, &directTask{run: run})
	return h.tasks[len(h.tasks)-1]
}

func (h *directHost) runTasks() {
	for slices.ContainsFunc(h.tasks, func(t *directTask) bool { return t.woken }) {
		h.runRound()
	}
}

func (h *directHost) runRound() {
	for _, t := range h.tasks {
		if t.woken {
			t.woken = false
			t.run()
		}
	}
}

// measure reports the time of some work for each event. It can't be repeated, so b.N doesn't count.
func measure(b *testing.B, events int, work func()) {
	b.ResetTimer()
	pprof.Do(b.Context(), pprof.Labels("part", b.Name()), func(context.Context) { work() }) // for pprof's -tagfocus
	b.StopTimer()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.Elapsed())/float64(events), "ns/event")
}

// foldJob writes to a folder of its own.
func foldJob(b testing.TB) fold.Job {
	folder := newFolder(new(directHost), vfs.OS)
	folder.Filters.Set(16 << 30)
	folder.Dir = b.TempDir()
	idFolder, _, err := tiers.Open(folder)
	must.Succeed(b, err)
	return fold.Job{
		Scan: runs.Scan{Rules: referenceRules(), Horizon: start, Pace: func() error { return nil }},
		Log:  frameLog{}, RunFolder: folder, IDFolder: idFolder,
	}
}

// streamStretch makes the files that follow a job's base.
func streamStretch(job fold.Job) fold.Files {
	after := job.Base.Runs.Through()
	s := stream.New(after)
	for i, rows := range stretch(len(job.Base.Runs)) {
		s.Add(after+uint64(i+1), rows, eventsPerFrame, 0, nil)
	}
	return must.Get(s.Next(after+framesPerStretch, 1<<40).Run(job, start))
}

func BenchmarkAnEvent(b *testing.B) {
	offheap.Start(4<<30, func() {})
	job := foldJob(b)
	for range stretches - 1 {
		job.Base = job.Base.Then(streamStretch(job))
	}
	last := streamStretch(job)
	all := job.Base.Then(last)
	defer all.Release()

	b.Run("ids", func(b *testing.B) {
		var older tiers.Prober
		older.Use(all.IDs[:stretches-3])
		index := ids.New(&older, offheap.ForRequests)
		defer index.Free()
		add := func(n int) {
			for _, rows := range stretch(n) {
				index.Add(nil, &ids.Batch{Rows: rows}, referenceRules(), lastTime)
			}
		}
		add(stretches - 3)
		add(stretches - 2)
		measure(b, eventsPerStretch, func() { add(stretches - 1) })
	})
	for _, workers := range []int{1, 3} {
		b.Run("workers="+strconv.Itoa(workers), func(b *testing.B) { benchmarkWorkers(b, workers) })
	}
	for _, threads := range []int{1, 2, 5} {
		job.Helpers = realHelpers(threads - 1)
		b.Run("stream/threads="+strconv.Itoa(threads), func(b *testing.B) {
			measure(b, eventsPerStretch, func() { streamStretch(job).Release() })
			_, idBytes := last.IDs.Disk()
			b.ReportMetric(float64(last.Runs.Sizes().Disk+idBytes)/eventsPerStretch, "B/event")
		})
		b.Run("recompute/threads="+strconv.Itoa(threads), func(b *testing.B) {
			job := recompute.Job{Job: job, StepBytes: 1 << 40}
			measure(b, eventsPerStretch, func() { must.Get(job.Replace(last)).Release() })
			b.ReportMetric(float64(job.Rewritten), "rewritten")
		})
	}
	b.Run("merge", func(b *testing.B) {
		var merged runs.Set
		measure(b, stretches*eventsPerStretch, func() { merged = runs.Set{must.Get(all.Runs.Merge(job.Scan))} })
		b.ReportMetric(float64(merged.Sizes().Disk)/(stretches*eventsPerStretch), "B/event")
		merged.Release()
	})
}

// benchmarkWorkers counts and scores the last stretch, with the keys of all earlier ones resident.
func benchmarkWorkers(b *testing.B, workers int) {
	h, index := &directHost{workers: workers}, ids.New(new(tiers.Prober), offheap.ForRequests)
	defer index.Free()
	setting := &inline.Setting{Rules: referenceRules(), Horizon: start, Epoch: 1, Memory: 1 << 40}
	pool := inline.NewWorkerPool(h, setting, func(err error) { b.Error(err) })
	count := func(frames [][]byte, verdicts [][]ids.Verdict) {
		for i, rows := range frames {
			pool.Issue(&inline.Command{Setting: setting, Rows: rows, Verdicts: verdicts[i], Counts: true, Reading: inline.ScoredValues, AsOf: lastTime})
			h.runTasks()
		}
	}
	var verdicts [][]ids.Verdict
	for _, rows := range referenceFrames() {
		verdicts = append(verdicts, index.Add(nil, &ids.Batch{Rows: rows}, referenceRules(), lastTime))
	}
	const warm = (stretches - 1) * framesPerStretch
	count(referenceFrames()[:warm], verdicts)
	measure(b, eventsPerStretch, func() { count(referenceFrames()[warm:], verdicts[warm:]) })
	records, bytes := pool.Resident()
	b.ReportMetric(float64(records), "records")
	b.ReportMetric(float64(bytes)/float64(records), "B/record")
	pool.Stop(setting, nil)
	h.runTasks()
}
