package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

const day = 24 * time.Hour

// A site is a cluster and the folder of its backup.
type site struct {
	*historytest.Cluster
	t     *testing.T
	dir   string
	store objects.Store
	ids   int

	beginsAnew bool // it has lost a backup, so its operator passes --new
}

func newSite(t *testing.T) *site {
	t.Parallel()
	s := &site{Cluster: historytest.Start(t, "secret"), t: t, dir: t.TempDir()}
	s.store = must.Get(objects.Open(s.dir))
	return s
}

func (s *site) record(events int, age time.Duration) {
	for ; events > 50_000; events -= 50_000 {
		s.record(50_000, age)
	}
	chunk := transfer.NewChunk(events)
	amount, _ := s.Map.Features.FieldNumber("amount")
	for range events {
		var b event.Builder
		s.ids++
		b.SetIdentifier(0, s.Hasher.Identifier(fmt.Append(nil, s.ids)))
		b.SetInteger(amount, int64(s.ids))
		chunk.Add(b.Append(nil, s.Hasher, event.Head{ID: fmt.Sprint(s.ids), Time: time.Now().Add(-age).UnixMilli(), Version: 1}))
	}
	must.Succeed(s.t, s.Client.Import(s.t.Context(), s.Map.Fingerprint, chunk))
}

func (s *site) options(c *historytest.Cluster) Options {
	return Options{s.store, transfer.NewSender(c.Client, c.Map, c.Map.Fingerprint, time.Second), 1, slog.New(slog.DiscardHandler), func(Report) {}, s.beginsAnew}
}

func (s *site) writer() *Writer { return must.Get(Open(s.t.Context(), s.options(s.Cluster))) }

func (s *site) backUp() Report { return must.Get(s.writer().CatchUp(s.t.Context())) }

func (s *site) restore(c *historytest.Cluster) (Report, error) {
	report, _, err := (&Restore{Options: s.options(c), Hasher: c.Hasher}).Run(s.t.Context())
	return report, err
}

// eventsOf leaves out the versions of the definitions.
func eventsOf(c *historytest.Cluster) map[string]bool {
	events := map[string]bool{}
	for _, encoded := range c.Log() {
		var e event.Event
		_ = e.Decode(encoded) // the node has
		events[string(e.Content())+string(e.ID())] = true
	}
	return events
}

func (s *site) expectRestores() {
	s.t.Helper()
	c := historytest.Start(s.t, "secret")
	must.Get(s.restore(c))
	if !reflect.DeepEqual(eventsOf(c), eventsOf(s.Cluster)) {
		s.t.Errorf("%d events were restored, which are not the source's %d", len(eventsOf(c)), len(eventsOf(s.Cluster)))
	}
}

// expectNoStrays compares the folder with the files that the manifest leads to.
func (s *site) expectNoStrays() {
	s.t.Helper()
	m, _, err := readManifest(s.t.Context(), s.store)
	must.Succeed(s.t, err)
	named := m.Parts
	for i := 0; i < len(named); i++ {
		if named[i].Level > 0 {
			named = append(named, must.Get(named[i].readList(s.t.Context(), s.store))...)
		}
	}
	if len(s.files()) != len(named) || len(m.Parts) >= 2*listSize {
		s.t.Errorf("the folder has %d files, and the manifest's %d lead to %d", len(s.files()), len(m.Parts), len(named))
	}
}

func (s *site) files() []string { return must.Get(filepath.Glob(filepath.Join(s.dir, "files/*/*"))) }

func isWhole(c *historytest.Cluster, after time.Duration) bool {
	whole := false
	c.EditMap(func(m *cluster.Map) {
		f, asOf := m.Features.Feature("card_auths_1m"), time.Now().Add(after).UnixMilli()
		whole = f.Whole(asOf) && m.Coverage.HasUntil(f.WindowStart(asOf)) == region.Whole
	})
	return whole
}

