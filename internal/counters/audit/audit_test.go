package audit_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// The least takes many passes, over both ids and keys.
var memories = []int64{32 << 20, 48 << 10}

func export(t *testing.T, s *counters.Snapshot, keys map[event.Hash]bool) map[bucketName]string {
	t.Helper()
	got := map[bucketName]string{}
	must.Succeed(t, audit.Buckets(s, now, closeAfter, keys, anyRoute, func(b audit.Bucket) error {
		name := bucketName{b.Feature, b.Key[0], b.Start}
		if got[name] != "" {
			t.Errorf("%v came twice", name)
		}
		got[name] = fmt.Sprint(b.Value, b.Overflow)
		return nil
	}))
	return got
}

func expectExport(t *testing.T, got map[bucketName]string, want map[bucketName]*big.Int) {
	t.Helper()
	for name, value := range want {
		text := "0 true"
		if value.IsInt64() {
			text = fmt.Sprint(value, false)
		}
		if got[name] != text {
			t.Fatalf("%v is %q, want %q", name, got[name], text)
		}
	}
	if len(got) != len(want) {
		t.Fatalf("exported %d buckets, want %d", len(got), len(want))
	}
}

func isZeroSum(name bucketName, value *big.Int) bool {
	return value.Sign() == 0 && testDefs.Feature(name.feature).Kind == feature.Sum
}

func TestASoundStoreAgreesWithTheModel(t *testing.T) {
	for seed := range uint64(4) {
		r, auths := newReplica(t, testDefs), randomAuths(seed, 3000)
		for some := range slices.Chunk(auths, 400) {
			r.record(some...)
			r.recompute()
		}
		s, want, compared := r.recompute(), model(testDefs, auths), map[string]int64{}
		for name, value := range want {
			if !isZeroSum(name, value) {
				compared[name.feature]++
			}
		}
		for _, s.Memory = range memories {
			if got := r.check(s); got.Differences != 0 || !maps.Equal(got.Compared, compared) || got.Position != r.Recomputed() {
				t.Fatalf("seed %d in %d bytes: %+v, want %v", seed, s.Memory, got, compared)
			}
			expectExport(t, export(t, s, nil), want)
		}
	}
}

func TestAnIDWhoseHashIsZeroIsRecountedOnce(t *testing.T) {
	r := newReplica(t, testDefs)
	var b event.Builder
	b.SetIdentifier(field(testDefs, "card"), identifier(1))
	row := appendRow(nil, testDefs, &b, event.Head{ID: event.CarriedPrefix + event.Hash{}.String(), Time: now - 10*feature.Minute})
	r.apply(row, row)
	r.apply(row, row)
	if got := r.check(r.recompute()); got.Differences != 0 || got.Compared["card_1h"] != 1 {
		t.Errorf("the audit gave %+v", got)
	}
}

func TestLastValuesAreAuditedByTheirNewestEvents(t *testing.T) {
	defs := parse(`
  - { name: second, events: [auth], by: [device], window: 24h, bucket: 10s, last: amount, nth: 2 }
  - { name: same, events: [auth], by: [device], window: 7d, bucket: 1m, same: card, of_last: 12 }`)
	newest := auth{id: -1, card: 9999, device: 9999, time: now - feature.Hour, amount: 10}
	r, auths := newReplica(t, defs), randomAuths(1, 3000)
	for some := range slices.Chunk(append(auths, newest), 400) {
		r.record(some...)
		r.recompute()
	}
	s := r.recompute()
	expectExport(t, export(t, s, nil), model(defs, append(auths, newest)))
	for _, logged := range []struct {
		id, card    int
		amount, age int64
		differences int64
	}{{-1, 9999, 10, 0, 0}, {-1, 9999, 11, 0, 1}, {-1, 9998, 10, 0, 1}, {-2, 9999, 10, 0, 2}, {-1, 9999, 10, -1, 2}} {
		r.log.entries = nil
		for some := range slices.Chunk(append(auths, auth{logged.id, logged.card, newest.device, newest.time - logged.age, logged.amount, false}), 50) {
			r.log.entries = append(r.log.entries, rowsOf(some...))
		}
		for _, s.Memory = range memories {
			if got := r.check(s); got.Differences != logged.differences {
				t.Errorf("with %+v in the log, and %d bytes: %+v", logged, s.Memory, got)
			}
		}
	}
}

