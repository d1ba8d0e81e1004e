package backup

import (
	"errors"
	"testing"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/objects"
)

func TestAnActiveRegionMayNotFinishItsUpgradeIfThatWouldStopItsStandby(t *testing.T) {
	for name, test := range map[string]struct {
		feature string
		then    func(*lasting)
		open    func(string) (objects.Store, error)
		refused bool
	}{
		"with a lifetime": {feature: onCard, refused: true},
		"without one":     {feature: ofADay},
		"once the standby has": {feature: onCard, then: func(l *lasting) {
			l.finishUpgradeOf(l.standby())
			l.backUpStandby()
		}},
		"if its backup is out of reach": {feature: onCard, open: func(string) (objects.Store, error) { return nil, errors.New("no keys") }},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLasting(t, dayOfIDs, test.feature)
			l.active.Map.Active, l.standby().Map.Active = version.Third, version.Third
			l.exchange()
			if l.exchange(); test.then != nil {
				test.then(l)
			}
			if test.open == nil {
				test.open = objects.Open
			}
			if err := CheckStandbysFinished(t.Context(), l.active.Map, test.open, 0); (err != nil) != test.refused {
				t.Errorf("the active region got %v", err)
			}
			if err := CheckStandbysFinished(t.Context(), l.standby().Map, test.open, 0); err != nil {
				t.Errorf("the standby got %v", err)
			}
		})
	}
}
