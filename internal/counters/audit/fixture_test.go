package audit_test

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

const (
	now        = simhost.StartWall + 30*feature.Minute
	closeAfter = feature.Minute
)

var hasher = event.NewHasher([]byte("test"))

const (
	fields = `
fields: { card: key, device: key, amount: integer, outcome: label }
features:
`
	cardFeatures = `
  - { name: card_1h, events: [auth], by: [card], window: 1h }
  - { name: card_spend, events: [auth], by: [card], window: 7d, sum: amount }
  - { name: card_least, events: [auth], by: [card], window: 7d, min: amount, where: { outcome: { not: [approved] } } }
  - { name: card_small, events: [auth], by: [card], window: 1h, where: { amount: { lt: 3 } } }
`
	countFeature   = "  - { name: count, events: [auth], by: [device], window: 7d }\n"
	deviceFeatures = `
  - { name: spend, events: [auth], by: [device], window: 24h, sum: amount }
  - { name: cards, events: [auth], by: [device], window: 7d, distinct: card }
  - { name: largest, events: [auth], by: [device], window: 7d, max: amount }
  - { name: first, events: [auth], by: [device], window: 7d, first_seen: true }
  - { name: last, events: [auth], by: [device], window: 1h, last_seen: true }
  - { name: declines, events: [auth], by: [device], window: 10m, where: { outcome: [declined] } }
  - { name: declined_cards, events: [auth], by: [device], window: 1h, distinct: card, where: { outcome: [declined] } }
`
)

func parse(features string) *feature.Set {
	return must.Get(featurefile.Parse("test", []byte(fields+features)))
}

var testDefs = parse(cardFeatures + countFeature + deviceFeatures)

func identifier(n int) event.Hash { return hasher.Identifier(fmt.Append(nil, n)) }

// An auth is one copy of an event.
type auth struct {
	id, card, device int
	time, amount     int64
	declined         bool
}

func appendRow(dst []byte, defs *feature.Set, b *event.Builder, head event.Head) []byte {
	var e event.Event
	head.Version = defs.Version
	encoded := b.Append(make([]byte, 0, 160), hasher, head)
	if err := e.Decode(encoded); err != nil {
		panic(err)
	}
	var groups event.GroupMask
	for _, f := range defs.Groups {
		if f.Applies(&e) {
			groups |= 1 << f.Slot
		}
	}
	return event.AppendRow(dst, event.Home, groups, encoded)
}

func field(defs *feature.Set, name string) uint8 {
	number, _ := defs.FieldNumber(name)
	return number
}

func rowsOf(auths ...auth) (rows []byte) {
	for _, a := range auths {
		var b event.Builder
		b.SetIdentifier(field(testDefs, "card"), identifier(a.card))
		b.SetIdentifier(field(testDefs, "device"), identifier(a.device))
		b.SetInteger(field(testDefs, "amount"), a.amount)
		if a.declined {
			b.SetLabel(field(testDefs, "outcome"), "declined")
		}
		rows = appendRow(rows, testDefs, &b, event.Head{ID: fmt.Sprint(a.id), Time: a.time})
	}
	return rows
}

// randomAuths has retries, copies that differ in every way, sums of zero and sums that overflow.
func randomAuths(seed uint64, n int) (auths []auth) {
	random := rand.New(rand.NewPCG(seed, 0))
	for id := range n {
		ages := []int64{2 * feature.Minute, 12 * feature.Minute, 70 * feature.Minute, 9 * feature.Day}
		amounts := []int64{-3, 0, 0, 3, 5, 1299, 1 << 40, math.MaxInt64, math.MinInt64}
		fresh := auth{
			id, random.IntN(n / 10), n + random.IntN(n/20), now + feature.Second - random.Int64N(ages[random.IntN(len(ages))]),
			amounts[random.IntN(len(amounts))], random.IntN(3) == 0,
		}
		a := fresh
		if id > 0 && random.IntN(3) == 0 {
			switch a = auths[random.IntN(id)]; random.IntN(9) {
			case 0:
				a.time = fresh.time
			case 1:
				a.time -= idMemory(testDefs.Features[random.IntN(len(testDefs.Features))]) + random.Int64N(3) - 1
			case 2:
				a.amount = fresh.amount
			case 3:
				a.card = fresh.card
			case 4:
				a.declined = true
			}
		}
		auths = append(auths, a)
	}
	return auths
}

