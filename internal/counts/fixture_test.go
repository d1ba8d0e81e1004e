package counts_test

import (
	"fmt"
	"sync"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/host/simhost"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/must"
	"example.com/velocity/internal/request/snapshot"
)

// tester is what testing.T and rapid.T share.
type tester interface {
	must.Test
	Fatalf(format string, args ...any)
}

const (
	start      = simhost.StartWall
	closeAfter = feature.Minute
	patience   = time.Minute // of simulated time
)

const (
	cardField = iota
	deviceField
	amountField
	outcomeField
)

var hasher = event.NewHasher([]byte("test"))

// testDefs has one family of short windows and one of long ones, each with every kind, a filter, and one window of
// the other length.
func testDefs(t tester) *feature.Set {
	fields := []feature.Field{
		{Name: "card", Type: feature.Key}, {Name: "device", Type: feature.Key},
		{Name: "amount", Type: feature.Integer}, {Name: "outcome", Type: feature.Label},
	}
	var features []*feature.Feature
	for _, windows := range [][8]int64{
		{
			feature.Minute, 10 * feature.Minute, 10 * feature.Minute, feature.Minute, feature.Minute,
			10 * feature.Minute, feature.Hour, feature.Minute,
		},
		{30 * feature.Day, feature.Day, 7 * feature.Day, feature.Day, feature.Hour, 7 * feature.Day, feature.Minute, feature.Hour},
	} {
		for i, f := range []feature.Feature{
			{Kind: feature.Count}, {Kind: feature.Sum, Of: "amount"}, {Kind: feature.Distinct, Of: "card"},
			{Kind: feature.Max, Of: "amount"}, {Kind: feature.FirstSeen}, {Kind: feature.LastSeen},
			{Kind: feature.Count, Where: []feature.Filter{{Field: "outcome", Values: []string{"declined"}}}},
			{Kind: feature.Distinct, Of: "card", Where: []feature.Filter{{Field: "outcome", Values: []string{"declined"}}}},
		} {
			f.Name, f.Events, f.By = fmt.Sprint("f", len(features)), []string{"auth"}, []string{"device"}
			f.Window, f.Bucket = windows[i], feature.DefaultBucket(windows[i])
			features = append(features, &f)
		}
	}
	defs, err := feature.New(fields, features, feature.DefaultIDMemory)
	must.Succeed(t, err)
	return defs
}

// An auth is one copy of an event. A card of 0 is absent.
type auth struct {
	id, device, card int
	time, amount     int64
	declined         bool
	sender           event.Sender
}

func identifier(n int) event.Hash { return hasher.Identifier(fmt.Append(nil, n)) }

func (a auth) event() *event.Event {
	var b event.Builder
	b.SetIdentifier(deviceField, identifier(a.device))
	b.SetInteger(amountField, a.amount)
	if a.card != 0 {
		b.SetIdentifier(cardField, identifier(a.card))
	}
	if a.declined {
		b.SetLabel(outcomeField, "declined")
	}
	var e event.Event
	encoded := b.Append(nil, hasher, event.Head{ID: fmt.Sprint(a.id), Time: a.time, Version: 1})
	a.sender.Mark(encoded)
	if err := e.Decode(encoded); err != nil {
		panic(err)
	}
	return &e
}

// A shard is a log, and a clock for event time that tests move freely.
type shard struct {
	t    tester
	sim  *simhost.Scheduler
	defs *feature.Set
	log  [][]auth // entry i has index i+1
	now  int64

	merger snapshot.Merger
}

func newShard(t tester, seed uint64) *shard {
	return &shard{t: t, sim: simhost.New(seed), defs: testDefs(t), now: start}
}

func (sh *shard) await(what string, done func() bool) {
	sh.t.Helper()
	if !sh.sim.RunUntil(done, patience) {
		sh.t.Fatalf("gave up waiting for %s", what)
	}
}

// A replica drives a store as a shard replica would.
type replica struct {
	*shard
	*counts.Store
	mu      sync.Mutex
	disk    *simfs.FS
	process *simfs.FS
	host    *simhost.Host
	tuning  counts.Tuning
	budget  func() *counts.Budget // for each Open

	pending    []auth
	misread    func(auth) auth // changes what the store reads from the log on disk
	failures   []error
	mayFail    bool
	newsBytes  int
	progresses int
}

// tiny reaches the paths of busy and large keys with a few events.
var tiny = counts.Tuning{BusyAfter: 2, SmallLimit: 3, ResolveInRead: 2, SaveAfter: time.Microsecond}

func (sh *shard) newReplica(tuning counts.Tuning, memory int64) *replica {
	r := &replica{shard: sh, disk: simfs.New(sh.sim.Rand().Uint64()), tuning: tuning}
	r.budget = func() *counts.Budget { return counts.NewBudget(memory) }
	r.open()
	return r
}

func (r *replica) open() {
	r.host, r.process = r.sim.NewHost(), r.disk.NewView()
	h := r.host
	store, err := counts.Open(counts.Config{
		FS: r.process, Dir: "/views", Host: h, Lock: &r.mu, Budget: r.budget(), Defs: r.defs,
		Tuning: r.tuning, RecomputeEvery: time.Hour, Progress: func() { r.progresses++ },
		Rows: func(from, to uint64, visit func(uint64, *event.Row) error) error {
			h.Pace(host.Batch) // lets the test act in the middle of a job
			return r.rows(from, to, visit)
		},
		Failed: func(err error) {
			r.failures = append(r.failures, err)
			if !r.mayFail {
				r.t.Fatalf("the store failed: %v", err)
			}
		},
	})
	must.Succeed(r.t, err)
	r.Store = store
	pending := r.pending
	r.pending = nil
	for _, a := range pending {
		r.hold(a)
	}
}

