package backup

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func (l *lasting) anyFeatures() []string {
	features := []string{
		fmt.Sprintf("{name: auths, events: auth, by: card, window: %s}", []string{"1h", "4d", "8d"}[l.rng.IntN(3)]),
		"{name: logins, events: login, by: card, window: 1h}",
	}
	for i, rule := range []string{"auth, by: card, max: amount", "auth, by: till, max: amount", "login, by: till, first_seen: true"}[:l.rules] {
		name := fmt.Sprint("ever", i)
		if has := l.active.Map.Features.Feature(name) != nil; has && l.rng.IntN(3) != 0 || !has && l.rng.IntN(2) == 0 {
			features = append(features, fmt.Sprintf("{name: %s, window: lifetime, events: %s}", name, rule))
		}
	}
	return features
}

func (l *lasting) applyAny() { l.apply(l.active, l.definitions(l.anyFeatures()...)) }

// payAny sends an event of any age that the cluster takes. A fresh one may get a second copy, which wins or loses.
func (l *lasting) payAny() {
	defs := l.active.Map.Features
	eventType, oldest := defs.Types[l.rng.IntN(len(defs.Types))], defs.Retention()
	if defs.KeepsAnyAge(eventType) {
		oldest = 100 * feature.Day
	}
	age := time.Duration(l.rng.Int64N(oldest)*(l.rng.Int64N(3)/2)) * time.Millisecond
	first := l.pay(eventType, l.rng.IntN(cards), l.rng.Int64N(1000), age)
	if age == 0 && l.rng.IntN(2) == 0 {
		if l.rng.IntN(2) == 0 {
			l.backUpActive()
			l.restoreStandby()
		}
		second, order := *first, 2*l.rng.Int64N(2)-1
		second.time, second.revision, second.amount = first.time+order*feature.Second, first.revision+order, l.rng.Int64N(1000)
		l.acknowledge(&second)
	}
}

// passAnyDays runs the commands that aren't stopped, and then tries a backup.
func (l *lasting) passAnyDays() {
	days := []int{1, 1, 2, 3, 6}[l.rng.IntN(5)]
	l.note("%d days", days)
	for _, days := range []int{0, days} {
		l.passDays(days, 3)
		for i, command := range l.allCommands() {
			if !l.stopped[i] {
				command()
				l.check()
			}
		}
	}
	l.try(l.sites[l.rng.IntN(2)])
}

func (l *lasting) importAny() { l.importHistory(time.Duration(20+l.rng.IntN(300)) * day) }

// changeAndImport may leave the backup a part that only a new lifetime feature needs.
func (l *lasting) changeAndImport() {
	if l.applyAny(); l.rng.IntN(3) == 0 || !l.active.Map.Features.KeepsAnyAge("auth") {
		l.payAny()
		return
	}
	l.importAny()
	l.backUpActive()
	l.pay("auth", l.rng.IntN(cards), 1000, 19*day)
}

// goBackAndRestore requires that the cluster's own backup brings back the values that it had at the last round.
func (l *lasting) goBackAndRestore(meanwhile func()) {
	s := l.active
	goBack := l.snapshot(s)
	meanwhile()
	s.backUp()
	l.runShards(s)
	latest, had := s.Map.Features, map[string]map[fact]bool{}
	for _, f := range lifetimesOf(latest) {
		had[f.Name] = map[fact]bool{}
		for _, value := range s.values(f, math.MaxInt64) {
			had[f.Name][value] = value.time >= f.Since()
		}
	}
	held := l.try(s).Map.Features
	goBack()
	s.backUp()
	l.wait(2 * time.Hour)
	s.backUp()
	l.apply(s, latest.OnlyRules())
	l.restore(s, s)
	l.runShards(s)
	for _, f := range lifetimesOf(s.Map.Features) {
		values := s.values(f, math.MaxInt64)
		for value, vouched := range had[f.Name] {
			if now, found := values[value.key]; vouched && value.time >= held.Feature(f.Name).Since() && (!found || now.score < value.score) {
				l.fail(fmt.Sprintf("%s has lost %+v", f.Name, value))
			}
		}
	}
	l.acceptLoss()
}