func TestStatisticsAreAuditedByAllTheirSums(t *testing.T) {
	defs := parse(`
  - { name: avg, events: [auth], by: [card], window: 7d, avg: amount }
  - { name: stddev, events: [auth], by: [device], window: 7d, stddev: amount }`)
	pair := []auth{{id: -1, card: 9999, device: 9999, time: now - feature.Day, amount: 10}, {id: -2, card: 9999, device: 9999, time: now - feature.Day, amount: 20}}
	r, auths := newReplica(t, defs), randomAuths(1, 2000)
	r.record(append(auths, pair...)...)
	s := r.recompute()
	expectExport(t, export(t, s, nil), model(defs, append(auths, pair...)))
	for want, amounts := range [][2]int64{{10, 20}, {11, 19}, {10, 21}} {
		pair[0].amount, pair[1].amount = amounts[0], amounts[1]
		r.log.entries = nil
		for some := range slices.Chunk(append(auths, pair...), 50) {
			r.log.entries = append(r.log.entries, rowsOf(some...))
		}
		if got := r.check(s); got.Differences != int64(want) {
			t.Errorf("with %v in the log, got %+v", amounts, got)
		}
	}
}

func TestResetsAreExportedAndAuditedToTheMillisecond(t *testing.T) {
	defs := parse(`
  - { name: spend, events: [auth], by: [card], window: 7d, sum: amount, reset_on: { events: [auth], where: { outcome: [declined] } } }
  - { name: count, events: [auth], by: [card], window: 1h, reset_on: { events: [auth], where: { outcome: [declined] } } }`)
	const at = now - 10*feature.Minute + 500
	pair := []auth{{id: -1, card: 9999, time: at, declined: true}, {id: -2, card: 9999, time: at + 1, amount: 20}}
	r, auths := newReplica(t, defs), randomAuths(1, 2000)
	r.record(append(auths, pair...)...)
	s := r.recompute()
	expectExport(t, export(t, s, nil), model(defs, append(auths, pair...)))
	for times, want := range map[[2]int64]int64{{at, at + 1}: 0, {at, at}: 2, {at + 1, at + 1}: 2} {
		pair[0].time, pair[1].time = times[0], times[1]
		r.log.entries = nil
		for some := range slices.Chunk(append(auths, pair...), 50) {
			r.log.entries = append(r.log.entries, rowsOf(some...))
		}
		if got := r.check(s); got.Differences != want {
			t.Errorf("with %v in the log, got %+v", times, got)
		}
	}
}

func TestASoundStoreTakesTwoPassesIfMemoryAllows(t *testing.T) {
	r := newReplica(t, testDefs)
	r.record(randomAuths(1, 3000)...)
	s := r.recompute()
	for i, memory := range memories {
		s.Memory = memory
		r.log.scans.Store(0)
		if r.check(s); r.log.scans.Load() == 2 != (i == 0) {
			t.Errorf("%d passes in %d bytes", r.log.scans.Load(), memory)
		}
	}
}

func TestThePassesOverTheIDsDoNotGrowWithTheLog(t *testing.T) {
	defs := parse(`
  - { name: count, events: [auth], by: [card], window: 7d }
  - { name: spend, events: [auth], by: [device], window: 7d, sum: amount }`)
	r, auths := newReplica(t, defs), randomAuths(1, 20_000)
	for some := range slices.Chunk(auths, 2000) {
		r.record(some...)
	}
	s := r.recompute()
	s.Memory = memories[1]
	passes := func() int64 {
		r.log.scans.Store(0)
		if got := r.check(s); got.Differences != 0 {
			t.Errorf("it found %+v", got)
		}
		return r.log.scans.Load()
	}
	sorted := passes()
	s.Scratch = nil
	if without := passes(); sorted != 3 || without < 10 {
		t.Errorf("%d passes with a scratch file, and %d without", sorted, without)
	}
}

