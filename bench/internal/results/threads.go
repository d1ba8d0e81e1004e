package results

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Threads says how many cores a node's threads of each name have used, and how many more they have waited for.
type Threads map[string]ThreadTime

// A ThreadTime is in seconds until Threads.Divide, and then in cores.
type ThreadTime struct {
	Ran    float64 `json:"ran"`
	Waited float64 `json:"waited"`
}

// Add counts some of a thread's time.
func (t *Threads) Add(name string, ran, waited time.Duration) {
	if *t == nil {
		*t = Threads{}
	}
	sum := (*t)[name]
	(*t)[name] = ThreadTime{sum.Ran + ran.Seconds(), sum.Waited + waited.Seconds()}
}

// Divide takes the seconds that were counted, on all nodes together.
func (t Threads) Divide(seconds float64) {
	for name, sum := range t {
		t[name] = ThreadTime{sum.Ran / seconds, sum.Waited / seconds}
	}
}

func (t Threads) String() string {
	const leastShown = 0.02
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		if each := t[name]; each.Ran >= leastShown {
			parts = append(parts, fmt.Sprintf("%s %.2f+%.2f", name, each.Ran, each.Waited))
		}
	}
	return "cores used+awaited: " + strings.Join(parts, ", ")
}