func (l *lasting) loseRegion() {
	lost := l.active
	l.payAny()
	l.promote(l.standby(), true)
	for range l.rng.IntN(4) {
		switch l.rng.IntN(3) {
		case 0:
			l.do("alone pay", l.payAny)
		case 1:
			l.do("alone apply", l.applyAny)
		default:
			l.do("alone wait", func() { l.passDays([]int{1, 5, 30}[l.rng.IntN(3)], 5, l.backUpActive) })
		}
	}
	lost.backUp()
}

// Most payments are the largest of their card, so that few are lost unnoticed.
const lastingRolls, cards = 25, 64

func (l *lasting) anyStep() {
	active, standby := l.active, l.standby()
	switch roll := l.rolls[l.rng.IntN(len(l.rolls))]; {
	case roll < 4:
		l.do("apply", l.applyAny)
		if l.rng.IntN(3) == 0 { // which leaves the standby's log to expire without the new features
			l.do("wait without a restore", func() { l.passDays(2+l.rng.IntN(3), 1, l.backUpActive) })
		}
	case roll < 9:
		i := l.rng.IntN(len(l.stopped))
		l.stopped[i] = !l.stopped[i]
		l.note("stopped: %v", l.stopped)
	case roll < 11:
		l.do("move keys", func() { l.moveKeys(active) })
	case roll < 13:
		l.do("back up and try", func() { active.backUp(); l.try(active) })
	case roll < 14:
		l.do("restore", l.restoreStandby)
	case roll < 15:
		l.do("killed restore", func() { killedRestore(standby, active, 1+l.rng.IntN(8)) })
	case roll < 16:
		l.doHarmlessly("restore back and try", func() { standby.backUp(); l.restore(active, standby); l.try(standby) })
	case roll < 17:
		l.do("move the standby's keys", func() { l.moveKeys(standby) })
	case roll < 18:
		l.do("erase", func() { l.erase(l.rng.IntN(cards)) })
	case roll < 19:
		l.do("import", l.importAny)
	case roll < 20:
		l.do("accept loss", l.acceptLoss)
	case roll < 21:
		l.do("go back", func() { l.goBackAndRestore(l.changeAndImport) })
	case roll < 23:
		l.doHarmlessly("switch", l.switchOver)
	case roll < 24:
		s := l.sites[l.rng.IntN(2)]
		l.do("finish the upgrade of "+s.Map.ID, func() { l.finishUpgradeOf(s) })
	case standby.Map.Coverage.Standby.AsOf != 0 && l.mayForce(standby):
		l.do("lose the region", l.loseRegion)
	}
}

// settle requires that, once all has been carried and exchanged, every copy has the source's Since, and no backup keeps old rounds.
func (l *lasting) settle() {
	l.do("finish the upgrades", func() { l.finishUpgradeOf(l.active); l.finishUpgradeOf(l.standby()) })
	l.do("learn", func() { l.exchange(); l.exchange() })
	l.do("accept loss", l.acceptLoss)
	began, retention := l.now(), retentionOf(l.active.Map)
	l.do("follow", func() { l.passDays(40, 4, l.allCommands()...); l.exchange() })
	l.expectSince(l.standby())
	for _, s := range l.sites {
		l.expectSince(l.try(s))
		m, _, err := readManifest(l.t.Context(), s.store)
		must.Succeed(l.t, err)
		if slices.ContainsFunc(m.Parts, func(f file) bool { return f.Round < began && f.Latest < l.now()-2*retention }) {
			l.fail(s.Map.ID + " keeps old parts")
		}
	}
	if echoed := l.exchange(); echoed > 0 {
		l.fail(fmt.Sprint(echoed, " events still travel"))
	}
}

