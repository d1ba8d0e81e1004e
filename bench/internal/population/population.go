// Package population draws the keys and amounts of the everyday mix, for events that `velocity load` doesn't make.
// The benchmark imports nothing of the product, so these figures follow docs/load.md by hand.
package population

import (
	"math"
	"math/rand/v2"
)

const (
	authShare = 0.27
	maxAmount = 50_000
)

// A Population is the keys of one field.
type Population struct{ span float64 }

// The populations.
var (
	Cards     = of(300e6)
	Accounts  = of(200e6)
	Devices   = of(60e6)
	Addresses = of(50e6)
	Merchants = of(100e3)
)

func of(size float64) Population { return Population{math.Pow(size+1, 0.2) - 1} }

// Draw returns a key's rank, from 1, by Zipf's law with the exponent 0.8.
func (p Population) Draw() uint64 {
	root := 1 + rand.Float64()*p.span
	return uint64(root * root * root * root * root)
}

// DrawAuth reports whether an event is an auth, and not a login.
func DrawAuth() bool { return rand.Float64() < authShare }

// DrawAmount returns the amount of an auth.
func DrawAmount() uint32 { return 1 + rand.Uint32N(maxAmount) }
