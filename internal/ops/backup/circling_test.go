package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
)

// elsewhere returns the same cluster with a backup that nobody follows.
func (s *site) elsewhere() *site {
	dir := filepath.Join(s.t.TempDir(), "local")
	return &site{Cluster: s.Cluster, t: s.t, dir: dir, store: must.Get(objects.Open(dir))}
}

// regainLocally has the active cluster lose what is sent, and get it back from such a backup.
func (r *regions) regainLocally(send func()) {
	goBack, local := r.active.Snapshot(), r.active.elsewhere()
	send()
	r.active.backUp()
	local.backUp()
	goBack()
	r.restore(r.active, local)
	r.active.backUp()
}

func (r *regions) expectRest() {
	r.t.Helper()
	for range 2 * len(r.sites) {
		r.exchange()
	}
	if events := r.exchange() + r.exchange(); events > 0 {
		r.fail(fmt.Sprint(events, " events still travel"))
	}
}

func TestEventsFromALocalBackupStopTravelling(t *testing.T) {
	r, _, _ := following(t)
	r.regainLocally(r.record)
	r.expectRest()
}

func TestALostRegionsEventsStopTravellingAmongTheOthers(t *testing.T) {
	for _, left := range []int{2, 3} {
		t.Run(fmt.Sprint(left, " regions"), func(t *testing.T) {
			t.Parallel()
			r := newRegions(t, 1+left)
			r.active.Map.Features = definitionsOf("", authsOfAnHour)
			r.send("auth", 24*time.Hour)
			r.exchange()
			r.promote(r.sites[1], true)
			r.sites = r.sites[1:]
			r.wait(90 * time.Minute)
			r.exchange()
			r.apply(r.active, definitionsOf("", authsOfAnHour, authsOfAMonth))
			r.expectRest()
		})
	}
}

// relayInHalves has the second of three regions pass on one round of the first in two of its own. It calls between in the middle.
func relayInHalves(t *testing.T, between func(middle *site)) {
	t.Parallel()
	r := newRegions(t, 3)
	first, middle, last := r.sites[0], r.sites[1], r.sites[2]
	first.backUp()
	r.restore(middle, first)
	goBack := middle.Snapshot()
	ids := []string{r.send("auth", time.Minute), r.send("auth", 3*time.Minute), r.send("auth", 2*time.Minute)}
	first.backUp()
	r.restore(middle, first)
	restored := middle.Log()
	goBack()
	for i, half := range [][][]byte{restored[:2], restored[1:]} {
		chunk := transfer.NewChunk(len(half))
		for _, encoded := range half {
			chunk.Add(encoded)
		}
		c := middle.options(middle.Cluster).Cluster
		must.Succeed(t, c.Import(t.Context(), chunk, &must.Get(c.View(t.Context())).Map.Features.Schema))
		middle.backUp()
		if r.restore(last, middle); i == 0 {
			between(middle)
		}
	}
	if has := idsOf(last); len(has) != len(ids) {
		t.Errorf("the last region has %v of %v", has, ids)
	}
}

func TestAnEventIsNoRepeatOfOthersFromItsRound(t *testing.T) {
	relayInHalves(t, func(*site) {})
}

func TestAPartThatIsLostAfterItWasLoadedStopsNoRestore(t *testing.T) {
	relayInHalves(t, func(middle *site) {
		for _, path := range middle.files() {
			must.Succeed(t, os.Remove(path))
		}
	})
}

func TestAPairOfRegionsComesToRestWhicheverBackupsItHasUsed(t *testing.T) {
	comeToRest(t, func(p *pair) { p.regainLocally(p.sendAny) })
}

func TestAPairOfRegionsComesToRestIfItsOperatorAcceptsEachLoss(t *testing.T) {
	comeToRest(t, func(p *pair) { p.forgetLoss(); p.regainLocally(p.sendAny); p.acceptLoss() })
}

func comeToRest(t *testing.T, regain func(*pair)) {
	seeds := []uint64{57, 108, 275} // in which a gap is closed between two rollbacks
	for seed := range seedCount(t) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, rand.NewPCG(seed, 2))
			for range 40 {
				switch p.rng.IntN(12) {
				case 0:
					p.do("regain locally", func() { regain(p) })
				case 1:
					p.do("new backup", func() { p.exchange(); p.standby().loseBackup(); p.exchange() })
				default:
					p.anyStep()
				}
			}
			p.do("end", p.expectRest)
		})
	}
}

func TestASecondRollbackReopensNoClosedGap(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.send("auth", 0)
	r.wait(4 * day)
	source.Expire()
	r.regainLocally(func() { r.send("auth", 0) })
	r.apply(source, definitionsOf("", authsOfAMonth))
	r.acceptLoss()
	goBack := source.Snapshot()
	r.send("auth", 0)
	source.backUp()
	if goBack(); !r.isOK(source, "auths") {
		t.Fatal("the gap wasn't closed")
	}
	if r.restore(source, source); !source.Map.Features.Feature("auths").Whole(r.now()) {
		t.Error("the gap in the feature's history is open again")
	}
}

func TestLongerWindowsDoNotMultiplyAPairsEvents(t *testing.T) {
	t.Parallel()
	ofHours := func(hours int) *feature.Set {
		return definitionsOf("", fmt.Sprintf("{name: auths, events: auth, by: card, window: %dh, bucket: 1h}", hours))
	}
	r, first, second := twoRegions(t, ofHours(24))
	r.send("auth", time.Duration(first.Map.Features.Retention())*time.Millisecond-30*time.Minute)
	r.expectRest()
	for changes := 1; changes <= 5; changes++ {
		r.apply(first, ofHours(24+changes))
		r.expectRest()
		if copies := max(len(first.Log()), len(second.Log())); copies > 1+changes {
			t.Fatalf("a log has %d copies after %d changes", copies, changes)
		}
	}
}
