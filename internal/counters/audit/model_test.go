package audit_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"example.com/velocity/internal/model/feature"
)

type bucketName struct {
	feature, key string
	start        int64
}

// model works out the closed buckets as the manual defines them.
func model(defs *feature.Set, auths []auth) map[bucketName]*big.Int {
	return modelClosed(defs, auths, closeAfter)
}

func modelClosed(defs *feature.Set, auths []auth, closeAfter int64) map[bucketName]*big.Int {
	buckets := map[bucketName]*big.Int{}
	for _, f := range defs.Features {
		type pair struct{ key, other int }
		keyOf := func(a auth) int { return map[string]int{"card": a.card, "device": a.device}[f.By[0]] }
		copies := map[pair][]auth{}
		for _, a := range auths {
			if len(f.Where) == 0 || map[string]bool{"outcome": a.declined, "amount": a.amount < 3}[f.Where[0].Field] {
				copies[pair{keyOf(a), a.id}] = append(copies[pair{keyOf(a), a.id}], a)
			}
		}
		var events []auth
		for _, list := range copies {
			events = append(events, winners(f, list)...)
		}
		if f.ResetOn != nil {
			events = afterLastDecline(f, events, auths)
		}
		if f.Kind == feature.Distinct {
			events = latestOfEachCard(events, keyOf)
		}
		if f.Depth > 0 {
			events = newestOfEachDevice(f, events)
		}
		amounts := map[bucketName][]int64{}
		for _, a := range events {
			name := bucketName{f.Name, identifier(keyOf(a)).String(), a.time / f.Bucket * f.Bucket}
			switch {
			case name.start+f.Bucket+closeAfter > now || name.start+f.Bucket <= now-f.Window:
			case f.Kind == feature.Avg || f.Kind == feature.Stddev:
				amounts[name] = append(amounts[name], a.amount)
			case f.Kind == feature.Last:
				buckets[name] = cmp.Or(buckets[name], big.NewInt(a.amount))
			case f.Kind == feature.Same:
				buckets[name] = with(&feature.Feature{Kind: feature.Count}, buckets[name], a)
			default:
				buckets[name] = with(f, buckets[name], a)
			}
		}
		for name, list := range amounts {
			buckets[name] = statisticOf(f.Kind, list)
		}
		maps.DeleteFunc(buckets, func(b bucketName, total *big.Int) bool {
			return f.ResetOn != nil && b.feature == f.Name && total.Sign() == 0
		})
	}
	return buckets
}

func latestOfEachCard(events []auth, keyOf func(auth) int) []auth {
	latest := map[[2]int]auth{}
	for _, a := range events {
		if member := [2]int{keyOf(a), a.card}; a.time > latest[member].time {
			latest[member] = a
		}
	}
	return slices.Collect(maps.Values(latest))
}

// newestOfEachDevice returns the events that a last or a same rests on, newest first.
func newestOfEachDevice(f *feature.Feature, events []auth) []auth {
	slices.SortFunc(events, func(a, b auth) int {
		return cmp.Or(cmp.Compare(b.time, a.time), hasher.ID(fmt.Append(nil, a.id)).Compare(hasher.ID(fmt.Append(nil, b.id))))
	})
	seen := map[int]int{}
	return slices.DeleteFunc(events, func(a auth) bool {
		seen[a.device]++
		return seen[a.device] > f.Depth
	})
}

// afterLastDecline is for a feature by card.
func afterLastDecline(f *feature.Feature, events, auths []auth) []auth {
	declines, last := map[[2]int][]auth{}, map[int]int64{}
	for _, a := range auths {
		if a.declined {
			declines[[2]int{a.card, a.id}] = append(declines[[2]int{a.card, a.id}], a)
		}
	}
	for _, copies := range declines {
		for _, a := range winners(f, copies) {
			last[a.card] = max(last[a.card], a.time)
		}
	}
	return slices.DeleteFunc(events, func(a auth) bool { return a.time <= last[a.card] })
}

func idMemory(f *feature.Feature) int64 {
	return max(feature.Day, f.Window+f.Bucket) + 5*feature.Minute
}

func winners(f *feature.Feature, copies []auth) (events []auth) {
	slices.SortFunc(copies, func(a, b auth) int {
		if f.Of == "card" {
			return cmp.Or(cmp.Compare(a.time, b.time), identifier(a.card).Compare(identifier(b.card)))
		}
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.amount, b.amount))
	})
	for i, a := range copies {
		if i == 0 || a.time-copies[i-1].time > idMemory(f) {
			events = append(events, a)
		}
	}
	return events
}

func with(f *feature.Feature, total *big.Int, a auth) *big.Int {
	value := big.NewInt([]int64{1, a.amount, 1, a.amount, a.time, a.time, a.amount}[f.Kind])
	switch {
	case total == nil:
	case f.Kind <= feature.Distinct:
		value.Add(value, total)
	case total.Cmp(value) < 0 == (f.Kind == feature.FirstSeen || f.Kind == feature.Min):
		return total
	}
	return value
}

func statisticOf(kind feature.Kind, amounts []int64) *big.Int {
	var sum, squares big.Int
	for _, amount := range amounts {
		sum.Add(&sum, big.NewInt(amount))
		squares.Add(&squares, new(big.Int).Mul(big.NewInt(amount), big.NewInt(amount)))
	}
	if value, fits := kind.Statistic(big.NewInt(int64(len(amounts))), &sum, &squares); fits {
		return big.NewInt(value)
	}
	return &squares // which is too large as well
}
