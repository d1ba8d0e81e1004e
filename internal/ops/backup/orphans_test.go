package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

const ofADay = "{name: daily, events: auth, by: card, window: 24h}" // beside which a lifetime needs no longer log

// capture revises a payment to an amount of 500 or more. It is dated a little later, since the played shards rank copies by their times.
func (l *lasting) capture(payment *sentCopy, later time.Duration, amount int64) {
	capture := *payment
	capture.time, capture.revision, capture.amount = capture.time+later.Milliseconds(), capture.revision+1, amount
	capture.isLive, capture.ackedAt = true, 0
	l.acknowledge(&capture)
}

// passHours has the active region carry, expire and be backed up every hour.
func (l *lasting) passHours(hours int) {
	for range hours {
		l.wait(time.Hour)
		l.runShards(l.active)
		l.active.carry()
		l.active.expire()
		l.backUpActive()
	}
}

// An orphanScene has a payment of 100 captured as 620 after 22 hours, beside a new event. Some hours after that, the payment has gone,
// and the source adds a lifetime maximum.
type orphanScene struct {
	features  []string
	hours     int
	datedLate bool            // the capture doesn't have its payment's time
	imported  bool            // the capture is
	follows   bool            // the standby does all along, and its upgrade must stay unfinished
	added     []string        // beside the maximum
	active    version.Cluster // of both regions, or zero for the newest
}

// restore returns an error if a new standby counts the capture in that maximum.
func (o orphanScene) restore(t *testing.T) error {
	l := startLasting(t, dayOfIDs, o.features...)
	if l.afterStep = func() {}; o.active != 0 {
		l.active.Map.Active, l.standby().Map.Active = o.active, o.active
	}
	payment, later := l.pay("auth", 1, 100, 0), time.Millisecond
	follow := func() {
		if l.backUpActive(); o.follows {
			must.Get(l.active.restore(l.standby().Cluster))
		}
	}
	follow()
	if l.wait(22 * time.Hour); o.datedLate {
		later = 22 * time.Hour
	}
	if o.imported {
		capture := *payment
		capture.time, capture.revision, capture.amount, capture.isImported = capture.time+1, capture.revision+1, 620, true
		l.acknowledge(&capture)
	} else {
		l.capture(payment, later, 620)
	}
	l.pay("auth", 2, 5, 0)
	follow()
	for range o.hours {
		if l.passHours(1); o.follows {
			l.restoreStandby()
			l.runShards(l.standby())
			l.standby().carry()
			l.standby().expire()
		}
	}
	l.apply(l.active, l.definitions(slices.Concat(o.features, o.added, []string{onCard})...))
	l.runShards(l.active)
	l.backUpActive()
	if l.restoreStandby(); o.follows && l.standby().Map.Active != o.active {
		return errors.New("the standby had to finish its upgrade")
	}

	s := l.standby()
	if _, has := s.winners(s.Map.Features.Features[0])[l.idOf(payment)]; !has {
		t.Errorf("%s lacks the capture", s.Map.Features.Features[0].Name)
	}
	values := s.values(s.Map.Features.Feature("largest"), math.MaxInt64)
	if len(values) == 0 {
		t.Fatal("the event beside the capture isn't restored")
	}
	for _, value := range values {
		if value.score > 100 {
			return fmt.Errorf("the maximum is %d", value.score)
		}
	}
	return nil
}

func TestARestoredCaptureRaisesNoLaterLifetimeMaximum(t *testing.T) {
	for name, scene := range map[string]orphanScene{
		"it is the first":                       {features: []string{ofADay}, hours: 32},
		"no upgrade is finished":                {features: []string{ofADay}, hours: 32, active: version.Third},
		"the new feature lengthens the log":     {features: []string{authsOfAnHour}, hours: 8},
		"an earlier lifetime needs the capture": {features: []string{atTill, authsOfAnHour}, hours: 32},
	} {
		t.Run(name, func(t *testing.T) { must.Succeed(t, scene.restore(t)) })
	}
}

func TestKnownBugALaterLifetimeMaximumStopsAStandbyWhoseUpgradeIsUnfinished(t *testing.T) {
	const firstSeen = "{name: first, events: auth, by: card, window: lifetime, first_seen: true}"
	for name, scene := range map[string]orphanScene{
		"it is the first":                       {features: []string{ofADay}, hours: 32},
		"a first_seen comes with it":            {features: []string{ofADay}, hours: 32, added: []string{firstSeen}},
		"the new feature lengthens the log":     {features: []string{authsOfAnHour}, hours: 8},
		"an earlier lifetime needs the capture": {features: []string{atTill, authsOfAnHour}, hours: 32},
	} {
		scene.follows, scene.active = true, version.Third
		t.Run(name, func(t *testing.T) {
			knownbug.Shows(t, "a new lifetime maximum stops a standby whose upgrade is unfinished", scene.restore(t), "had to finish its upgrade")
		})
	}
}

