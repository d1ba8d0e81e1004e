package thread

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// Collect has garbage collected, and returns once the marking is over. Ordinary threads do that, and requests suffer for as long
// as it lasts, so they have all the jobs' cores meanwhile. See journal/rare-collections.md.
func Collect() {
	tied.setCollecting(true)
	defer tied.setCollecting(false)
	before := collections()
	go runtime.GC() // which also sweeps, for longer than it marks
	for collections() == before {
		time.Sleep(2 * time.Millisecond)
	}
}

func collections() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func (ts *ties) setCollecting(collecting bool) {
	ts.collecting.Store(collecting)
	if len(ts.threads()) == 0 { // no core is given out
		return
	}
	for _, thread := range allThreads() {
		ts.place(thread)
	}
}