func TestThePassesOverMembersAndExtremesDoNotGrowWithTheLog(t *testing.T) {
	r := newReplica(t, testDefs)
	for some := range slices.Chunk(randomAuths(1, 20_000), 2000) {
		r.record(some...)
	}
	s := r.recompute()
	s.Memory = memories[1]
	r.log.scans.Store(0)
	if got := r.check(s); got.Differences != 0 || r.log.scans.Load() != 4 {
		t.Errorf("%d passes found %+v", r.log.scans.Load(), got)
	}
}

func TestAnIDWhoseCopiesOverflowTheMemoryAddsFewPasses(t *testing.T) {
	r := newReplica(t, testDefs)
	copies := make([]auth, 3000)
	for n := range copies {
		copies[n] = auth{id: 1, card: 1, device: 1, time: now - int64(n)}
	}
	r.record(copies...)
	s := r.recompute()
	s.Memory = memories[1]
	r.log.scans.Store(0)
	if got := r.check(s); got.Differences != 0 || r.log.scans.Load() > 4 {
		t.Errorf("%d passes found %+v", r.log.scans.Load(), got)
	}
}

func TestEveryBucketThatIsNotTheLogsIsFound(t *testing.T) {
	auths := randomAuths(7, 2000)
	r := newReplica(t, testDefs)
	r.record(auths...)
	s, stored := r.recompute(), modelClosed(testDefs, auths, audit.OpenBucketsToo)
	for name, change := range map[string]func(*auth){
		"amount": func(a *auth) { a.amount++ },
		"time":   func(a *auth) { a.time -= feature.Hour },
		"member": func(a *auth) { a.card += 5000 },
		"key":    func(a *auth) { a.device += 5000 },
		"id":     func(a *auth) { a.id += 5000 },
		"filter": func(a *auth) { a.declined = !a.declined },
	} {
		logged := slices.Clone(auths)
		for i := 0; i < len(logged); i += 37 {
			change(&logged[i])
		}
		r.log.entries = nil
		for some := range slices.Chunk(logged, 50) {
			r.log.entries = append(r.log.entries, rowsOf(some...))
		}
		want := countDifferences(stored, modelClosed(testDefs, logged, audit.OpenBucketsToo))
		for _, s.Memory = range memories {
			if got := r.check(s); want == 0 || got.Differences != want || len(got.Samples) != min(int(want), 16) {
				t.Errorf("%s in %d bytes: %d differences and %d samples, want %d", name, s.Memory, got.Differences, len(got.Samples), want)
			}
		}
	}
}

func countDifferences(a, b map[bucketName]*big.Int) (n int64) {
	all := maps.Clone(a)
	maps.Copy(all, b)
	for name, either := range all {
		if x, y := a[name], b[name]; x != nil && y != nil && x.Cmp(y) != 0 || (x == nil || y == nil) && !isZeroSum(name, either) {
			n++
		}
	}
	return n
}

var (
	payment = auth{id: 1, card: 1, device: 2, time: now - 2*feature.Hour, amount: 10}
	hour    = payment.time / feature.Hour * feature.Hour
)

func keyOf(s *counters.Snapshot, name string, a auth) event.Hash {
	var row event.Row
	must.Get(row.Decode(rowsOf(a)))
	_, key := s.Rules.Key(s.Rules.Defs.Feature(name).Slot, &row.Event)
	return key
}

