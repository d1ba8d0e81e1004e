package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
)

const (
	authsOfAMonth  = "{name: auths, events: auth, by: card, window: 30d}"
	authsOfAnHour  = "{name: recent, events: auth, by: card, window: 1h}"
	loginsOfAMonth = "{name: logins, events: login, by: card, window: 30d}"
	tillsOfAMonth  = "{name: tills, events: auth, by: till, window: 30d}"
)

func definitionsOf(moreFields string, features ...string) *feature.Set {
	return parsed("", moreFields, features...)
}

func parsed(header, moreFields string, features ...string) *feature.Set {
	return must.Get(featurefile.Parse("test", fmt.Appendf(nil, "%sfields: {card: key%s}\nfeatures: [%s]", header, moreFields, strings.Join(features, ", "))))
}

// twoRegions returns a source with some definitions, and a blank standby with the reference features.
func twoRegions(t *testing.T, defs *feature.Set) (r *regions, source, standby *site) {
	r = newRegions(t, 2)
	r.sites[0].Map.Features = defs
	return r, r.sites[0], r.sites[1]
}

func (r *regions) apply(s *site, wanted *feature.Set) {
	r.beginBackfill(s, wanted)
	r.endBackfill(s)
}

func (r *regions) beginBackfill(s *site, wanted *feature.Set) {
	s.EditMap(func(m *cluster.Map) {
		m.Upcoming = must.Get(m.Features.Evolve(wanted))
		control.Rewind(m, r.now())
		m.Features, m.Upcoming = m.Upcoming, nil
	})
}

func (r *regions) endBackfill(s *site) {
	s.EditMap(func(m *cluster.Map) {
		for m.Features.Backfilling {
			m.EndBackfill(s.KeptFrom, r.now())
			m.Features, m.Upcoming = m.Upcoming, nil
		}
	})
}

// send has the active cluster take one event, and returns its id.
func (r *regions) send(eventType string, age time.Duration) string {
	r.wait(time.Millisecond) // so that it follows the last round, however fast the machine
	s, chunk := r.active, transfer.NewChunk(1)
	s.ids++
	head := event.Head{ID: fmt.Sprint(s.ids), Time: r.now() - age.Milliseconds(), Version: s.Map.Features.Version}
	head.Type, _ = s.Map.Features.TypeNumber(eventType)
	var b event.Builder
	b.SetIdentifier(0, s.Hasher.Identifier([]byte("card")))
	chunk.Add(b.Append(nil, s.Hasher, head))
	must.Succeed(r.t, s.Client.Import(r.t.Context(), s.Map.Fingerprint, chunk))
	return head.ID
}

func (r *regions) isOK(s *site, name string) bool {
	f := s.Map.Features.Feature(name)
	return f != nil && f.Whole(r.now()) && s.Map.Coverage.HasUntil(f.WindowStart(r.now())) == region.Whole
}

// expectAfterSwitch makes a planned switch, after which a feature must be ok, with so many events in the log.
func (r *regions) expectAfterSwitch(to *site, name string, events int) {
	r.t.Helper()
	r.demote(r.active)
	r.exchange()
	r.promote(to, false)
	if !r.isOK(to, name) || len(idsOf(to)) != events {
		r.t.Errorf("that %s is ok is %t, with %d events of %d", name, r.isOK(to, name), len(idsOf(to)), events)
	}
}

// rewriteAsRelease4 takes the members out of a manifest that 0.4 didn't write.
func (s *site) rewriteAsRelease4() {
	s.dropFromManifest("definitions", "signatures", "map_version", "went_back", "missed", "let_go")
}

func (s *site) dropFromManifest(names ...string) {
	data, _, err := s.store.Get(s.t.Context(), manifestName)
	var stored envelope
	var members map[string]json.RawMessage
	must.Succeed(s.t, errors.Join(err, json.Unmarshal(data, &stored)))
	must.Succeed(s.t, json.Unmarshal(stored.Backup, &members))
	for _, name := range names {
		delete(members, name)
	}
	stored.Backup = must.Get(json.Marshal(members))
	stored.SHA256 = hashOf(stored.Backup)
	must.Succeed(s.t, s.store.Put(s.t.Context(), manifestName, must.Get(json.Marshal(stored))))
}

