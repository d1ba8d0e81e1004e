package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// filtersBy returns features that share a list of long values.
func filtersBy(label string, features, values int) (all []string) {
	var spelled []string
	for i := range values {
		spelled = append(spelled, fmt.Sprintf("v%0270d", i))
	}
	list := "&list [" + strings.Join(spelled, ",") + "]"
	for i := range features {
		all = append(all, fmt.Sprintf("{name: g%d, events: auth, by: card, window: %dm, where: {%s: %s}}", i, i+1, label, list))
		list = "*list"
	}
	return all
}

func TestAStandbyTakesInOneStepAChangeForWhichItsSourceNeededTwo(t *testing.T) {
	t.Parallel()
	const label = ", bin: label"
	large := filtersBy("bin", 5, 200)
	r, source, standby := twoRegions(t, definitionsOf(label, large...))
	r.send("auth", 0)
	r.follow()
	for _, features := range [][]string{{authsOfAnHour}, append(large, authsOfAnHour)} {
		must.Get(control.ChangeFeatures(source.Map, definitionsOf(label, features...)))
		r.apply(source, definitionsOf(label, features...))
	}
	r.expectAfterSwitch(standby, "recent", 1)
}

func TestADropIsNotRefusedAsTooLarge(t *testing.T) {
	t.Parallel()
	const label = ", bin: label"
	large := filtersBy("bin", 5, 200)
	r, source, standby := twoRegions(t, definitionsOf(label, append(large, authsOfAnHour, authsOfAMonth)...))
	r.send("auth", 0)
	r.follow()
	wanted := definitionsOf(label, append(large, authsOfAnHour)...)
	_, err := control.ChangeFeatures(source.Map, wanted)
	must.Succeed(t, err)
	r.apply(source, wanted)
	if r.expectAfterSwitch(standby, "recent", 1); standby.Map.Features.Retention() != wanted.Retention() {
		t.Error("the log stays long")
	}
}

// onKeys returns a feature for each of some windows, on the first keys of 46.
func onKeys(keys int, windows ...string) *feature.Set {
	fields, features := "", []string{}
	for key := range 46 {
		fields += fmt.Sprintf(", k%d: key", key)
	}
	for key := range keys {
		for _, window := range windows {
			features = append(features, fmt.Sprintf("{name: k%d_%s, events: auth, by: k%[1]d, window: %[2]s}", key, window))
		}
	}
	return definitionsOf(fields, features...)
}

func TestAStandbyTakesAnAdditionThatFollowsADropInManyGroups(t *testing.T) {
	for steps, state := range []string{"has missed the drop", "is filling the new groups", "still has the old groups"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			r, source, standby := twoRegions(t, onKeys(40, "1h", "30d"))
			r.send("auth", 0)
			r.follow()
			r.apply(source, onKeys(40, "1h"))
			r.apply(source, onKeys(46, "1h"))
			source.backUp()
			endBackfill := func(m *cluster.Map) { m.Features = m.Features.Backfilled(0, r.now()) }
			if steps > 0 {
				standby.EditMap(func(m *cluster.Map) { m.Features = must.Get(m.Features.Evolve(onKeys(40, "1h"))) })
			}
			if steps > 1 {
				standby.EditMap(endBackfill)
				var calls atomic.Int32
				call := standby.Client.Call
				standby.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
					if calls.Add(1) == 10 { // by when the restore is waiting
						standby.EditMap(endBackfill)
					}
					return call(ctx, addr, method, path, body)
				}
			}
			r.restore(standby, source)
			if got := standby.Map.Features; !got.Matches(source.Map.Features) || got.Retention() != onKeys(1, "1h").Retention() {
				t.Errorf("the standby has %d features, and a log of %s", len(got.Features), feature.FormatEachUnit(got.Retention()))
			}
		})
	}
}