func TestADifferenceNamesItsBucketAndBothValues(t *testing.T) {
	cardDefs, larger := parse(cardFeatures), payment
	larger.amount = 25
	for name, c := range map[string]struct {
		logged, recomputed, counted []auth
		want                        audit.Difference
	}{
		"wrong in a run":     {[]auth{payment}, []auth{larger}, []auth{larger}, audit.Difference{Stored: 25, Recounted: 10}},
		"missing from a run": {[]auth{payment}, nil, nil, audit.Difference{Recounted: 10}},
		"extra in a run":     {nil, []auth{payment}, []auth{payment}, audit.Difference{Stored: 10}},
		"resident":           {[]auth{payment}, []auth{payment}, []auth{larger}, audit.Difference{Stored: 25, Recounted: 10, Resident: true}},
	} {
		r := newReplica(t, cardDefs)
		r.apply(rowsOf(c.recomputed...), rowsOf(c.counted...))
		s := r.recompute()
		r.log.entries[0] = rowsOf(c.logged...)
		c.want.Feature, c.want.Key, c.want.Start = "card_spend", keyOf(s, "card_spend", payment).String(), hour
		if got := r.check(s); got.Differences != 1 || got.Samples[0] != c.want || got.Compared["card_spend"] != 1 {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestEveryWrongResidentIsFoundInStepsEvenIfItIsTouchedSince(t *testing.T) {
	const cards = 2000
	r := newReplica(t, parse(cardFeatures))
	var logged, counted []auth
	for card := range cards {
		a := auth{id: card, card: card, time: payment.time, amount: 10}
		logged = append(logged, a)
		a.time -= feature.Hour // so one bucket is missing, and one is extra
		counted = append(counted, a)
	}
	r.apply(rowsOf(logged...), rowsOf(counted...))
	s := r.recompute()
	for card := 0; card < cards; card += 2 {
		r.record(auth{id: cards + card, card: card, time: payment.time, amount: 1})
	}
	for _, s.Memory = range memories {
		if got := r.check(s); got.Differences != 2*cards {
			t.Errorf("%d differences in %d bytes", got.Differences, s.Memory)
		}
	}
}

// Another card is the one member either way, so no bucket of the key differs until either card comes again.
func TestAWrongMemberIsFound(t *testing.T) {
	defs, other := parse("  - { name: cards, events: [auth], by: [device], window: 7d, distinct: card }\n"), payment
	other.card++
	r := newReplica(t, defs)
	r.record(payment)
	s := r.recompute()
	right := must.Get(audit.Digest(s, now))
	r.log.entries[0] = rowsOf(other)
	if got := r.check(s); got.Differences != 1 || got.Samples[0] != (audit.Difference{Feature: "cards", Members: true}) {
		t.Errorf("in a run: %+v", got)
	}
	r = newReplica(t, defs)
	if r.record(other); must.Get(audit.Digest(r.recompute(), now)) == right {
		t.Error("the digests are the same")
	}
	again := payment
	again.id++
	r = newReplica(t, defs)
	r.apply(rowsOf(payment), rowsOf(payment, again))
	if got := r.check(r.recompute()); got.Differences != 1 || got.Resident != 1 {
		t.Errorf("in a resident record: %+v", got)
	}
}

func TestAKeyThatTheWorkersHaveMislaidIsFound(t *testing.T) {
	r := newReplica(t, parse(cardFeatures))
	r.apply(rowsOf(payment), nil)
	want := audit.Difference{Feature: "card_spend", Start: hour, Recounted: 10, Resident: true}
	s := r.recompute()
	want.Key = keyOf(s, "card_spend", payment).String()
	if got := r.check(s); got.Differences != 1 || got.Samples[0] != want {
		t.Errorf("got %+v", got)
	}
}

func TestResidentsAreComparedWithProvisionalRunsToo(t *testing.T) {
	r, auths := newReplica(t, testDefs), randomAuths(3, 2000)
	r.record(auths[:1000]...)
	r.recompute()
	r.record(auths[1000:]...)
	r.await(func(done func()) { r.Host.After(r.RecomputeEvery/2, done) })
	s := r.Snapshot()
	defer s.Release()
	if got := r.check(s); len(s.Runs.Provisional()) == 0 || got.Differences != 0 || got.Position != 20 {
		t.Errorf("with %d provisional runs: %+v", len(s.Runs.Provisional()), got)
	}
}

// Events that push others out of a resident list, and are then corrected, leave it short. The runs get only the corrections.
// That is no damage, but a wrong entry in what is left of the list still is.
func TestAListThatHasRunShortIsComparedAsFarAsItGoes(t *testing.T) {
	defs := parse("  - { name: third, events: [auth], by: [card], window: 1h, last: amount, nth: 3 }\n" +
		"  - { name: same, events: [auth], by: [card], window: 1h, same: device, of_last: 2 }\n")
	differences := func(corrected int, apart, counted int64) int64 {
		r := newReplica(t, defs)
		for id := range 8 {
			r.record(auth{id: id, time: now - 10*feature.Minute - int64(id)*apart})
		}
		r.apply(rowsOf(auth{id: 8, time: now, amount: 1}), rowsOf(auth{id: 8, time: now, amount: counted}))
		s := r.recompute()
		for _, age := range []int64{feature.Second, 30 * feature.Minute} {
			for n := range corrected {
				r.record(auth{id: 9 + n, time: now - age - int64(n)*apart})
			}
		}
		return r.check(s).Differences
	}
	for _, apart := range []int64{1, feature.Minute} {
		for corrected := range 7 {
			if right, wrong := differences(corrected, apart, 1), differences(corrected, apart, 2); right != 0 || wrong != 1 {
				t.Errorf("%d events corrected, %d ms apart: %d differences, and %d with a wrong amount", corrected, apart, right, wrong)
			}
		}
	}
}

func digestOf(t *testing.T, perRun int, auths ...auth) uint64 {
	r := newReplica(t, testDefs)
	for some := range slices.Chunk(auths, perRun) {
		r.record(some...)
		r.recompute()
	}
	s := r.recompute()
	digest := must.Get(audit.Digest(s, now))
	if result := must.Get(r.tryCheck(s, now, audit.OpenBucketsToo)); result.Differences != 0 || result.Digest != digest {
		t.Errorf("digest %d, and %+v", digest, result)
	}
	return digest
}

func TestADigestDependsOnTheBucketsAlone(t *testing.T) {
	auths := randomAuths(5, 2000)
	whole := digestOf(t, len(auths), auths...)
	if slices.Reverse(auths); digestOf(t, 130, auths...) != whole {
		t.Error("other runs gave another digest")
	}
	// These differ only in sums that overflow, and the last from the first only above 64 bits.
	const most = math.MaxInt64
	seen := map[uint64]bool{}
	for _, amounts := range [][]int64{{most, most, 0, 0, 0}, {most, most, 1, 0, 0}, {most, most, most, most, 2}} {
		auths = nil
		for id, amount := range amounts {
			auths = append(auths, auth{id: id, time: now, amount: amount})
		}
		seen[digestOf(t, 2, auths...)] = true
	}
	if len(seen) != 3 {
		t.Errorf("%d digests for three sums", len(seen))
	}
}

func TestHiddenAndUnfilledFeaturesAreLeftOut(t *testing.T) {
	r, auths := newReplica(t, testDefs), randomAuths(2, 500)
	r.record(auths...)
	s, kept := r.recompute(), parse(cardFeatures+deviceFeatures)
	added := "  - { name: added, events: [auth], by: [card], window: 24h }\n"
	defs := must.Get(testDefs.Evolve(parse(cardFeatures + deviceFeatures + added)))
	r.SetRules(record.NewRules(defs, nil, hasher.Marker()), nil, false)
	var b event.Builder
	b.SetIdentifier(field(defs, "card"), identifier(-1))
	rows := appendRow(nil, defs, &b, event.Head{ID: "late", Time: payment.time})
	r.apply(rows, rows)
	before, s := r.check(s), r.recompute()
	got := r.check(s)
	if _, listed := got.Compared["count"]; listed || got.Differences != 0 || got.Compared["added"] != 0 || got.Digest == before.Digest {
		t.Errorf("%+v", got)
	}
	if got.Definitions != defs.Version {
		t.Errorf("the digest is said to be under version %d", got.Definitions)
	}
	expectExport(t, export(t, s, nil), model(kept, auths))
}

func TestErasedIdentifiersAreNotRecountedOrExported(t *testing.T) {
	r := newReplica(t, testDefs)
	list := event.TombstoneList{}.With(event.Tombstone{Mark: hasher.Marker().Mark(identifier(payment.card)), At: payment.time})
	r.SetRules(record.NewRules(testDefs, event.NewErasures(hasher.Marker(), list, testDefs.ForTombstones()), hasher.Marker()), nil, false)
	later := auth{id: 2, card: payment.card, device: 3, time: payment.time + 1, amount: 7}
	r.record(payment, later)
	s := r.recompute()
	want := model(testDefs, []auth{payment, later})
	want[bucketName{"card_spend", identifier(payment.card).String(), hour}].SetInt64(later.amount)
	delete(want, bucketName{"cards", identifier(payment.device).String(), hour})
	expectExport(t, export(t, s, nil), want)
	if got := r.check(s); got.Differences != 0 || got.Compared["cards"] != 1 {
		t.Errorf("%+v", got)
	}
}

func TestAnExportOfSomeKeys(t *testing.T) {
	r, auths := newReplica(t, testDefs), randomAuths(4, 500)
	r.record(auths...)
	s, want := r.recompute(), model(testDefs, auths)
	maps.DeleteFunc(want, func(name bucketName, _ *big.Int) bool { return name.key != identifier(auths[0].device).String() })
	expectExport(t, export(t, s, map[event.Hash]bool{keyOf(s, "count", auths[0]): true}), want)
}

func TestAnExpiredMoment(t *testing.T) {
	r := newReplica(t, parse(cardFeatures))
	r.record(payment, auth{id: 2, card: 1, time: now - 40*feature.Minute, amount: 1})
	s, asOf := r.recompute(), now-feature.Hour
	_, digestErr := audit.Digest(s, asOf)
	if _, err := r.tryCheck(s, asOf, closeAfter); !errors.Is(err, audit.ErrExpired) || !errors.Is(digestErr, audit.ErrExpired) {
		t.Errorf("got %v and %v", err, digestErr)
	}
	if err := audit.Buckets(s, asOf, closeAfter, nil, anyRoute, func(audit.Bucket) error { return nil }); !errors.Is(err, audit.ErrExpired) {
		t.Errorf("an export gave %v", err)
	}
}

func TestExpiryOvertakesAnAuditOnlyOnceItTakesACopyThatCouldHideAnother(t *testing.T) {
	s := newReplica(t, testDefs).recompute()
	longest := testDefs.Feature("card_spend")
	oldest := longest.WindowStart(now) - idMemory(longest)
	if audit.Overtaken(s, now, oldest) || !audit.Overtaken(s, now, oldest+1) || audit.Overtaken(s, now, now-testDefs.Retention()) {
		t.Errorf("the audit needs other events than those from %d on", oldest)
	}
}

func TestAnExportNoticesKeysThatTheLogLacks(t *testing.T) {
	r := newReplica(t, testDefs)
	r.record(payment)
	s := r.recompute()
	r.log.entries[0] = nil
	if err := audit.Buckets(s, now, closeAfter, nil, anyRoute, nil); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAnEmptyStore(t *testing.T) {
	r := newReplica(t, testDefs)
	s := r.recompute()
	if got := r.check(s); got.Differences != 0 || len(got.Compared) != len(testDefs.Features) || len(export(t, s, nil)) != 0 {
		t.Errorf("%+v", got)
	}
}

// closingLog closes a store when a scan begins.
type closingLog struct {
	runs.Log
	store *counters.Store
}

func (l closingLog) Scan(from, to uint64, visit func(uint64, []byte) error) error {
	l.store.Close()
	return l.Log.Scan(from, to, visit)
}

func TestClosingTheStoreEndsACheck(t *testing.T) {
	r := newReplica(t, testDefs)
	r.record(randomAuths(1, 2000)...)
	s := r.recompute()
	s.Log = closingLog{s.Log, r.Store}
	if _, err := r.tryCheck(s, now, closeAfter); !errors.Is(err, counters.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func anyRoute(event.Hash) bool { return true }