func (r *replica) rows(from, to uint64, visit func(uint64, *event.Row) error) error {
	for index := max(from, 1); index <= to; index++ {
		for _, a := range r.log[index-1] {
			if r.misread != nil {
				a = r.misread(a)
			}
			if err := visit(index, &event.Row{Families: 3, Event: *a.event()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// crash cuts the power and opens the store again. Pending copies come back, as from the write-ahead log.
func (r *replica) crash() {
	r.host.Kill()
	r.process.Revoke()
	r.disk.Crash()
	r.open()
}

func (r *replica) eachKey(a auth, visit func(*feature.Family, event.Hash, *feature.Fact)) {
	e := a.event()
	for _, family := range r.defs.Families {
		fact := family.Fact(e)
		visit(family, family.Key(e), &fact)
	}
}

func (r *replica) hold(a auth) {
	r.pending = append(r.pending, a)
	r.eachKey(a, func(family *feature.Family, key event.Hash, fact *feature.Fact) {
		r.warm(family, key, fact, false)
		r.Hold(key, fact)
	})
}

// warm prefetches a key, which must be harmless in every state.
func (r *replica) warm(family *feature.Family, key event.Hash, fact *feature.Fact, applying bool) {
	var lines prefetch.List
	r.PrefetchHead(&lines)
	r.PrefetchEntry(&lines, 1)
	r.Locate(&lines, key)
	r.Prefetch(&lines, key, true)
	r.PrefetchApply(&lines, key)
	lines.Issue()
	w := counts.Warmer{Store: r.Store, Applying: applying}
	w.Add(family, key, fact, !w.Applying)
	w.Finish()
}

// apply applies the next log entry.
func (r *replica) apply() {
	index := r.Position() + 1
	for _, a := range r.log[index-1] {
		r.eachKey(a, func(family *feature.Family, key event.Hash, fact *feature.Fact) {
			r.warm(family, key, fact, true)
			r.Apply(family, key, fact)
		})
		r.pending = without(r.pending, a)
	}
	r.Applied(index)
}

// catchUp applies the whole log, and says that it is durable.
func (r *replica) catchUp() {
	for r.Position() < uint64(len(r.log)) {
		r.apply()
	}
	r.Durable(r.Position(), r.now)
}

// record logs one entry and applies it.
func (r *replica) record(auths ...auth) {
	r.log = append(r.log, auths)
	r.catchUp()
}

func (r *replica) recompute() {
	r.t.Helper()
	done := false
	r.Recompute(func(err error) {
		must.Succeed(r.t, err)
		done = true
	})
	r.await("a recompute", func() bool { return done })
}

// A question is a read of one device's key in one family.
type question struct {
	family   *feature.Family
	device   int
	scored   *auth
	settled  bool
	since    uint64
	follower *snapshot.Follower // if set, it is given the news, and says which keys to tape
}

func (q question) scoredFact() *feature.Fact {
	if q.scored == nil {
		return nil
	}
	fact := q.family.Fact(q.scored.event())
	return &fact
}

func (r *replica) tryRead(q question) (snapshot.Reply, counts.ReadStatus) {
	query := counts.Query{
		Family: q.family, Key: q.family.Key(auth{device: q.device}.event()), AsOf: r.now,
		Scored: q.scoredFact(), Settled: q.settled, Since: q.since,
	}
	if q.follower == nil {
		data, status := r.Read(nil, &query)
		return snapshot.Reply{Applied: r.Position(), Data: data}, status
	}
	query.News, query.Following = new(counts.News), q.follower.AppendFollowing(nil, 1, oneNode)
	data, status := r.Read(nil, &query)
	pieces := query.News.Drain(nil)
	r.newsBytes += len(pieces)
	must.Succeed(r.t, q.follower.Take(1, 0, pieces, 0))
	return snapshot.Reply{Applied: r.Position(), Data: data}, status
}

// oneNode has all the replicas, as far as a follower knows.
var oneNode = &cluster.Map{Shards: []cluster.Shard{{Seats: []cluster.NodeID{1}}}}

func (r *replica) read(q question) (reply snapshot.Reply, status counts.ReadStatus) {
	r.t.Helper()
	r.await("a read", func() bool {
		reply, status = r.tryRead(q)
		return status != counts.Fetching
	})
	return reply, status
}

func (sh *shard) merge(q question, replies ...snapshot.Reply) (result snapshot.Result, fits bool) {
	sh.t.Helper()
	fits, err := sh.merger.Merge(q.family, sh.now, q.scoredFact(), sh.defs.IDMemory, replies, &result)
	must.Succeed(sh.t, err)
	return result, fits
}

// answer returns what this replica alone makes of a question.
func (r *replica) answer(q question) snapshot.Result {
	r.t.Helper()
	reply, status := r.read(q)
	if status != counts.Ready {
		r.t.Fatalf("read status %d", status)
	}
	result, fits := r.merge(q, reply)
	if !fits {
		r.t.Fatalf("a reply doesn't fit with itself")
	}
	return result
}

func (r *replica) audit() counts.AuditResult {
	r.t.Helper()
	result, err := r.Audit(r.now, closeAfter)
	must.Succeed(r.t, err)
	return result
}
