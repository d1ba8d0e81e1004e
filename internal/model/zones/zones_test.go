package zones_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/zones"
	"example.com/velocity/internal/testing/must"
)

// British Columbia and Alberta gave up winter time in 2026.
func TestTheRulesAreNewerThanGos(t *testing.T) {
	t.Setenv("ZONEINFO", "")
	for name, want := range map[string]string{
		"America/Vancouver": "-07", "America/Edmonton": "-06", "US/Pacific": "-08", "UTC": "+00",
		"posix/America/Vancouver": "-07",
	} {
		if got := time.Date(2027, 1, 5, 12, 0, 0, 0, must.Get(zones.Load(name))).Format("-07"); got != want {
			t.Errorf("%s is at %s in January 2027", name, got)
		}
	}
}

func TestOnlyAZonesNameLoads(t *testing.T) {
	t.Setenv("ZONEINFO", "")
	for _, name := range []string{"", "Europe", "Europe/Nowhere", "../UTC", "/UTC"} {
		if zone, err := zones.Load(name); err == nil {
			t.Errorf("%q gave %v", name, zone)
		}
	}
}
