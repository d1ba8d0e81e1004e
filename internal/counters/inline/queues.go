package inline

import (
	"maps"
	"slices"

	"example.com/velocity/internal/model/event"
)

// touchesPerTurn bounds what queues do at a stretch, so that a long one doesn't hold up the other keys.
const touchesPerTurn = 256

// queues hold the touches that wait, and all that came after them on the same key.
type queues struct {
	cold    *coldKeys
	sweeper *sweeper
	late    *lateList

	byKey   map[event.Hash]*queue
	touches int64 // in all of them
	// told has the keys whose first touch waits for word from the loop, which comes with no more than a wake-up.
	told []event.Hash
	// paused has the keys that have had their share of a turn, in the order in which they go on.
	paused []event.Hash
	spent  int // the touches that queues have done in this turn
}

type queue struct {
	touches []touch
	told    bool
	paused  bool
	// joined is how many touches have come while it was paused. They add to its next share, or it could grow faster than it is done.
	joined int
	// gathered is how many of the first touches have had their verdicts' records loaded.
	gathered int
}

// newest returns the time of the newest event that waits on a key, or zero.
func (qs *queues) newest(key event.Hash) (time int64) {
	if q := qs.byKey[key]; q != nil {
		for i := range q.touches {
			if t := &q.touches[i]; t.command.Counts {
				time = max(time, t.Time)
			}
		}
	}
	return time
}

func (qs *queues) init(cold *coldKeys, sweeper *sweeper, late *lateList) {
	qs.cold, qs.sweeper, qs.late, qs.byKey = cold, sweeper, late, map[event.Hash]*queue{}
}

// skipAll lets the commands of all the touches complete without them. It goes in the keys' order, so that a simulation repeats.
func (qs *queues) skipAll() {
	for _, key := range slices.SortedFunc(maps.Keys(qs.byKey), event.Hash.Compare) {
		for _, t := range qs.byKey[key].touches {
			qs.late.handOver(&lateValues{command: t.command, touches: 1})
		}
	}
}

// goOn begins a turn, and does the touches whose wait has ended.
func (qs *queues) goOn() {
	qs.spent = 0
	qs.cold.collect()
	qs.retryWaiting()
	qs.resumePaused()
}

func (qs *queues) add(t *touch) {
	q := qs.byKey[t.Key]
	if q == nil {
		q = new(queue)
		qs.byKey[t.Key] = q
	}
	if q.paused {
		q.joined++
	}
	t.command.queued.Add(1)
	qs.touches++
	t.targets = slices.Clone(t.targets)
	for i := range t.targets {
		t.targets[i].hint = hint{}
	}
	if q.touches = append(q.touches, *t); len(q.touches) > 1 {
		qs.cold.gather(&q.touches[len(q.touches)-1]) // its members are loaded beside the others'
	} else {
		qs.listen(t.Key, q)
	}
}

// listen is called when a queue's first touch wasn't ready. If the touch can wait for word from the loop, it lists the key in
// told. It doesn't check whether that word has come, since it may come at any moment.
func (qs *queues) listen(key event.Hash, q *queue) {
	if t := &q.touches[0]; !q.told && (t.correction != nil || t.verdict != nil && t.verdict.Pending != nil) {
		q.told, qs.told = true, append(qs.told, key)
	}
}

func (qs *queues) retryWaiting() {
	if len(qs.told) == 0 {
		return
	}
	told := qs.told
	qs.told = nil
	for _, key := range told {
		switch q := qs.byKey[key]; {
		case q == nil || !q.told:
		case q.touches[0].awaitsWord():
			qs.told = append(qs.told, key)
		default:
			q.told = false
			qs.drain(key)
		}
	}
	qs.cold.collect()
}

// resumePaused shares a turn among the keys that have been paused the longest.
func (qs *queues) resumePaused() {
	if len(qs.paused) == 0 {
		return
	}
	keys := qs.paused[:min(len(qs.paused), touchesPerTurn)]
	qs.paused = qs.paused[len(keys):]
	for _, key := range keys {
		if q := qs.byKey[key]; q != nil && q.paused {
			share := touchesPerTurn/len(keys) + q.joined
			q.paused, q.joined = false, 0
			qs.drainUpTo(key, share)
		}
	}
	qs.cold.collect()
}

// drain does a key's queued touches once its wait has ended. It does one even in a turn that is spent, while the records are
// at hand.
func (qs *queues) drain(key event.Hash) { qs.drainUpTo(key, max(1, touchesPerTurn-qs.spent)) }

// drainUpTo does a key's touches for as long as they are ready, and pauses the key after some.
func (qs *queues) drainUpTo(key event.Hash, most int) {
	q := qs.byKey[key]
	if q == nil {
		return
	}
	var late *lateValues
	for ; most > 0 && len(q.touches) > 0 && qs.cold.ready(&q.touches[0]); q.touches = q.touches[1:] {
		t := &q.touches[0]
		if late == nil || late.command != t.command {
			qs.late.handOver(late)
			late = &lateValues{command: t.command}
		}
		late.touches, late.values = late.touches+1, qs.cold.residents.do(late.values, t)
		qs.sweeper.release(t.loads)
		q.gathered = max(q.gathered-1, 0)
		qs.touches--
		qs.spent++
		most--
	}
	switch qs.late.handOver(late); {
	case len(q.touches) == 0:
		delete(qs.byKey, key)
	case most > 0:
		qs.gatherAhead(q)
		qs.listen(key, q)
	case !q.paused:
		q.paused, qs.paused = true, append(qs.paused, key)
	}
}

// gatherAhead loads the members that only verdicts name, such as those of displaced copies. Each would otherwise be a wait of its own.
func (qs *queues) gatherAhead(q *queue) {
	for ; q.gathered < min(len(q.touches), touchesPerTurn) && !q.touches[q.gathered].awaitsWord(); q.gathered++ {
		if t := &q.touches[q.gathered]; t.verdict != nil {
			qs.cold.gather(t)
		}
	}
}
