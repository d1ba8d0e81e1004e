package sim

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/needs"
)

// repeatingRuns are the runs of TestSeeds, by their kinds, that exceed the bound on repeated rows. It leaves them to the test below.
var repeatingRuns = map[string]Options{
	"regroupreshard": {Seed: 13, Seats: 3, Regroups: true, Reshards: true, Leaps: true},
}

// Those runs must keep every other promise.
func TestKnownBugSomeRunsRepeatOverAQuarterOfTheirRows(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for kind, options := range repeatingRuns {
		var err error
		if broken := Run(told(varied(kind, options.Seed, options))).Broken; len(broken) > 0 {
			err = errors.New(strings.Join(broken, "\n"))
		}
		knownbug.Shows(t, "a log repeats over a quarter of its rows in "+kind, err, `^at \S+: the logs have \d+ rows, where \d+ would do$`)
	}
}
