package counters_test

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func seenAgo(id int, ago int64) auth { return auth{id: id, device: 1, time: start - ago} }

// moveBack imports an earlier copy of an old event, whose time the key may then be in doubt of.
func (l *life) moveBack(id int, to int64) {
	had := only(l.copies, func(c *sent) bool { return c.id == id })
	for _, c := range had {
		l.corrected = append(l.corrected, c.auth)
	}
	a := had[0].auth
	a.time, a.sender, a.flags = to, event.Sender(len(l.copies)), event.Home
	l.apply(l.frameOf([]auth{a}))
}

// Each key has had a burst of events, with live retries. Imports then move back whichever of them the log still has.
func TestALastSeenIsRightOrFlaggedAfterAnyCorrections(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l := newLife(t, seed)
		l.keys = 2
		for range 12 {
			a := auth{id: l.random.IntN(10), amount: 1, time: start - l.random.Int64N(600)*feature.Second, sender: event.Sender(len(l.sent))}
			a.device = 1 + a.id%l.keys
			l.sent = append(l.sent, a)
			l.record(a)
		}
		l.age()
		l.examine()
		for range 16 {
			for range l.random.IntN(4) {
				a := l.sent[l.random.IntN(len(l.sent))]
				if logged := l.logged(a.id); len(logged) > 0 {
					l.moveBack(a.id, logged[0].Time-(1+l.random.Int64N(600))*feature.Second)
				}
			}
			l.recompute()
			l.examine()
			if l.pass(); l.random.IntN(4) == 0 {
				l.rebuild(seed)
			}
			l.examine()
		}
		l.age()
		l.rebuild(seed)
		l.examine()
		l.record(auth{id: 10, device: 1, time: l.now}, auth{id: 11, device: 2, time: l.now})
		l.corrected = nil // a later event ends the doubt
		l.examine()
	})
}

func TestLiveRetriesFlagNoLastSeen(t *testing.T) {
	l := newLife(t, 0)
	for _, a := range []auth{seenAgo(1, 1000), seenAgo(2, 2000), seenAgo(1, 4000), seenAgo(2, 5000)} {
		l.record(a)
	}
	l.age()
	l.examine()
	l.restoreLog(false)
	l.age()
	l.rebuild(0)
	l.examine()
}

func TestAHistoryInWholeSecondsFlagsNoLastSeen(t *testing.T) {
	l := newLife(t, 0)
	l.record(seenAgo(1, 300), seenAgo(2, 500), seenAgo(3, 700))
	l.age()
	l.apply(l.frameOf([]auth{seenAgo(1, 1000), seenAgo(2, 1000), seenAgo(3, 1000)}))
	l.recompute()
	l.examine()
	l.age()
	l.rebuild(0)
	l.examine()
}

// afterTwoCorrections has moved the last two of a key's events back past the third, which has expired. The events are a step apart.
func afterTwoCorrections(t *testing.T, step int64) *life {
	l := newLife(t, 0)
	l.record(seenAgo(1, step), seenAgo(2, 2*step), seenAgo(3, 3*step), seenAgo(4, 60*step))
	l.age()
	l.moveBack(1, start-10*step)
	l.recompute()
	l.examine()
	l.moveBack(2, start-10*step)
	return l
}

func TestALastSeenIsFlaggedAfterTwoCorrections(t *testing.T) {
	l := afterTwoCorrections(t, feature.Minute)
	l.recompute()
	l.examine()
	l.age()
	l.rebuild(0)
	l.examine()
}

func TestKnownBugALastSeenIsFlaggedLateOrNotWithinASecond(t *testing.T) {
	l := afterTwoCorrections(t, feature.Minute)
	knownbug.Shows(t, "a last_seen lacks its third event until the recompute", l.firstComplaint(l.examine), "feature 1 of slot 0 is {")
	l = afterTwoCorrections(t, 10)
	l.recompute()
	knownbug.Shows(t, "a last_seen lacks a third event of the same second", l.firstComplaint(l.examine), "feature 1 of slot 0 is {")
}