// killedRestore is stopped just before one of its requests to the cluster. It reports whether it got that far.
func killedRestore(into, from *site, requests int) (killed bool) {
	ctx, kill := context.WithCancel(into.t.Context())
	defer kill()
	client, left := into.Client, make(chan struct{}, requests)
	client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		select {
		case left <- struct{}{}:
			return into.Client.Call(context.WithoutCancel(ctx), addr, method, path, body)
		default:
			kill()
			return nil, context.Canceled
		}
	}
	restore := Restore{Options: from.options(into.Cluster), Hasher: into.Hasher}
	restore.Cluster = transfer.NewSender(client, into.Map, into.Map.Fingerprint, time.Second)
	_, _, _ = restore.Run(ctx) // the next run must end it
	return ctx.Err() != nil
}

func TestAFirstRestoreMayBeKilledAtAnyStepAndFlagsNeitherRegion(t *testing.T) {
	t.Parallel()
	for requests, killed := 1, true; killed; requests++ {
		r, source, standby := twoRegions(t, definitionsOf(", till: key", tillsOfAMonth))
		r.send("auth", 0)
		source.backUp()
		killed = killedRestore(standby, source, requests)
		standby.backUp()
		if r.restore(source, standby); !r.isOK(source, "tills") {
			t.Errorf("after %d requests, the standby's backup flags its source", requests)
		}
		r.expectAfterSwitch(standby, "tills", 1)
	}
}

func TestABlankStandbyKeepsNothingOfItsOwnDefinitions(t *testing.T) {
	t.Parallel()
	withMemory := func(defs *feature.Set) *feature.Set {
		return must.Get(featurefile.Parse("test", []byte("id_memory: 2h\n"+defs.File())))
	}
	r, source, standby := twoRegions(t, withMemory(definitionsOf("", authsOfAMonth)))
	r.send("auth", 0)
	r.follow()
	r.apply(source, withMemory(definitionsOf(", merchant: label", authsOfAMonth))) // a key in the reference features
	r.expectAfterSwitch(standby, "auths", 1)
}

func TestAStandbyTakesAsManyGroupsAsAClusterCanHave(t *testing.T) {
	t.Parallel()
	fields, features := "", []string{authsOfAMonth}
	for i := range feature.MaxGroups - 2 {
		fields += fmt.Sprintf(", k%d: key", i)
		features = append(features, fmt.Sprintf("{name: f%d, events: auth, by: k%d, window: 1h}", i, i))
	}
	r, _, standby := twoRegions(t, definitionsOf(fields, features...))
	r.send("auth", 0)
	r.expectAfterSwitch(standby, "f9", 1)
}

// inEachFormat calls a test with what to do after each backup.
func inEachFormat(t *testing.T, test func(t *testing.T, rewrite func(*site))) {
	t.Parallel()
	t.Run("this release", func(t *testing.T) { test(t, func(*site) {}) })
	t.Run("0.4", func(t *testing.T) { test(t, (*site).rewriteAsRelease4) })
}

func TestFeaturesThatShareLongListsAreRestored(t *testing.T) {
	var bins []string
	for i := range 256 {
		bins = append(bins, fmt.Sprint(40_000_000+i))
	}
	features := []string{"{name: f, events: auth, by: card, window: 1h, where: {bin: &risky [" + strings.Join(bins, ",") + "]}}"}
	for i := range 90 {
		features = append(features, fmt.Sprintf("{name: f%d, events: auth, by: card, window: %dm, where: {bin: *risky}}", i, i+1))
	}
	inEachFormat(t, func(t *testing.T, rewrite func(*site)) {
		r, source, standby := twoRegions(t, definitionsOf(", bin: label", features...))
		r.send("auth", 0)
		source.backUp()
		rewrite(source)
		if events := r.restore(standby, source); events != 1 || !standby.Map.Features.Matches(source.Map.Features) {
			t.Errorf("the standby has %d events and %d features", events, len(standby.Map.Features.Features))
		}
	})
}

func TestAStandbyHasTheEventsOfATypeThatNoFeatureTakes(t *testing.T) {
	inEachFormat(t, func(t *testing.T, rewrite func(*site)) {
		r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth, loginsOfAMonth))
		standby.Map.Features = definitionsOf("", authsOfAMonth)
		r.send("login", 0)
		r.apply(source, definitionsOf("", authsOfAMonth))
		source.backUp()
		rewrite(source)
		if events := r.restore(standby, source); events != 1 {
			t.Errorf("%d events were loaded", events)
		}
		r.apply(source, definitionsOf("", authsOfAMonth, loginsOfAMonth))
		r.expectAfterSwitch(standby, "logins", 1)
	})
}