// A memoryLog has entry i at index i+1.
type memoryLog struct {
	entries [][]byte
	scans   atomic.Int64
}

func (*memoryLog) First() uint64         { return 1 }
func (*memoryLog) LoggedAt(uint64) int64 { return 0 }

func (*memoryLog) Before(int64, uint64) uint64 { return 0 }

func (l *memoryLog) Scan(from, to uint64, visit func(uint64, []byte) error) error {
	l.scans.Add(1)
	for index := from; index <= to; index++ {
		if err := visit(index, l.entries[index-1]); err != nil {
			return err
		}
	}
	return nil
}

func (l *memoryLog) ScanAs(_ host.Priority, from, to uint64, visit func(uint64, []byte) error) error {
	return l.Scan(from, to, visit)
}

func (l *memoryLog) Read(indexes []uint64, visit func(uint64, []byte) error) error {
	for _, index := range indexes {
		if err := visit(index, l.entries[index-1]); err != nil {
			return err
		}
	}
	return nil
}

// A replica drives a store.
type replica struct {
	*counters.Store
	t   testing.TB
	log memoryLog
	// await calls a function on the loop, and returns once that has called done.
	await func(func(done func()))
}

func newReplica(t testing.TB, defs *feature.Set) *replica {
	sim := simhost.New(1)
	h := sim.NewHost()
	h.SetWorkers(2)
	return newReplicaOn(t, h, defs, 256<<20, func(f func(done func())) {
		t.Helper()
		finished := false
		if f(func() { finished = true }); !sim.RunUntil(func() bool { return finished }, time.Hour) {
			t.Fatal("gave up waiting")
		}
	})
}

func newReplicaOn(t testing.TB, h host.Loop, defs *feature.Set, memory int64, await func(func(done func()))) *replica {
	r, disk := &replica{t: t, await: await}, simfs.New(1)
	folder := &runs.Folder{FS: disk, Paced: func(host.Priority) vfs.FS { return disk }, Dir: "runs", Host: h}
	must.Get(folder.Open())
	idFolder, _, err := tiers.Open(folder)
	must.Succeed(t, err)
	r.Store = counters.New(counters.Config{
		Host: h, Folder: folder, IDFolder: idFolder, Log: &r.log, Memory: func() int64 { return memory }, RecomputeEvery: time.Hour,
		Search: func(_ iter.Seq[event.Hash], from, to uint64, visit func(uint64, []byte) error) error {
			return r.log.Scan(from, to, visit)
		},
		Progress: func() {}, Failed: func(err error) { t.Error(err) },
	}, counters.Start{LogTime: now, Rules: record.NewRules(defs, nil, hasher.Marker())})
	var tick func()
	tick = func() {
		r.Tick()
		h.After(100*time.Millisecond, tick)
	}
	h.After(0, tick)
	return r
}

// apply logs an entry, and has the request path count some rows in its place.
func (r *replica) apply(logged, counted []byte) {
	r.log.entries = append(r.log.entries, logged)
	r.count(uint64(len(r.log.entries)), counted)
}

func (r *replica) count(index uint64, rows []byte) {
	r.await(func(done func()) {
		r.CountBulk(index, rows, true)
		r.Applied(index, now)
		r.Durable(index, now)
		done()
	})
}

func (r *replica) record(auths ...auth) {
	for some := range slices.Chunk(auths, 50) {
		r.apply(rowsOf(some...), rowsOf(some...))
	}
}

func (r *replica) recompute() (snapshot *counters.Snapshot) {
	r.await(func(done func()) {
		r.Recompute(func(s *counters.Snapshot, err error) {
			snapshot = must.Get(s, err)
			done()
		})
	})
	r.t.Cleanup(snapshot.Release)
	return snapshot
}

func (r *replica) tryCheck(s *counters.Snapshot, asOf, closeAfter int64) (result audit.Result, err error) {
	r.await(func(done func()) {
		audit.Check(r.Host, s, asOf, closeAfter, func(found audit.Result, cause error) {
			result, err = found, cause
			done()
		})
	})
	return result, err
}

func (r *replica) check(s *counters.Snapshot) audit.Result {
	return must.Get(r.tryCheck(s, now, closeAfter))
}