func TestEachCommandCopiesOnlyWhatIsNew(t *testing.T) {
	s, c := newSite(t), historytest.Start(t, "secret")
	c.Fault = func(cluster.NodeID) error {
		if isWhole(c, day) {
			t.Error("events came before every feature was flagged")
		}
		return nil
	}
	for _, events := range []int{0, 300_000, 5, 0} { // several parts
		s.record(events, 0)
		began := time.Now().Add(-time.Second)
		added, loaded := s.backUp(), must.Get(s.restore(c))
		if added != loaded || added.Events != int64(events) || added.AsOf.Before(began) || isWhole(c, 0) || !isWhole(c, 3*time.Minute) {
			t.Errorf("of %d events, %+v were added and %+v loaded", events, added, loaded)
		}
	}
	if !reflect.DeepEqual(eventsOf(c), eventsOf(s.Cluster)) || len(c.Log()) != len(s.Log()) {
		t.Errorf("%d events were restored, which are not the source's %d", len(c.Log()), len(s.Log()))
	}
}

func TestALogThatIsReadInStretchesLosesNothing(t *testing.T) {
	s := newSite(t)
	for _, stretch := range []int{100, 777, 5000} {
		s.record(1000, time.Hour)
		w := s.writer()
		w.roundBytes, w.stretchBytes = 20*stretch, stretch
		if report := must.Get(w.CatchUp(t.Context())); report.Events != 1000 {
			t.Errorf("in stretches of %d bytes, it copied %d events", stretch, report.Events)
		}
		s.expectRestores()
	}
}

func TestPartsGoWhenTheLogsWould(t *testing.T) {
	s := newSite(t)
	w := s.writer()
	for round := range 3*listSize + 5 {
		s.record(1, time.Duration(200-round)*6*time.Hour)
		must.Get(w.CatchUp(t.Context()))
	}
	s.expectRestores()
	s.Ahead = 37*day + 4*time.Hour // so those of over 25 days ago have expired
	must.Get(w.CatchUp(t.Context()))
	s.expectNoStrays()
	if report := must.Get(s.restore(historytest.Start(t, "secret"))); report.Events != 96 {
		t.Errorf("%d events are left", report.Events)
	}
}

// A flakyStore fails some writes, before or after they have taken effect.
type flakyStore struct{ objects.Store }

func sometimes(write func() error) error {
	if rand.IntN(8) == 0 {
		return historytest.ErrFault
	} else if err := write(); err != nil || rand.IntN(8) != 0 {
		return err
	}
	return historytest.ErrFault
}

func (f flakyStore) Put(ctx context.Context, name string, data []byte) error {
	return sometimes(func() error { return f.Store.Put(ctx, name, data) })
}

func (f flakyStore) Swap(ctx context.Context, name, tag string, data []byte) (_ string, err error) {
	err = sometimes(func() error {
		tag, err = f.Store.Swap(ctx, name, tag, data)
		return err
	})
	return tag, err
}

func TestABackupGoesOnAfterAnyFailedWrite(t *testing.T) {
	s := newSite(t)
	sound := s.store
	s.store = flakyStore{sound}
	for range 20 {
		w := s.writer()
		w.roundBytes = 200
		for range 3 {
			s.record(10, 0)
			if _, err := w.CatchUp(t.Context()); err != nil && !errors.Is(err, historytest.ErrFault) {
				t.Fatal(err)
			}
		}
	}
	s.store = sound
	s.backUp()
	s.expectRestores()
	s.expectNoStrays()
}

func TestABackupVouchesOnlyForRoundsThatReachedTheEnd(t *testing.T) {
	s := newSite(t)
	w := s.writer()
	w.roundBytes = 200
	s.record(50, 0)
	must.Get(w.step(t.Context()))
	if _, err := s.restore(historytest.Start(t, "secret")); !strings.Contains(fmt.Sprint(err), "hasn't ended") {
		t.Errorf("half a first backup gave %v", err)
	}
	whole := must.Get(w.CatchUp(t.Context()))
	s.record(50, 0)
	s.Ahead = time.Minute
	must.Get(w.step(t.Context()))
	if report := must.Get(s.restore(historytest.Start(t, "secret"))); report.AsOf != whole.AsOf {
		t.Errorf("half a later one moved the time from %v to %v", whole.AsOf, report.AsOf)
	}
}

