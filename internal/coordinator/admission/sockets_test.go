package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/platform/fifo"
)

// A front is one thread that takes calls from its sockets in the order of their coming. Its shard is never the limit.
type front struct {
	*testGate
	crowds            []*crowd
	stallAt, stallFor time.Duration

	unread, inShard fifo.Queue[*call]
	crowdOf         map[*call]*crowd
	sentAt          map[*call]time.Duration
}

const (
	// A refusal costs the thread a read and a write, which is two fifths of an answer.
	readCost, writeCost, workCost = 8 * time.Microsecond, 12 * time.Microsecond, 30 * time.Microsecond
	frontCapacity                 = int(time.Second / (readCost + writeCost + workCost))
	shardTakes, scorersTimeout    = time.Millisecond, 10 * time.Millisecond
	unlimited                     = 1 << 30
)

// A crowd is callers with one call on each connection. A call that finds none free is never sent.
type crowd struct {
	load
	connections int
	next        time.Duration
	longest     time.Duration // of its replies
}

func newCrowd(eventType uint8, times float64, connections int) *crowd {
	return &crowd{load: load{Ticket: Ticket{Type: eventType}, rate: int(times * float64(frontCapacity))}, connections: connections}
}

func (c *crowd) between(from, until time.Duration) *crowd {
	c.from, c.until = from, until
	return c
}

// served returns its ok answers, as a share of the thread's capacity.
func (c *crowd) served() float64 {
	return float64(c.ok) / float64(frontCapacity) / (modelEnd - countFrom).Seconds()
}

func newFront(crowds ...*crowd) *front {
	f := &front{testGate: newTestGate(), crowds: crowds, crowdOf: map[*call]*crowd{}, sentAt: map[*call]time.Duration{}}
	f.group.ServesSockets = true
	return f
}

func (f *front) play(t *testing.T) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	for tickAt := f.now; f.now < modelEnd+Hurry; {
		for _, c := range f.crowds {
			f.arrive(c, random)
		}
		if f.stallFor > 0 && f.now >= f.stallAt {
			f.now, f.stallFor = f.now+f.stallFor, 0
		}
		if f.now >= tickAt {
			f.Tick(f.now)
			tickAt = f.now + tickEvery
		}
		f.round()
	}
	if len(f.crowdOf) > 0 {
		t.Errorf("%d calls got no reply", len(f.crowdOf))
	}
}

func (f *front) arrive(c *crowd, random *rand.Rand) {
	for c.next = max(c.next, c.from, modelStart); c.next <= f.now && c.next < modelEnd && (c.until == 0 || c.next < c.until); {
		if c.next >= countFrom {
			c.calls++
		}
		if c.connections > 0 {
			c.connections--
			made := &call{routes: []Route{{}}, came: c.next}
			f.crowdOf[made] = c
			f.unread.Add(made)
		}
		c.next += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(c.rate))
	}
}

// round reads one call, and writes the replies that are ready.
func (f *front) round() {
	if f.now += readCost; f.unread.Len() > 0 {
		c := f.unread.TakeFirst()
		f.Offer(c, Ticket{Type: f.crowdOf[c].Type, Timeout: scorersTimeout, Deadline: c.came + scorersTimeout}, f.now)
	}
	for f.inShard.Len() > 0 && f.now-f.sentAt[*f.inShard.At(0)] >= shardTakes {
		c := f.inShard.TakeFirst()
		f.Flow(Route{}).NoteAnswer(f.now-f.sentAt[c], f.sentAt[c]-c.came, false, f.now)
		f.Flow(Route{}).Leave()
		f.reply(c, &f.crowdOf[c].ok)
	}
	f.Advance(f.now)
	for _, c := range f.sent {
		f.now += workCost
		f.sentAt[c] = f.now
		f.inShard.Add(c)
	}
	for _, c := range f.refused {
		f.reply(c, &f.crowdOf[c].refusedInTime)
	}
	f.sent, f.refused = f.sent[:0], f.refused[:0]
}

