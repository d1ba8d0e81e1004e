package cluster

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
)

const someTime = 1000 * feature.Day

func founded(active version.Cluster) *Map {
	return (&Map{ID: "1", Version: 5, Active: active, Features: &feature.Set{Version: 1}, FirstShards: 1}).Stamped()
}

// changed returns the map after some changes, which differ by their mark.
func changed(m *Map, changes, mark int) *Map {
	for range changes {
		m = m.Next()
		m.FixedShards = mark
		m = m.Stamped()
	}
	return m
}

func resumed(m *Map, names ...uint64) *Map {
	for _, name := range names {
		next := m.Next()
		next.Epochs = m.Epochs.With(Epoch{Name: name, At: someTime, From: m.Version})
		m = next.Stamped()
	}
	return m
}

func risked(m *Map, name uint64, now int64) *Map {
	next := m.Resume(now)
	if m.Active >= version.Third {
		next.Epochs = m.Epochs.With(Epoch{Name: name, At: now, From: m.Version, Accepted: true})
	}
	return next.Stamped()
}

func resumedOften(m *Map, times int) *Map {
	for i := range times {
		m = resumed(m, uint64(100+i))
	}
	return m
}

type meeting struct {
	a, b   *Map
	forked bool
}

func checkMeetings(t *testing.T, meetings map[string]meeting) {
	t.Helper()
	for name, c := range meetings {
		if c.a.Forks(c.b) != c.forked || c.b.Forks(c.a) != c.forked {
			t.Errorf("%s: forked should be %t, either way", name, c.forked)
		}
		if replaces := c.a.Follows(c.b) || c.b.Follows(c.a); c.a.Version != c.b.Version && replaces == c.forked {
			t.Errorf("%s: one replaces the other: %t", name, replaces)
		}
	}
}

func TestMapsAreForkedUnlessOneDescendsFromTheOtherOrAbandonedIt(t *testing.T) {
	first := founded(version.Third)
	shared := resumed(first, 1)
	lost, long := changed(shared, 3, 1), 2*mostStamps // after which only the epochs can tell
	meetings := map[string]meeting{
		"one map":                                   {shared, shared, false},
		"a later change":                            {shared, lost, false},
		"resumes since":                             {lost, changed(resumed(lost, 2, 3), long, 2), false},
		"from before any resume":                    {first, changed(resumed(shared, 2), long, 2), false},
		"a resume that lost maps":                   {lost, resumed(shared, 2), true},
		"which has passed them":                     {lost, changed(resumed(shared, 2), long, 2), true},
		"which they have passed":                    {changed(lost, long, 1), resumed(shared, 2), true},
		"which lost the first epoch":                {changed(first, 1, 1), changed(shared, long, 2), true},
		"which lost a resume":                       {resumed(shared, 2), changed(resumed(shared, 3), long, 2), true},
		"one resume that went on from two maps":     {resumed(lost, 2), changed(resumed(shared, 2), long, 2), true},
		"an accepted risk":                          {lost, changed(risked(shared, 2, someTime), long, 2), false},
		"an accepted risk, and resumes":             {lost, resumed(risked(shared, 2, someTime), 3), false},
		"an accepted risk after an unaccepted loss": {lost, risked(resumed(shared, 2), 3, someTime), true},
		"an accepted risk that lost a resume":       {resumed(lost, 2), risked(shared, 3, someTime), true},
		"two accepted risks from one map":           {risked(shared, 2, someTime), risked(shared, 3, someTime+1), true},
		"an abandoned side that has gone past it":   {lost.WithFork(someTime + 1).Stamped(), risked(shared, 2, someTime), true},
		"both sides have recorded it":               {lost.WithFork(someTime).Stamped(), resumed(shared, 2).WithFork(someTime + 1).Stamped(), true},
		"as many resumes as are listed":             {shared, resumedOften(shared, mostEpochs-1), false},
		"more resumes than are listed":              {shared, resumedOften(shared, mostEpochs), true},
		"all of them since the first map":           {first, resumedOften(first, mostEpochs+1), true},
	}
	checkMeetings(t, meetings)
	for name, c := range meetings {
		if c.a.ForksFrom(c.b.History()) != c.forked || c.b.ForksFrom(c.a.History()) != c.forked {
			t.Errorf("%s: a handshake's two ends would disagree", name)
		}
	}
}

func TestStampsShowTheForksFromBeforeThereWereEpochs(t *testing.T) {
	shared := founded(version.Second)
	lost, later := changed(shared, 3, 1), changed(shared, 5, 2)
	upgraded := later.Next()
	upgraded.Active = version.Third
	checkMeetings(t, map[string]meeting{
		"a later change":                {shared, lost, false},
		"a node that was away for long": {shared, changed(shared, 2*mostStamps, 2), false},
		"other changes":                 {lost, later, true},
		"as many other changes":         {lost, changed(shared, 3, 2), true},
		"found after the upgrade":       {lost, resumed(upgraded.Stamped(), 1), true},
		"an accepted risk":              {lost, risked(shared, 1, someTime), false},
		"the record of the fork":        {lost, later.WithFork(someTime).Stamped(), true},
	})
}

func TestMapsOfOtherClustersAreNoFork(t *testing.T) {
	a, b := resumed(founded(version.Third), 1), resumed(founded(version.Third), 2)
	for _, b.ID = range []string{"", "2"} {
		if a.Forks(b) || b.Forks(a) {
			t.Errorf("the id %q makes a fork", b.ID)
		}
	}
}

func TestAForksGapIsExtendedUntilAnOperatorClosesIt(t *testing.T) {
	m := founded(version.Third)
	if m.FlagsFork(someTime) || m.ResumeWithGap(someTime).FlagsFork(someTime) {
		t.Fatal("a map that has met no fork flags one")
	}
	m = m.WithFork(someTime)
	later := someTime + feature.Hour
	if !m.FlagsFork(someTime) || m.ForkIsDue(someTime) || m.FlagsFork(later) || !m.ForkIsDue(later) {
		t.Fatalf("the gaps are %+v", m.Coverage.Gaps)
	}
	extended := m.WithFork(later)
	if !extended.FlagsFork(later) || extended.Version != m.Version+1 || len(extended.Losses) != 1 || m.FlagsFork(later) {
		t.Fatalf("the gaps were %+v, and are %+v", m.Coverage.Gaps, extended.Coverage.Gaps)
	}
	if extended.Coverage.CloseGaps(later); extended.FlagsFork(later) {
		t.Fatal("a closed gap flags a fork")
	}
	if again := extended.WithFork(later); !again.FlagsFork(later) || !again.Losses.After(extended.Version, 0) {
		t.Errorf("a caller wouldn't hear of the next meeting: %+v", again.Losses)
	}
}
