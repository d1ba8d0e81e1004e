package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

type bucketName struct {
	counterName
	start int64
}

func (b bucketName) String() string {
	return fmt.Sprintf("%s of %s at %d", b.feature.Name, b.key, b.start)
}

// recount computes every bucket from the logged events. The workload keeps the copies of an id well
// within the least id memory of each other, so they are always one event.
func recount(set *rules.Set, events []record.Event) map[bucketName]int64 {
	l := ledger{}
	for i := range events {
		l.add(set, &events[i], knownCopy{earliest: events[i].Time})
	}
	buckets := map[bucketName]int64{}
	for name, copiesByID := range l {
		if name.feature.Picks() { // it keeps only what a reply can need, so it is left to the audit
			continue
		}
		latestOf := map[string]int64{} // by member
		for _, copies := range copiesByID {
			first := slices.MinFunc(copies, func(a, b knownCopy) int {
				return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.earliest, b.earliest), cmp.Compare(a.amount, b.amount), cmp.Compare(a.member, b.member))
			})
			for _, c := range copies { // the winner gives the value, and the earliest the time
				first.earliest = min(first.earliest, c.earliest)
			}
			switch {
			case first.withdraws: // no two of an id's revisions have the same number, unless they are equal
			case name.feature.Distinct == "":
				buckets[bucketName{name, name.feature.BucketStart(first.earliest)}] += first.amount
			default:
				latestOf[first.member] = max(latestOf[first.member], first.earliest)
			}
		}
		for _, latest := range latestOf {
			buckets[bucketName{name, name.feature.BucketStart(latest)}]++
		}
	}
	return buckets
}

// bucketsEqualRecount requires each exported bucket to be right, and none to be missing that was closed
// and in its window all through the export.
func bucketsEqualRecount(e *evidence, r *Result) {
	if e.Final == nil {
		return
	}
	want := recount(e.rules, e.Final.Events)
	for _, b := range e.Final.Buckets {
		i := slices.IndexFunc(e.rules.Features, func(f *rules.Feature) bool { return f.Name == b.Feature })
		if i < 0 || e.rules.Features[i].Picks() {
			continue
		}
		name := bucketName{counterName{e.rules.Features[i], b.Key}, b.Start}
		r.require(b.Value == want[name], func() string {
			return fmt.Sprintf("%v is %d, but the log has %d that no earlier row showed", name, b.Value, want[name])
		})
		delete(want, name)
	}
	closedBy := e.Header.Unix(e.Final.BucketsFrom-e.Header.CloseAfter) - clockTolerance
	finished := e.Header.Unix(e.Final.BucketsTo) + clockTolerance
	maps.DeleteFunc(want, func(name bucketName, value int64) bool {
		return value == 0 || name.start+int64(name.feature.Bucket) > closedBy || name.start < name.feature.WindowStart(finished)
	})
	for name, value := range want {
		r.require(false, func() string { return fmt.Sprintf("%v is missing, but the log has %d", name, value) })
	}
}
