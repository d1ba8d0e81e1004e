package traffic

// Tallowmere's traffic.
const (
	cards     = 300e6
	accounts  = 200e6
	devices   = 60e6
	addresses = 50e6
	merchants = 100e3

	averageRate   = 55e3 // events a second
	monthlyEvents = averageRate * 30 * 24 * 3600
)

// A Population is a share of Tallowmere's keys of each kind. They are numbered from after Offset, the most frequent first.
type Population struct {
	Share  float64
	Offset uint64
}

// Aged is the population of an aged cluster, whose keys are as busy as Tallowmere's at 20 million events a month.
// Their numbers are past those of any preload that fits beside them.
var Aged = Population{Share: 20e6 / monthlyEvents, Offset: 1 << 27}

// WithCards returns the population that has so many cards.
func WithCards(count uint64) Population { return Population{Share: float64(count) / cards} }

// keyDraws draw the keys of one population.
type keyDraws struct{ card, account, device, address, merchant zipf }

func (p Population) draws() keyDraws {
	of := func(keys float64) zipf { return newZipf(max(keys*p.Share, 1), p.Offset) }
	return keyDraws{of(cards), of(accounts), of(devices), of(addresses), of(merchants)}
}
