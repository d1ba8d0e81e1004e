package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The keys of attackers are numbered past every population.
const (
	hotKey = 1<<32 + iota
	botDevice
	wideIP
	firstStuffingKey

	stuffingIPs     = 100
	stuffingDevices = 20
)

// A source is one stream of Poisson arrivals.
type source struct {
	rate float64
	fill func(*Generator, *Request)
}

// scenarios are the streams that can be added to the everyday mix, with their default rates a second.
var scenarios = map[string]source{
	"stuffing":      {1000, (*Generator).stuffing},
	"bot":           {2000.0 / 60, (*Generator).bot},
	"fresh-devices": {10e6 / 3600, (*Generator).freshDevice},
	"hot-key":       {50_000, (*Generator).hotKey},
	"cold-reads":    {10_000, (*Generator).coldRead},
	"wide-ip":       {2000, (*Generator).wideIP},
}

// A Plan is the streams of a run.
type Plan struct {
	sources []source // the everyday mix comes first
}

// NewPlan adds scenarios, each NAME or NAME=RATE, to the everyday mix at the given rate.
func NewPlan(rate float64, specs []string) (*Plan, error) {
	p := &Plan{sources: []source{{rate, (*Generator).everyday}}}
	for _, spec := range specs {
		if err := p.add(spec); err != nil {
			return nil, err
		}
	}
	if !(rate >= 0 && p.Rate() > 0 && p.Rate() <= maxRate) {
		return nil, fmt.Errorf("the rate, scenarios included, must be above 0 and at most %d a second", maxRate)
	}
	return p, nil
}

const maxRate = 20_000_000

func (p *Plan) add(spec string) error {
	switch spec {
	case "triple":
		p.sources[0].rate *= 3
		return nil
	case "attacks":
		p.sources = append(p.sources, scenarios["stuffing"], scenarios["bot"], scenarios["fresh-devices"])
		return nil
	}
	name, rate, hasRate := strings.Cut(spec, "=")
	scenario, known := scenarios[name]
	if !known {
		return fmt.Errorf("unknown scenario %q: use attacks, triple, or one of %s with an optional =RATE",
			spec, strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
	}
	if hasRate {
		var err error
		if scenario.rate, err = strconv.ParseFloat(rate, 64); err != nil || scenario.rate <= 0 || math.IsNaN(scenario.rate) {
			return fmt.Errorf("scenario %q: the rate must be a positive number of events a second", spec)
		}
	}
	p.sources = append(p.sources, scenario)
	return nil
}

// Rate returns the requests a second of all streams together.
func (p *Plan) Rate() (total float64) {
	for _, s := range p.sources {
		total += s.rate
	}
	return total
}

// stuffing tries a stolen list of accounts on one merchant, from a few addresses and devices.
func (g *Generator) stuffing(r *Request) {
	g.customer(r, Login)
	g.setKey(r, Account, 1+g.random.Uint64N(accounts))
	g.setKey(r, IP, firstStuffingKey+g.random.Uint64N(stuffingIPs))
	g.setKey(r, Device, firstStuffingKey+g.random.Uint64N(stuffingDevices))
	g.setKey(r, Merchant, 1)
}

// bot tries stolen cards from one device.
func (g *Generator) bot(r *Request) {
	g.customer(r, Auth)
	g.setKey(r, Card, 1+g.random.Uint64N(cards))
	g.setKey(r, Device, botDevice)
}

// freshDevice is an everyday event from a device that is never seen again.
func (g *Generator) freshDevice(r *Request) {
	g.customer(r, g.eventType())
	g.setUniqueKey(r, Device)
}

// hotKey is an everyday event, but always with the same value in one field.
func (g *Generator) hotKey(r *Request) {
	switch g.mix.HotField {
	case Card:
		g.customer(r, Auth)
	case Account:
		g.customer(r, Login)
	default:
		g.customer(r, g.eventType())
	}
	g.setKey(r, g.mix.HotField, hotKey)
	r.Class = HotWrite
}

// wideIP logs in to a new account every time, from one address.
func (g *Generator) wideIP(r *Request) {
	g.customer(r, Login)
	g.setUniqueKey(r, Account)
	g.setKey(r, IP, wideIP)
}

// coldRead reads one card, drawn evenly from the preloaded ones. Few of them have had an event since.
func (g *Generator) coldRead(r *Request) {
	r.Type, r.Class = Auth, Read
	g.setKey(r, Card, 1+g.random.Uint64N(cmp.Or(g.mix.PreloadedCards, cards)))
}