func (f *front) reply(c *call, inTime *int) {
	to := f.crowdOf[c]
	delete(f.crowdOf, c)
	delete(f.sentAt, c)
	f.now += writeCost
	to.connections++
	if took := f.now - c.came; c.came >= countFrom {
		if to.longest = max(to.longest, took); took <= scorersTimeout {
			*inTime++
		}
	}
}

func TestAThreadThatCantRefuseAllCallsStillServesMost(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{3, 10} {
		c, unwatched := newCrowd(login, times, 600), newCrowd(login, times, 600)
		newFront(c).play(t)
		blind := newFront(unwatched)
		blind.group.ServesSockets = false
		blind.play(t)
		t.Logf("%v times: %.3f of capacity was ok, against %.3f; the longest reply took %v", times, c.served(), unwatched.served(), c.longest)
		if c.served() < 0.8 || unwatched.served() > 0.1 || c.longest > longestWithheld+2*scorersTimeout {
			t.Fail()
		}
	}
}

func TestAThreadThatCanRefuseTheExcessDoesSoInTime(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{1.2, 1.5, 2} {
		c := newCrowd(login, times, unlimited)
		f := newFront(c)
		f.stallAt, f.stallFor = modelStart+period, period // its backlog must not pass for more than the thread can refuse
		f.play(t)
		refusal := float64(readCost+writeCost) / float64(readCost+writeCost+workCost)
		possible := (1 - times*refusal) / (1 - refusal)
		t.Logf("%v times: %.3f of capacity was ok, of a possible %.3f; the longest reply took %v", times, c.served(), possible, c.longest)
		if c.served() < 0.9*possible || c.longest > scorersTimeout {
			t.Fail()
		}
	}
}

func TestAFloodInTheSocketsGivesWayToTheUsualCalls(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{1, 3, 10} {
		usual, flood := newCrowd(payment, 0.3, 100), newCrowd(login, times, 600).between(countFrom-4*period, 0)
		newFront(usual, flood).play(t)
		t.Logf("beside %v times, %.4f were ok, and %.3f of capacity was used", times, usual.okShare(), usual.served()+flood.served())
		if usual.okShare() < 0.999 || usual.served()+flood.served() < 0.7 {
			t.Fail()
		}
	}
}

func TestAQueueInTheSocketsThatCostsNoCallRefusesNone(t *testing.T) {
	t.Parallel()
	few := newCrowd(login, 1.1, 100) // they queue for up to 4 ms, all the time
	if newFront(few).play(t); few.refusedInTime > 0 || few.longest > scorersTimeout {
		t.Errorf("of few connections' calls %d were refused, and the longest took %v", few.refusedInTime, few.longest)
	}
	afterFlood := newCrowd(login, 0.8, unlimited)
	newFront(afterFlood, newCrowd(login, 5, 600).between(0, countFrom-3*period)).play(t)
	afterStall := newCrowd(login, 0.8, unlimited)
	stalled := newFront(afterStall)
	stalled.stallAt, stalled.stallFor = countFrom-3*period, period
	stalled.play(t)
	if afterFlood.ok != afterFlood.calls || afterStall.ok != afterStall.calls {
		t.Errorf("%.4f were ok soon after a flood, and %.4f after a stall", afterFlood.okShare(), afterStall.okShare())
	}
}

func TestAGateThatClosesEndsTheCallsWhoseRefusalsItHasKept(t *testing.T) {
	f, offered := newFront(), 0
	for ; f.withheld.Len() < 10 && offered < 1000; offered++ {
		f.now += time.Millisecond
		f.Offer(&call{routes: []Route{{}}}, Ticket{Timeout: scorersTimeout, Deadline: f.now - 1}, f.now)
	}
	kept := offered - len(f.refused)
	if f.RefuseAll(f.now); kept != 10 || len(f.refused) != offered {
		t.Errorf("of %d calls %d were kept, and %d ended", offered, kept, len(f.refused))
	}
}
