package traffic

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/velocity/internal/model/feature"
)

const authShare = 0.27

// MaxAmount is the greatest amount of an auth.
const MaxAmount = 50_000

const (
	// NamespaceBits is the size of a run's namespace.
	NamespaceBits = 48
	// HottestKeys is how many of each population's most frequent keys are always tracked.
	HottestKeys = 8

	laneShift = 44 // an event id is its lane and then a serial number
)

// A Mix is everything that decides what a run sends.
type Mix struct {
	Schema    *Schema
	Plan      *Plan
	Seed      uint64
	Namespace uint64 // new for each run, so that no two runs share an id or a tracked key
	Lanes     int    // generators that share the rate

	PreloadedCards uint64
	Populations    []Population // each has an equal share of the events; none means all of Tallowmere's keys

	HotField  Field
	Outcomes  OutcomeForm
	Tracked   float64 // the share of keys that are tracked, besides the hottest and the attackers'
	Reads     float64 // the share of the everyday mix that only reads
	Backdated float64 // the share of events with a time in the past
}

// A Generator makes one lane's share of a mix.
type Generator struct {
	mix    *Mix
	state  rand.PCG // held here, since lanes' states that were allocated alone would share a cache line
	random *rand.Rand
	rate   float64
	lastID uint64

	populations []keyDraws
}

// NewGenerator returns the generator of one of the mix's lanes.
func NewGenerator(mix *Mix, lane int) *Generator {
	g := &Generator{
		mix:    mix,
		state:  *rand.NewPCG(mix.Seed, Scramble(uint64(lane))),
		rate:   mix.Plan.Rate(),
		lastID: uint64(lane+1) << laneShift,
	}
	for _, p := range mix.Populations {
		g.populations = append(g.populations, p.draws())
	}
	if len(g.populations) == 0 {
		g.populations = []keyDraws{Population{Share: 1}.draws()}
	}
	g.random = rand.New(&g.state)
	return g
}

// Random returns the lane's random numbers, for its other choices.
func (g *Generator) Random() *rand.Rand { return g.random }

// Gap draws the time to the lane's next arrival.
func (g *Generator) Gap() time.Duration {
	return time.Duration(g.random.ExpFloat64() / g.rate * float64(g.mix.Lanes) * float64(time.Second))
}

// Next fills r with a new event or read, made at now in Unix milliseconds.
func (g *Generator) Next(r *Request, now int64) {
	g.lastID++
	*r = Request{Namespace: g.mix.Namespace, ID: g.lastID, Time: now}
	g.source().fill(g, r)
	r.deriveEmail()
	if form := g.mix.Outcomes; !form.Follows() || form == Revised {
		r.setOutcome()
	}
	r.Present &= g.mix.Schema.Fields
	r.extras = &g.mix.Schema.extras[r.Type]
	if g.random.Float64() < g.mix.Backdated {
		r.Time -= g.age(now)
	}
}

func (g *Generator) source() *source {
	sources, draw := g.mix.Plan.sources, g.random.Float64()*g.rate
	for len(sources) > 1 && draw >= sources[0].rate {
		sources, draw = sources[1:], draw-sources[0].rate
	}
	return &sources[0]
}

// age picks a feature, and an age that lands in one of its past buckets. Uniform ages would starve short windows.
func (g *Generator) age(now int64) int64 {
	features := g.mix.Schema.Definitions.Features
	f := features[g.random.IntN(len(features))]
	oldest := min(f.Window, g.mix.Schema.oldest())
	newest := min(now%f.Bucket+1, oldest)
	return newest + int64(g.random.Float64()*float64(oldest-newest))
}

func (g *Generator) everyday(r *Request) {
	g.customer(r, g.eventType())
	if g.random.Float64() < g.mix.Reads {
		r.Class = Read
	}
}

func (g *Generator) eventType() Type {
	if g.random.Float64() < authShare {
		return Auth
	}
	return Login
}

// customer fills r with an honest event. Its keys are drawn independently.
func (g *Generator) customer(r *Request, t Type) {
	keys := &g.populations[0]
	if len(g.populations) > 1 {
		keys = &g.populations[g.random.IntN(len(g.populations))]
	}
	r.Type = t
	if t == Auth {
		g.setKey(r, Card, keys.card.draw(g.random))
		r.set(Amount, 1+g.random.Uint64N(MaxAmount))
	} else {
		g.setKey(r, Account, keys.account.draw(g.random))
	}
	g.setKey(r, Device, keys.device.draw(g.random))
	g.setKey(r, IP, keys.address.draw(g.random))
	g.setKey(r, Merchant, keys.merchant.draw(g.random))
	r.set(Country, r.Values[IP]%uint64(len(Countries)))
}

func (g *Generator) setKey(r *Request, f Field, number uint64) {
	r.set(f, number)
	r.Tracked &^= 1 << f
	if g.tracks(f, number) {
		r.Tracked |= 1 << f
	}
}

func (g *Generator) setUniqueKey(r *Request, f Field) {
	g.setKey(r, f, r.ID)
	r.Unique |= 1 << f
}

func (g *Generator) tracks(f Field, number uint64) bool {
	switch {
	case f == Merchant: // a tracked merchant would bring in a pair with every device
		return g.mix.Tracked >= 1
	case number <= HottestKeys, number >= hotKey && number < 1<<laneShift:
		return true
	}
	return float64(Scramble(g.mix.Seed+number*uint64(FieldCount)+uint64(f))>>11) < g.mix.Tracked*(1<<53)
}

func (r *Request) set(f Field, number uint64) {
	r.Values[f] = number
	r.Present |= 1 << f
}

// deriveEmail gives each card and each account an email address of its own.
func (r *Request) deriveEmail() {
	owner := [...]Field{Auth: Card, Login: Account}[r.Type]
	r.set(Email, r.Values[owner]*uint64(firstTypes)+uint64(r.Type))
	r.Tracked |= r.Tracked >> owner & 1 << Email
	r.Unique |= r.Unique >> owner & 1 << Email
}

// Preload fills r with the i-th event of a preload, from 0: an auth some hours before now on card i+1 and one of the
// first deviceCount devices.
func (s *Schema) Preload(r *Request, i, deviceCount uint64, now int64) {
	oldest := min(12*feature.Hour, s.oldest())
	*r = Request{ID: i, Type: Auth, Time: now - oldest + int64(Scramble(i)%uint64(oldest*5/6+1))}
	r.set(Card, 1+i)
	r.set(Device, 1+i%deviceCount)
	r.set(Amount, 1+i%MaxAmount)
	r.Present &= s.Fields
}

// zipf draws ranks from 1 with the exponent 0.8, by inverting the continuous distribution, and adds an offset.
type zipf struct {
	span   float64
	offset uint64
}

func newZipf(population float64, offset uint64) zipf {
	return zipf{math.Pow(population+1, 0.2) - 1, offset}
}

func (z zipf) draw(random *rand.Rand) uint64 {
	root := 1 + random.Float64()*z.span
	return z.offset + uint64(root*root*root*root*root)
}

// density returns the share of the draws that a rank gets.
func (z zipf) density(rank float64) float64 { return 0.2 * math.Pow(rank, -0.8) / z.span }

// Scramble is a bijection on 64 bits that makes consecutive numbers look random.
func Scramble(x uint64) uint64 {
	const odd = 0xd6e8feb86659fd93
	x = (x ^ x>>32) * odd
	x = (x ^ x>>32) * odd
	return x ^ x>>32
}
