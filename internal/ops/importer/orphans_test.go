package importer

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

const (
	withCaptures = `
fields: {card: key, amount: integer, status: label, rev: revision}
features:
  - {name: week, events: auth, by: card, window: 7d}
  - {name: captured, events: auth, by: card, window: lifetime, max: amount, where: {status: [captured]}}
`
	withLargest = withCaptures + "  - {name: largest, events: auth, by: card, window: lifetime, max: amount}\n"
)

// startWithCaptures returns a cluster whose log has expired. It has live captures of so many days ago, and lacks their payments.
func startWithCaptures(t *testing.T, ages ...int64) *historytest.Cluster {
	c := startWith(t, withCaptures)
	c.Map.Features, c.Expired = c.Map.Features.WithNewLifetimes(daysAgo(100)), func() bool { return true }
	for _, age := range ages {
		logCapture(c, age)
	}
	return c
}

// logCapture gives it its age as its amount.
func logCapture(c *historytest.Cluster, age int64) {
	var b event.Builder
	b.SetIdentifier(0, c.Hasher.Identifier([]byte("41")))
	b.SetInteger(1, age)
	b.SetLabel(2, "captured")
	b.SetInteger(3, 1)
	head := event.Head{ID: fmt.Sprint(age), Time: daysAgo(age), Version: c.Map.Features.Version}
	c.Append(historytest.Entry{Event: event.Stamp{Arrived: c.Now(), Live: true}.Append(b.Append(nil, c.Hasher, head), head.Time)})
}

// agesCounted imports an export, and lists the captures that each feature counts.
func agesCounted(t *testing.T, export string) string {
	target := startWith(t, withLargest)
	must.Get(Run(t.Context(), optionsFor(t, target, export)))
	var counted strings.Builder
	for _, f := range target.Map.Features.Features {
		ages := make([]bool, 30)
		for _, entry := range target.Entries() {
			var e event.Event
			must.Succeed(t, e.Decode(entry.Event))
			ages[e.Integer(1)] = f.Group.Fact(&e).Counts>>f.Bit&1 != 0
		}
		counted.WriteString(" " + f.Name)
		for age, counts := range ages {
			if counts {
				fmt.Fprint(&counted, " ", age)
			}
		}
	}
	return counted.String()
}

// withLaterMaximum returns a source that got its lifetime maximum after the payment of the older capture had expired.
func withLaterMaximum(t *testing.T) *historytest.Cluster {
	source := startWithCaptures(t, 3, 16)
	wanted := startWith(t, withLargest).Map.Features
	source.Map.Features = must.Get(source.Map.Features.Evolve(wanted)).Backfilled(source.Now()-7*feature.Day, source.Now())
	return source
}

// A carried copy would count in no window of a backtest, and in no lifetime feature that the source lacks.
func TestAnExportGivesEveryRevisionItsOwnID(t *testing.T) {
	t.Parallel()
	if rows := exported(t, withLaterMaximum(t), export.Options{}); strings.Contains(rows, event.KeptPrefix) {
		t.Errorf("the export has a carried copy:\n%s", rows)
	}
}

func TestKnownBugAnExportsOrphanCountsInALaterLifetime(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]*historytest.Cluster{"that the source lacks": startWithCaptures(t, 3, 16), "that the source added later": withLaterMaximum(t)} {
		var err error
		if got := agesCounted(t, exported(t, source, export.Options{})); !strings.HasSuffix(got, "largest 3") {
			err = fmt.Errorf("the features count%s", got)
		}
		knownbug.Shows(t, "a capture whose payment an export lacks counts in a lifetime maximum "+name, err, "largest 3 16")
	}
}
