package sim

import (
	"encoding/json"
	"slices"
	"time"

	"example.com/velocity/internal/model/feature"
)

// A run with Regroups has keys of two fields, which are the same field twice, so that the ledger can check them like any other.
// Placed by that field, such a key is on another shard than it is when placed by both.

// burdened returns features that are grouped as by release 0.5: a key's short windows take logins, and share a group with its long ones.
func burdened() *feature.Set {
	usual := features(4*feature.Hour, feature.DefaultIDMemory)
	usual.Types = append(usual.Types, "login")
	for _, f := range usual.Features {
		if f.By = slices.Repeat(f.By, 2); f.Short() {
			f.Events = []string{"auth", "login"}
		}
	}
	encoded, _ := json.Marshal(usual) // definitions always encode
	linked := new(feature.Set)
	if err := json.Unmarshal(encoded, linked); err != nil {
		panic(err)
	}
	return linked
}

// changePlacements keeps giving some features another place_by until a time, sometimes before they have moved.
func (op *operator) changePlacements(until time.Duration) {
	op.After(op.upTo(2*changeFeaturesWithin), func() {
		if op.Now() >= until {
			return
		}
		share := pick(op, 0, 0.5, 1, 1)
		op.applyFeatures(op.edited(func(f *feature.Feature) {
			if f.PlaceBy = ""; op.chance(share) {
				f.PlaceBy = f.By[0]
			}
		}))
		op.changePlacements(until)
	})
}

// eraseLater ends the events on the present keys, and erases their cards once no request for them is left.
func (op *operator) eraseLater() {
	g := op.ledger.someGroup()
	g.closed = true
	op.After(longestRequest, func() { op.eraseCards(g) })
}
