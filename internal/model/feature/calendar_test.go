package feature_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/zones"
	"example.com/velocity/internal/testing/must"
)

// Havana and Santiago change their clocks at midnight, and Lord Howe by half an hour.
func TestACalendarsWindowStartsWhenTheLocalPeriodDoes(t *testing.T) {
	for _, name := range []string{"UTC", "Europe/London", "America/Havana", "America/Santiago", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Kiritimati", "Africa/Casablanca"} {
		zone := must.Get(zones.Load(name))
		for period, numberOf := range map[string]func(time.Time) int{
			"day": time.Time.Day, "week": func(t time.Time) int { _, week := t.ISOWeek(); return week }, "month": func(t time.Time) int { return int(t.Month()) },
			"year": time.Time.Year,
		} {
			written := file(t, fields, fmt.Sprintf("name: f, events: auth, by: card, window: %s, timezone: %s", period, name))
			f := evolve(t, file(t, fields, count), written).Feature("f") // so it has been through JSON
			if !written.Matches(file(t, fields, "name: f, "+f.Rule())) || f.IDMemory != f.Window+feature.Day {
				t.Errorf("got %s, with an id memory of %d", f.Rule(), f.IDMemory)
			}
			start := int64(0)
			for at := time.Date(2039, 12, 1, 0, 0, 0, 0, zone); at.Year() < 2042; at = at.Add(15 * time.Minute) {
				if numberOf(at) != numberOf(at.Add(-time.Second)) {
					start = at.UnixMilli()
				}
				last := at.Add(15*time.Minute).UnixMilli() - 1
				if start != 0 && (f.WindowStart(at.UnixMilli()) != start || f.WindowStart(last) != start || start%f.Bucket != 0 || last-start >= f.Window) {
					t.Fatalf("the %s of %v starts at %v, in buckets of %d", period, at, time.UnixMilli(f.WindowStart(last)).In(zone), f.Bucket)
				}
			}
		}
	}
}

func TestACalendarsWindowWaitsForAWholePeriod(t *testing.T) {
	for logFrom, want := range map[int64]int64{now + 1: now + feature.Day, now + feature.Day: now + feature.Day} {
		old := file(t, fields, "name: other, events: auth, by: ip, window: day")
		defs := evolve(t, old, file(t, fields, "name: f, events: auth, by: card, window: day")).Backfilled(logFrom, now)
		if f := defs.Feature("f"); f.WholeAt() != want || f.Whole(want-1) || !f.Whole(want) || defs.Percent(f, want-1) > 99 {
			t.Errorf("with a log from %d, it is whole at %d", logFrom-now, f.WholeAt()-now)
		}
	}
}

// St John's changed its clocks at 00:01, Apia skipped a day, and Singapore and Moscow changed their standard times.
func TestACalendarCanReachBackBeforeItsStoredYears(t *testing.T) {
	for name, year := range map[string]int{"America/St_Johns": 1988, "Pacific/Apia": 2011, "Asia/Singapore": 1981, "Europe/Moscow": 2014, "America/Sao_Paulo": 2017} {
		zone := must.Get(zones.Load(name))
		from := time.Date(year, 1, 1, 0, 0, 0, 0, zone)
		defs := file(t, fields, "name: f, events: auth, by: card, window: day, timezone: "+name)
		f, start := must.Get(defs.WithCalendarsFrom(from.UnixMilli())).Feature("f"), from
		for at := from; at.Year() < year+2; at = at.Add(15 * time.Minute) {
			date, current := at.Format(time.DateOnly), start.Format(time.DateOnly)
			if date > current {
				start = at
			}
			if got := f.WindowStart(at.UnixMilli()); date >= current && (got != start.UnixMilli() || got%f.Bucket != 0) {
				t.Fatalf("the day of %v starts at %v, in buckets of %d", at, time.UnixMilli(got).In(zone), f.Bucket)
			}
		}
	}
}

func TestAChangeOfAZonesRulesChangesItsFeatures(t *testing.T) {
	const today = "name: today, events: auth, by: card, window: day, timezone: America/"
	stored, wanted := file(t, fields, count, today+"Los_Angeles"), file(t, fields, count, today+"Vancouver")
	stored.Feature("today").Calendar.Zone = "America/Vancouver" // as its rules were
	diff := feature.Compare(stored, wanted).Diff()
	if len(diff) != 1 || !strings.HasSuffix(diff[0].Before, "UTC-08:00 on 2026-11-01)") || !strings.HasSuffix(diff[0].After, "UTC-07:00 on 2026-11-01)") {
		t.Errorf("the differences are %v", diff)
	}
	if next := evolve(t, stored, wanted); !next.Feature("today").AwaitsBackfill() || next.Feature("count").AwaitsBackfill() {
		t.Error("just that feature must be counted afresh")
	}
}
