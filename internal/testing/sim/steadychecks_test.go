package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/testing/must"
)

// A steadyErasure erases cards that have paid on one device, faster than the counts are amended for them.
type steadyErasure struct {
	*trickle
	paid       int
	perErasure int // more payments, of cards that stay
}

// newSteadyErasure has replicas that compare their counts every six seconds.
func newSteadyErasure(t *testing.T, memory int64) *steadyErasure {
	t.Helper()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, RecomputeEvery: 300 * time.Millisecond, Memory: memory})
	x := &steadyErasure{trickle: &trickle{erasure: newErasure(w)}}
	x.gentle = false
	x.until(func() bool { return x.someReplica(0).Erasures().Logged > 10 })
	return x
}

func (x *steadyErasure) cardNumber(n int) event.Hash { return x.hash(fmt.Sprint("card ", n)) }

// until reports false after two minutes. Each card is erased some seconds after its payment, when the exact runs may have that.
func (x *steadyErasure) until(done func() bool) bool {
	const keptCards = 40
	for end := x.Now() + 2*time.Minute; !done() && x.Now() < end; x.Run(time.Second / 4) {
		for _, m := range x.machines {
			m.host.Delay(host.Batch, 100*time.Millisecond)
			m.host.Delay(host.Stream, time.Second)
		}
		x.paid++
		x.traffic.exchange(x.payment(x.cardNumber(x.paid), int64(1000+x.paid)))
		for i := range x.perErasure {
			x.traffic.exchange(x.payment(x.hash(fmt.Sprint("kept ", x.paid, i)), int64(1_000_000+x.paid*x.perErasure+i)))
		}
		x.list = x.list.With(event.Tombstone{Mark: x.hasher.Marker().Mark(x.cardNumber(x.paid - keptCards)), At: x.began + 1})
		x.eraseABatchOf(x.list)
	}
	return done()
}

func (x *steadyErasure) end() {
	for _, m := range x.machines {
		m.host.Delay(host.Batch, 0)
	}
	x.hurry()
}

func (x *steadyErasure) audit(r *replica.Replica) (result audit.Result, err error) {
	err = errNoAudit
	r.Inspector().Audit(x.Wall(), audit.OpenBucketsToo, func(found audit.Result, auditErr error) { result, err = found, auditErr })
	x.until(func() bool { return !errors.Is(err, errNoAudit) })
	return result, err
}

func TestReplicasCompareTheirCountsWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := newSteadyErasure(t, 16<<20)
	status := x.someReplica(0).Status
	before := status().Comparisons.Rounds
	if !x.until(func() bool { return status().Comparisons.Rounds > before+5 }) {
		t.Errorf("after %d erasures, the comparisons are %+v", x.list.Len(), status().Comparisons)
	}
	x.end()
}

func TestLapsAreComparedWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := newSteadyErasure(t, 40<<10)
	status := x.someReplica(0).Status
	var closeViews []func()
	for _, m := range x.machines { // a reader of the former runs keeps a sweep from ending, and so the next from making laps of its own
		inspector := m.node.Replica(0).Inspector()
		view := must.Get(inspector.Open(false))
		closeViews = append(closeViews, func() { must.Succeed(t, inspector.Close(view, nil)) })
	}
	before := status().Comparisons.LapRounds
	x.perErasure = 6 // so that laps come due
	if !x.until(func() bool { return status().Comparisons.LapRounds > before }) {
		t.Errorf("after %d erasures and %d laps, the comparisons are %+v", x.list.Len(), status().Counts.Laps, status().Comparisons)
	}
	for _, closeView := range closeViews {
		closeView()
	}
	x.end()
}

// Amendments, packing and sweeps go on beside each audit.
func TestAuditsPassWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := newSteadyErasure(t, 16<<20)
	x.until(func() bool { return x.paid > 60 })
	for range 3 {
		for _, m := range x.machines {
			if result, err := x.audit(m.node.Replica(0)); err != nil || result.Differences > 0 || result.Position == 0 {
				t.Errorf("the audit of n%d gave %+v, %v", m.id, result, err)
			}
		}
	}
	x.end()
}

func TestWrongResidentRecordsAreFoundWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := newSteadyErasure(t, 16<<20)
	odd := x.machines[0]
	odd.inventResidents(t)
	if !x.until(func() bool { return odd.node.Replica(0).Status().Comparisons.Repairs > 0 }) {
		t.Errorf("after %d erasures, the comparisons are %+v", x.list.Len(), odd.node.Replica(0).Status().Comparisons)
	}
	kill(odd)() // the final audit allows no difference in the life of a process
	x.end()
}

func TestADoubtEndsWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := newSteadyErasure(t, 16<<20)
	doubted := x.machines[0]
	doubted.kill()
	must.Succeed(t, smallfile.Mark(doubted.disk, dataDir+"/shards/0/views/doubted"))
	doubted.start()
	if !x.until(func() bool { r := doubted.node.Replica(0); return r != nil && r.Ready() }) {
		t.Errorf("after %d erasures, its status is %+v", x.list.Len(), doubted.status())
	}
	x.end()
}