func TestAPairOfRegionsHasEveryEventOfALifetimeSinceItsSince(t *testing.T) {
	for seed := range seedCount(t) {
		seed += *firstSeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tryLastingPair(t, seed) })
	}
}

// In this history a region lets a winner go before it has the feature, and is flagged until the loss is accepted.
func TestALifetimeMayCountALoserOnceTheLossOfItsWinnerIsAccepted(t *testing.T) {
	needs.FullRun(t)
	tryLastingPair(t, 7600626)
}

func tryLastingPair(t *testing.T, seed uint64) {
	t.Parallel()
	p := newPair(t, rand.NewPCG(seed, 9))
	header := []string{"", dayOfIDs, dayOfIDs}[p.rng.IntN(3)] + []string{"", "", "retention: lean\n"}[p.rng.IntN(3)]
	p.note("%q", header)
	rules := 1 + p.rng.IntN(3)
	l := newLasting(p, header, (&lasting{pair: p, rules: rules}).anyFeatures()...)
	l.rules = rules
	if p.rolls = p.rng.Perm(lastingRolls)[:12]; p.rng.IntN(5) == 0 {
		l.awaitHistory()
	}
	if p.rng.IntN(4) == 0 {
		p.note("at the last release's version")
		for _, s := range l.sites {
			s.Map.Active, s.Map.Features = version.Third, s.Map.Features.WithGapsAsSince()
		}
	}
	for range 24 {
		l.do("pay", func() { l.payAny(); l.payAny(); l.payAny() })
		l.anyStep()
		l.do("wait", l.passAnyDays)
	}
	l.settle()
}

const (
	onCard = "{name: largest, window: lifetime, events: auth, by: card, max: amount}"
	atTill = "{name: largest_at_till, window: lifetime, events: auth, by: [card, till], max: amount, where: {amount: {ge: 500}}}"
)

// A copy that has lost in one group may win in another, whose filter leaves out the winner.
func TestACopyThatIsCarriedForOneGroupIsRestoredIntoNoOther(t *testing.T) {
	for seed := range seedCount(t) {
		seed += *firstSeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLasting(newPair(t, rand.NewPCG(seed, 10)), dayOfIDs, onCard, atTill)
			for range 6 {
				for range 8 {
					second := *l.pay("auth", l.rng.IntN(cards/8), l.rng.Int64N(500), 0)
					second.time, second.revision, second.amount = second.time+1, second.revision+1, 400+l.rng.Int64N(600)
					l.acknowledge(&second)
				}
				if l.rng.IntN(3) == 0 {
					l.do("move keys", func() { l.moveKeys(l.sites[l.rng.IntN(2)]) })
				}
				l.do("wait", l.passAnyDays)
			}
		})
	}
}

// The source adds its second feature at any time, and may have finished its upgrade only just before.
func TestALaterLifetimeCountsNoCarriedLoserInAnyCopy(t *testing.T) {
	for seed := range seedCount(t) {
		seed += *firstSeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLasting(newPair(t, rand.NewPCG(seed, 11)), dayOfIDs, atTill)
			if l.rng.IntN(2) == 0 {
				l.active.Map.Active, l.active.Map.Features = version.Third, l.active.Map.Features.WithGapsAsSince()
			}
			addedIn := l.rng.IntN(6)
			finishedIn := l.rng.IntN(addedIn + 1)
			for step := range 7 {
				for range 8 {
					second := *l.pay("auth", l.rng.IntN(cards/8), l.rng.Int64N(500), 0)
					second.time, second.revision, second.amount = second.time+1, second.revision+1, 500+l.rng.Int64N(500)
					l.acknowledge(&second)
				}
				if step == finishedIn {
					l.do("finish the upgrade", func() { l.finishUpgradeOf(l.active) })
				}
				if step == addedIn {
					l.apply(l.active, l.definitions(atTill, onCard))
				}
				l.do("wait", l.passAnyDays)
				for _, s := range []*site{l.active, l.standby(), l.blank} {
					l.expectNoLoser(s)
				}
			}
		})
	}
}

