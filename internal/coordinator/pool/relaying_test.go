package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/shorttimer"
)

func TestAClientGoesStraightToTheReplicasOnlyWhileItFillsFramesAndHasTheSecret(t *testing.T) {
	hasher := event.NewHasher([]byte("secret"))
	m := &cluster.Map{Fingerprint: hasher.Fingerprint(), Features: featurefile.Reference()} // with no node to dial
	for own, hasSecret := range map[*event.Hasher]bool{hasher: true, event.NewHasher(nil): false} {
		p, now, calls := New(Options{}, m, own), time.Second, []*coordinator.Call{{}}
		for _, rate := range []int{100, 20_000, 40_000, 100} {
			var last *lane
			for range 2 * rate {
				now += time.Second / time.Duration(rate)
				last = p.laneFor(calls, nil, now)
			}
			if direct := last != p.relay; direct != (hasSecret && rate > 30_000) {
				t.Errorf("with the secret: %v; at %d calls a second it goes straight: %v", hasSecret, rate, direct)
			}
		}
		p.Close()
	}
}

func TestAQuestionHasNoLaneWhileNoDirectOneCanBeOpened(t *testing.T) {
	p := &Pool{timer: shorttimer.New()}
	defer p.timer.Close()
	p.lanes.Store(new([]*lane))
	if p.laneFor([]*coordinator.Call{{Question: new(coordinator.Question)}}, nil, time.Second) != nil {
		t.Error("it has a lane")
	}
}
