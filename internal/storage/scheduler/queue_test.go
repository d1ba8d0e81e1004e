package scheduler

import (
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
)

// A flow asks for some steps at an interval, or with none, again as soon as they are done.
type flow struct {
	priority host.Priority
	steps    int64
	every    time.Duration
	thinks   time.Duration // from the start of its last step to asking again

	task    *task
	askedAt time.Duration
	done    int64
	longest time.Duration // from asking to the last step
	stepAt  time.Duration
}

// A bench drives a queue in made-up time, with a disk that takes 100 µs, and as long again for each step of a stride.
type bench struct {
	queue
	now time.Duration
}

// run starts the flows' figures anew.
func (b *bench) run(d time.Duration, flows ...*flow) {
	for _, f := range flows {
		f.done, f.longest = 0, 0
	}
	for end := b.now + d; b.now < end; {
		for _, f := range flows {
			if f.task == nil && b.now >= f.askedAt+f.every && b.now >= f.stepAt+f.thinks {
				f.task, f.askedAt = &task{steps: f.steps}, b.now
				b.add(f.priority, f.task, b.now)
			}
		}
		next, wait := b.next(b.now, false)
		if next.task == nil {
			b.now += max(wait, 10*time.Microsecond)
			continue
		}
		start, steps := b.now, min(next.stride, next.task.steps)
		b.now += time.Duration(1+steps) * 100 * time.Microsecond
		b.taken(next, steps == next.task.steps, start, b.now)
		for _, f := range flows {
			if f.task == next.task {
				f.done, f.stepAt = f.done+steps, start
				if f.longest = max(f.longest, b.now-f.askedAt); f.task.steps <= 0 {
					f.task = nil
				}
			}
		}
	}
}

func TestASteadyFlowIsSpreadAndKeepsUp(t *testing.T) {
	var b bench
	log := &flow{priority: host.Urgent, steps: 100, every: 200 * time.Millisecond}
	b.run(5*time.Second, log)
	b.run(10*time.Second, log)
	if log.done < 4900 || log.longest < 75*time.Millisecond { // the disk could take it in 12
		t.Errorf("%d steps of 5,000, and each 100 within %v", log.done, log.longest)
	}
}

func TestABacklogSpeedsUpToTheDisksLimitAndIsThenForgotten(t *testing.T) {
	var b bench
	stream := &flow{priority: host.Stream, steps: 4}
	b.run(time.Second, stream)
	first := stream.done
	b.run(20*time.Second, stream)
	b.run(time.Second, stream)
	if first > 1000 || stream.done < 7900 { // single steps would stop at 5,000
		t.Errorf("%d steps in the first second, and %d in the last", first, stream.done)
	}
	stream.steps, stream.every = 50, time.Second
	b.run(20*time.Second, stream)
	b.run(time.Second, stream)
	if stream.longest < 75*time.Millisecond {
		t.Errorf("50 steps still take only %v", stream.longest)
	}
}

func TestPrioritiesGoInOrderAndNoneStarves(t *testing.T) {
	var b bench
	log, stream, batch := &flow{priority: host.Urgent, steps: 16}, &flow{priority: host.Stream, steps: 4}, &flow{priority: host.Batch, steps: 4}
	small := &flow{priority: host.Urgent, steps: 1, every: 7 * time.Millisecond}
	b.run(20*time.Second, log, stream, batch, small)
	if log.done < 3*stream.done || stream.done < 3*batch.done || batch.longest > 300*time.Millisecond {
		t.Errorf("steps: %d, %d and %d; the last waited up to %v", log.done, stream.done, batch.done, batch.longest)
	}
	if small.longest > 2*time.Millisecond {
		t.Errorf("a small urgent task took %v", small.longest)
	}
}

func TestSmallUrgentTasksStarveNobody(t *testing.T) {
	var b bench
	stream := &flow{priority: host.Stream, steps: 4}
	b.run(time.Second, stream, &flow{priority: host.Urgent, steps: 1}, &flow{priority: host.Urgent, steps: 1})
	if stream.done == 0 {
		t.Error("the stream got no turn")
	}
}

func TestASlowLaneDoesntSetThePaceOfAJobBetweenItsCalls(t *testing.T) {
	var b bench
	stream := &flow{priority: host.Stream, steps: 4, thinks: 600 * time.Microsecond}
	batch := &flow{priority: host.Batch, steps: 100, every: time.Second}
	b.run(30*time.Second, stream)
	b.run(time.Second, stream)
	alone := stream.done
	if b.run(time.Second, stream, batch); stream.done < alone*9/10 {
		t.Errorf("%d steps alone, and %d beside another lane", alone, stream.done)
	}
}

func TestAJobThatComputesBetweenItsCallsEndsUpWaitingOnlyForTheDisk(t *testing.T) {
	var b bench
	batch := &flow{priority: host.Batch, steps: 4, thinks: 2 * time.Millisecond}
	b.run(time.Minute, batch)
	if b.run(time.Second, batch); batch.longest > 800*time.Microsecond {
		t.Errorf("four steps took %v", batch.longest)
	}
}