// carryUntaggedCapture has the active region carry a capture of 620 without its payment, before any upgrade is finished.
// The standby may restore once before the payment, and may follow after it.
func carryUntaggedCapture(t *testing.T, restoresFirst, follows bool) *lasting {
	l := startLasting(t, dayOfIDs, onCard, atTill)
	l.active.Map.Active, l.active.Map.Features = version.Third, l.active.Map.Features.WithGapsAsSince()
	l.standby().Map.Active = version.Third
	if restoresFirst {
		l.pay("auth", 2, 5, 0)
		l.backUpActive()
		l.restoreStandby()
		l.wait(time.Hour)
	}
	capture := *l.pay("auth", 1, 100, 0)
	capture.time, capture.revision, capture.amount = capture.time+1, capture.revision+1, 620
	l.acknowledge(&capture)
	l.pay("auth", 1, 110, 0)
	if follows {
		l.backUpActive()
		l.restoreStandby()
		l.passDays(12, 1, l.backUpActive, l.restoreStandby)
	} else {
		l.passDays(12, 1, l.backUpActive)
	}
	return l
}

func TestACaptureThatWasCarriedBeforeTheUpgradeIsRestoredOnlyAsABound(t *testing.T) {
	l := carryUntaggedCapture(t, false, false)
	s := l.standby()
	if _, err := l.active.restore(s.Cluster); !errors.Is(err, transfer.ErrUpgradeUnfinished) {
		t.Errorf("a standby whose upgrade is unfinished got %v", err)
	}
	l.finishUpgradeOf(s)
	l.restoreStandby()
	l.expectNoLoser(s)
	for name, f := range map[string]*feature.Feature{"bound": s.Map.Features.Feature("largest").Carried, "pair": s.Map.Features.Feature("largest_at_till")} {
		if !slices.ContainsFunc(slices.Collect(maps.Values(s.values(f, math.MaxInt64))), func(c fact) bool { return c.score == 620 }) {
			t.Errorf("the %s lacks the capture", name)
		}
	}
}

func TestAStandbyThatHasMissedNothingFollowsWhileItsUpgradeIsUnfinished(t *testing.T) {
	l := carryUntaggedCapture(t, false, true)
	if l.expectNoLoser(l.standby()); l.standby().Map.Active != version.Third {
		t.Error("it had to finish its upgrade")
	}
}

func TestAStandbyThatHasMissedThePaymentMustFinishItsUpgradeFirst(t *testing.T) {
	l := carryUntaggedCapture(t, true, false)
	if l.restoreStandby(); l.standby().Map.Active != version.Fourth {
		t.Error("it has loaded the capture before its upgrade was finished")
	}
	l.expectNoLoser(l.standby())
}

// expectNoLoser is for histories in which only losers reach 500, besides the event that importHistory adds.
func (l *lasting) expectNoLoser(s *site) {
	if f := s.Map.Features.Feature("largest"); f != nil {
		for _, value := range s.values(f, math.MaxInt64) {
			if value.score >= 500 && value.score < importedAmount {
				l.fail(fmt.Sprintf("%s of %s counts a loser: %+v", f.Name, s.Map.ID, value))
			}
		}
	}
}

// awaitHistory founds the active region after an event that it has yet to be given.
func (l *lasting) awaitHistory() {
	l.note("awaiting history")
	l.active.EditMap(func(m *cluster.Map) { control.Founding{AwaitsHistory: true}.Begin(m, m.ID, l.now()) })
	l.copies = append(l.copies, &sentCopy{id: "history", eventType: "auth", time: l.now() - 10*feature.Day, amount: 900, ackedAt: 1})
	for _, f := range lifetimesOf(l.active.Map.Features) {
		if f.Whole(l.now()) {
			l.fail(f.Name + " doesn't wait for the history")
		}
	}
}
