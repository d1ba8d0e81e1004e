package counts_test

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/must"
	"example.com/velocity/internal/request/snapshot"
)

// The oracle is the counting rules written naively. It shares no code with the views.

const noValue = math.MinInt64

func without(list []auth, a auth) []auth {
	return slices.DeleteFunc(slices.Clone(list), func(other auth) bool { return other == a })
}

func counted(f *feature.Feature, a auth) bool {
	return (len(f.Where) == 0 || a.declined) && (f.Kind != feature.Distinct || a.card != 0)
}

// eventsOf groups a counter's copies into events. Each event's first copy is the one that the exact figure takes.
func eventsOf(f *feature.Feature, device int, copies []auth) (events [][]auth) {
	copies = slices.DeleteFunc(slices.Clone(copies), func(a auth) bool { return a.device != device || !counted(f, a) })
	slices.SortFunc(copies, func(a, b auth) int {
		if order := cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.time, b.time)); order != 0 {
			return order
		}
		if f.Kind == feature.Distinct {
			return cmp.Compare(identifier(a.card).String(), identifier(b.card).String())
		}
		return cmp.Compare(a.amount, b.amount)
	})
	for i, a := range copies {
		if i == 0 || a.id != copies[i-1].id || a.time-copies[i-1].time > feature.DefaultIDMemory {
			events = append(events, nil)
		}
		events[len(events)-1] = append(events[len(events)-1], a)
	}
	return events
}

func emptyState(f *feature.Feature) int64 {
	if f.Kind <= feature.Distinct {
		return 0
	}
	return noValue
}

// fold adds an event to a state. A distinct feature's state has a bit for each card.
func fold(f *feature.Feature, state int64, a auth) int64 {
	switch f.Kind {
	case feature.Count:
		return state + 1
	case feature.Sum:
		return state + a.amount
	case feature.Distinct:
		return state | 1<<a.card
	case feature.Max:
		return max(state, a.amount)
	case feature.FirstSeen:
		if state != noValue {
			return min(state, a.time)
		}
		return a.time
	default:
		return max(state, a.time)
	}
}

func (sh *shard) valueOf(f *feature.Feature, state int64) int64 {
	switch {
	case f.Kind == feature.Distinct:
		return int64(bits.OnesCount64(uint64(state)))
	case f.Kind >= feature.FirstSeen && state != noValue:
		return max(0, sh.now-state)
	default:
		return state
	}
}

// allowed returns every value that the rules allow. An event whose copies are all among exact takes the earliest;
// any other may take any one. The scored event counts once, even from before the window.
// An event whose copies are all optional may be left out.
func (sh *shard) allowed(f *feature.Feature, q question, exact, others, optional []auth) (values []int64) {
	all := slices.Concat(exact, others, optional)
	if q.scored != nil {
		all = append(all, *q.scored)
	}
	states := map[int64]bool{emptyState(f): true}
	for _, copies := range eventsOf(f, q.device, all) {
		isScored := q.scored != nil && slices.Contains(copies, *q.scored)
		if !slices.ContainsFunc(copies, func(a auth) bool { return !slices.Contains(exact, a) }) {
			copies = copies[:1]
		}
		next := map[int64]bool{}
		if !isScored && !slices.ContainsFunc(copies, func(a auth) bool { return slices.Contains(exact, a) || slices.Contains(others, a) }) {
			next = maps.Clone(states)
		}
		for state := range states {
			for _, a := range copies {
				switch {
				case a.time >= (sh.now-f.Window)/f.Bucket*f.Bucket:
					next[fold(f, state, a)] = true
				case isScored:
					next[fold(f, state, *q.scored)] = true
				default:
					next[state] = true
				}
			}
		}
		states = next
	}
	for _, state := range slices.Sorted(maps.Keys(states)) {
		values = append(values, sh.valueOf(f, state))
	}
	return values
}

// check fails unless every value is allowed, for a reader whose batch view and applied position are as given.
func (sh *shard) check(q question, result snapshot.Result, at counts.Stats, pending []auth, optional ...auth) {
	sh.t.Helper()
	exact, others := slices.Concat(sh.log[:at.Batch]...), append(slices.Concat(sh.log[at.Batch:at.Applied]...), pending...)
	for i, f := range q.family.Features {
		got := result.Values[i]
		if result.Empty>>i&1 != 0 {
			got = noValue
		}
		if allowed := sh.allowed(f, q, exact, others, optional); !slices.Contains(allowed, got) {
			sh.t.Fatalf("%s (kind %d) of device %d at %d is %d, want one of %d\nscored %+v\nrecomputed %+v\nothers %+v",
				f.Name, f.Kind, q.device, sh.now, got, allowed, q.scored, exact, others)
		}
	}
}

// checkKeys reads the first few devices' keys from one replica, and checks them.
func (r *replica) checkKeys(devices int) {
	r.t.Helper()
	for device := range devices {
		for _, family := range r.defs.Families {
			q := question{family: family, device: device, settled: true}
			r.check(q, r.answer(q), r.Stats(), nil)
		}
	}
}

type bucketKey struct {
	feature, key string
	start        int64
}

// closedBuckets returns what an export of the whole log must hold.
func (sh *shard) closedBuckets(devices int) map[bucketKey]int64 {
	want := map[bucketKey]int64{}
	for _, f := range sh.defs.Features {
		for device := range devices {
			var winners []auth
			for _, copies := range eventsOf(f, device, slices.Concat(sh.log...)) {
				winners = append(winners, copies[0])
			}
			for _, a := range winners {
				key := bucketKey{f.Name, identifier(device).String(), a.time / f.Bucket * f.Bucket}
				superseded := f.Kind == feature.Distinct && slices.ContainsFunc(winners, func(b auth) bool {
					return b.card == a.card && b.time >= key.start+f.Bucket
				})
				if superseded || key.start+f.Bucket+closeAfter > sh.now || key.start+f.Bucket <= sh.now-f.Window {
					continue
				}
				if _, found := want[key]; !found {
					want[key] = emptyState(f)
				}
				want[key] = fold(f, want[key], a)
			}
		}
	}
	for key, state := range want {
		if f := sh.defs.Feature(key.feature); f.Kind == feature.Distinct {
			want[key] = sh.valueOf(f, state)
		}
	}
	return want
}

// checkExact recomputes, and holds reads, the export and the audit to the whole log. It returns the audit's digest.
func (r *replica) checkExact(devices int) uint64 {
	r.t.Helper()
	r.catchUp()
	r.recompute()
	r.checkKeys(devices)
	got, want := map[bucketKey]int64{}, r.closedBuckets(devices)
	must.Succeed(r.t, r.Buckets(r.now, closeAfter, nil, func(b counts.Bucket) error {
		got[bucketKey{b.Feature, b.Key[0], b.Start}] += b.Value
		return nil
	}))
	if !maps.Equal(got, want) {
		r.t.Fatalf("exported buckets\n%v\nwant\n%v", got, want)
	}
	audit, compared := r.audit(), 0
	for _, n := range audit.Compared {
		compared += int(n)
	}
	if audit.Differences != 0 || compared != len(want) {
		r.t.Fatalf("audit of %d buckets: %+v", len(want), audit)
	}
	return audit.Digest
}
