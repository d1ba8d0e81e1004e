package backup

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/control"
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