func TestPrunedEventsAreFlaggedUntilTheyHaveBeenCopiedAgain(t *testing.T) {
	inEachFormat(t, func(t *testing.T, rewrite func(*site)) {
		const tillsOfAnHour = "{name: tills, events: auth, by: till, window: 1h}"
		both := definitionsOf(", till: key", authsOfAMonth, tillsOfAnHour)
		r, source, standby := twoRegions(t, both)
		r.send("auth", 20*day)
		source.backUp()
		r.apply(source, definitionsOf(", till: key", tillsOfAnHour))
		if source.backUp(); len(source.files()) != 0 {
			t.Fatal("the event wasn't pruned")
		}
		rewrite(source)
		_, other, _ := twoRegions(t, both)
		other.Map.ID = "other"
		if r.restore(other, source); other.Map.Features.Feature("auths").Whole(r.now()) {
			t.Error("a cluster that lacks the pruned event is whole")
		}
		r.apply(source, both)
		r.expectAfterSwitch(standby, "auths", 1)
	})
}

func TestABackupGoesOnWholeAfterItsClusterWentBackToASnapshot(t *testing.T) {
	t.Parallel()
	for _, later := range []int{2, 5, 9} {
		for _, restoresFirst := range []bool{false, true} {
			r, source, standby := twoRegions(t, featurefile.Reference())
			goBack := source.Snapshot()
			source.record(5, 0)
			r.exchange()
			goBack()
			source.record(later, 0)
			if !restoresFirst {
				if r.exchange(); len(idsOf(standby)) != 5+later {
					t.Errorf("the standby has %d events of %d", len(idsOf(standby)), 5+later)
				}
			}
			if r.restore(source, source); len(idsOf(source)) != 5+later {
				t.Errorf("its own backup left the cluster with %d events of %d", len(idsOf(source)), 5+later)
			}
			if r.isOK(source, "card_auths_30d") {
				t.Error("the cluster vouches for what it took after the last round")
			}
			r.acceptLoss()
			r.expectAfterSwitch(standby, "card_auths_30d", 5+later)
		}
	}
}

func TestAStandbyIsNotPromotedWithOtherFeaturesThanItsSource(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	settled := standby.Map.Features
	standby.EditMap(func(m *cluster.Map) {
		m.Features = settled.Resharded(m.Ranges(), m.Ranges().Spread([]cluster.ShardID{0}))
	})
	r.apply(source, definitionsOf("", authsOfAMonth, authsOfAnHour))
	r.demote(source)
	r.follow()
	if r.promote(standby, false); r.active != nil {
		t.Fatal("it was promoted without the new feature")
	}
	standby.EditMap(func(m *cluster.Map) { m.Features = settled })
	r.follow()
	if r.promote(standby, false); !r.isOK(standby, "recent") {
		t.Error("the new feature isn't ok once the keys have moved")
	}
}

func TestAReturningRegionReopensNoGapOfTheActiveOne(t *testing.T) {
	t.Parallel()
	for _, takesFeaturesFirst := range []bool{false, true} {
		r, lost, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
		r.follow()
		r.send("auth", 0)
		r.promote(standby, true)
		r.apply(standby, definitionsOf("", authsOfAMonth, "{name: refunds, events: refund, by: card, window: 30d}"))
		r.acceptLoss()
		if takesFeaturesFirst {
			standby.backUp()
			lost.backUp()
			r.restore(lost, standby)
		}
		r.exchange()
		if !r.isOK(standby, "refunds") || len(idsOf(standby)) != 1 || !slices.Contains(lost.Map.Features.Types, "refund") {
			t.Errorf("got %+v, and %d events", standby.Map.Features.Feature("refunds"), len(idsOf(standby)))
		}
	}
}

func TestAStandbyThatKeptUpTakesNoGapFromWhatItsSourceLetExpire(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.follow()
	source.Expired = func() bool { return true }
	source.EditMap(func(m *cluster.Map) { m.Features = must.Get(m.Features.Evolve(definitionsOf("", authsOfAnHour))) })
	r.follow() // during the backfill
	r.endBackfill(source)
	r.expectAfterSwitch(standby, "recent", 1)
}