// The backfill would take the revisions of a rewind for orphans, by its own log's start.
func TestAStandbyLoadsNothingUntilANewLifetimeIsInForce(t *testing.T) {
	l := startLasting(t, dayOfIDs, atTill, ofADay)
	l.pay("auth", 1, 100, 0)
	l.backUpActive()
	l.restoreStandby()
	l.apply(l.active, l.definitions(atTill, ofADay, onCard))
	l.backUpActive()
	s := l.standby()
	s.Map = must.Get(control.FollowFeatures(s.Map, l.active.Map.Features, l.now()))
	options := l.active.options(s.Cluster)
	p := &pass{Restore: &Restore{Options: options, command: &command{Options: options}}}
	must.Succeed(t, p.look(t.Context()))
	noWait, cancel := context.WithCancel(t.Context())
	cancel()
	if err := p.followFeatures(noWait); err == nil {
		t.Error("it would load rows under the former definitions")
	}
}

func TestKnownBugARestoredCaptureThatWasImportedRaisesALaterLifetimeMaximum(t *testing.T) {
	err := orphanScene{features: []string{ofADay}, hours: 32, imported: true}.restore(t)
	knownbug.Shows(t, "an imported capture raises a later lifetime maximum in a restore", err, "is 620")
}

func TestKnownBugACaptureWithItsOwnTimeRaisesALaterLifetimeMaximum(t *testing.T) {
	err := orphanScene{features: []string{ofADay}, hours: 32, datedLate: true}.restore(t)
	knownbug.Shows(t, "a capture that is dated after its expired payment raises a later lifetime maximum", err, "is 620")
}

// Captures come all the time, so that some have outlasted their payments whenever the features are added. Those must count in no copy,
// whenever it restores. The oracle also holds each copy to all the captures that its Since promises, which an import may move back.
func TestALaterLifetimeCountsNoLiveLoserInAnyCopy(t *testing.T) {
	for seed := range seedCount(t) {
		seed += *firstSeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tryLateCaptures(t, seed) })
	}
}

// In this history a payment is a revision too, and a standby's log has it from before and after it got the feature.
func TestABackupKeepsTheCopyOfAWinnerThatALaterLifetimeCounts(t *testing.T) {
	needs.FullRun(t)
	tryLateCaptures(t, 9100137)
}

func tryLateCaptures(t *testing.T, seed uint64) {
	t.Parallel()
	p := newPair(t, rand.NewPCG(seed, 12))
	features := [][]string{{ofADay}, {authsOfAnHour}, {ofADay, atTill}}[p.rng.IntN(3)]
	l := newLasting(p, dayOfIDs, features...)
	if seed%3 == 0 { // a region then finishes its upgrade only once a restore is refused
		for _, s := range l.sites {
			s.Map.Active, s.Map.Features = version.Third, s.Map.Features.WithGapsAsSince()
		}
	}
	addedIn, followsIn100, importsIn := 6+l.rng.IntN(6), []int{0, 30, 100}[l.rng.IntN(3)], l.rng.IntN(30)
	var uncaptured []*sentCopy
	for step := range 18 {
		for ; len(uncaptured) > 0 && uncaptured[0].time < l.now()-12*feature.Hour; uncaptured = uncaptured[1:] {
			l.capture(uncaptured[0], time.Millisecond, 500+l.rng.Int64N(500))
		}
		for range 3 {
			uncaptured = append(uncaptured, l.pay("auth", l.rng.IntN(cards), l.rng.Int64N(500), 0))
		}
		if l.backUpActive(); step == addedIn {
			if !slices.Contains(features, atTill) {
				features = append(features, atTill)
			}
			l.do("apply", func() { l.beginBackfill(l.active, l.definitions(append(features, onCard)...)) })
			if l.rng.IntN(100) < followsIn100 {
				l.do("restore during the backfill", func() { l.backUpActive(); l.restoreStandby() })
			}
			l.do("end the backfill", func() { l.endBackfill(l.active) })
		} else if step > addedIn && step == importsIn {
			l.do("import", l.importAny)
		}
		for range 2 {
			if l.backUpActive(); l.rng.IntN(100) < followsIn100 {
				l.do("exchange", func() { l.restoreStandby(); l.backUpStandby(); l.restoreActive(); l.try(l.standby()) })
				l.expectNoLoser(l.blank)
			}
			l.try(l.active)
			for _, s := range []*site{l.active, l.standby(), l.blank} {
				l.expectNoLoser(s)
			}
			l.do("wait", func() { l.passHours(2 + l.rng.IntN(3)); l.standby().carry(); l.standby().expire() })
		}
	}
}