func TestAReplicaThatFailsHalfwayLosesNothing(t *testing.T) {
	s := newSite(t)
	s.record(20_000, 0)
	var rows atomic.Int64
	s.Fault = func(node cluster.NodeID) error {
		if node == 1 && rows.Add(1) > 15_000 {
			return historytest.ErrFault
		}
		return nil
	}
	s.backUp()
	s.expectRestores()
}

func TestTheLogsAreReadAgainAfterAnAcceptedRisk(t *testing.T) {
	s := newSite(t)
	s.record(7, 0)
	s.backUp()
	s.EditMap(func(m *cluster.Map) { m.Features = m.Features.Renewed(0, nil) })
	for _, name := range s.files() { // so that it lacks what it reads
		must.Succeed(t, os.Remove(name))
	}
	if again, next := s.backUp(), s.backUp(); again.Events != 7 || next.Events != 0 {
		t.Errorf("got %+v, and then %+v", again, next)
	}
}

func TestDamageIsRefusedAndLeavesNoValueOK(t *testing.T) {
	s := newSite(t)
	for range 2 {
		s.record(5, 0)
		s.backUp()
	}
	for _, path := range append(s.files(), filepath.Join(s.dir, manifestName)) {
		sound := must.Get(os.ReadFile(path))
		altered := bytes.Clone(sound)
		altered[len(altered)/2] ^= 1
		for phrase, damaged := range map[string][]byte{"lacks": nil, "cut short": sound[:len(sound)/2], "altered": altered} {
			must.Succeed(t, os.Remove(path))
			if damaged != nil {
				must.Succeed(t, os.WriteFile(path, damaged, 0o600))
			}
			c := historytest.Start(t, "secret")
			if _, err := s.restore(c); !strings.Contains(fmt.Sprint(err), phrase) || filepath.Base(path) != manifestName && isWhole(c, day) {
				t.Errorf("%s gave %v", path, err)
			}
			must.Succeed(t, os.WriteFile(path, sound, 0o600))
			must.Get(s.restore(c))
			if len(eventsOf(c)) != 10 || !isWhole(c, day) {
				t.Errorf("once %s was back, %d events were restored", path, len(eventsOf(c)))
			}
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	s := newSite(t)
	first := s.writer()
	must.Get(first.CatchUp(t.Context()))
	s.record(5, 0)
	s.backUp()
	_, overtaken := first.CatchUp(t.Context())
	_, otherCluster := must.Get(Open(t.Context(), s.options(historytest.Start(t, "secret")))).CatchUp(t.Context())
	_, otherSecret := s.restore(historytest.Start(t, "other"))
	for phrase, err := range map[string]error{"another velocity backup": overtaken, "another cluster": otherCluster, "another secret": otherSecret} {
		if !strings.Contains(fmt.Sprint(err), phrase) {
			t.Errorf("want %q, got %v", phrase, err)
		}
	}
	s.expectRestores()
	s.expectNoStrays()
}

func TestAClusterWithOtherFieldsTakesThoseItKnows(t *testing.T) {
	s, c := newSite(t), historytest.Start(t, "secret")
	s.record(1, 0)
	s.backUp()
	if copied := must.Get(featurefile.Parse("", must.Get(os.ReadFile(filepath.Join(s.dir, FeaturesName))))); !reflect.DeepEqual(copied.Fields, s.Map.Features.Fields) || !copied.Matches(s.Map.Features) {
		t.Error("the backup's feature file is not the source's")
	}
	c.Map.Features = must.Get(featurefile.Parse("", []byte(`
fields: {amount: integer, card: label}
features: [{name: spend, events: [refund, auth], by: card, window: 1h, sum: amount}]`)))
	must.Get(s.restore(c))
	var e event.Event
	must.Succeed(t, e.Decode(c.Log()[0]))
	if gaps := c.Map.Features.Gaps(time.Now().UnixMilli(), false); e.Type != 1 || e.Present() != 1 || e.Integer(0) != 1 || gaps.Fields["card"] == 0 || gaps.Fields["amount"] != 0 {
		t.Errorf("got %+v, with the gaps %+v", e, gaps)
	}
}
