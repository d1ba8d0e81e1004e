package pool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
)

// How often a pool that has lost most of its nodes asks at one of the addresses that it was given.
const (
	searchEvery = time.Second
	// searchAnswered follows a search that has cost a node a handshake.
	searchAnswered = 5 * time.Second
)

// TLSNow returns the settings for a new connection.
func (o Options) TLSNow() *tls.Config {
	if o.TLS != nil && o.CurrentTLS != nil {
		if current := o.CurrentTLS(); current != nil { // nil would send the token in the clear
			return current
		}
	}
	return o.TLS
}

// dial connects to a node. A client takes any newer map that it offers.
func (p *Pool) dial(ctx context.Context, id cluster.NodeID, relay bool) (*link.Conn, *link.Welcome, error) {
	m := p.Map()
	hello := link.NewHello(m, p.options.From, id)
	hello.Token, hello.Relay = p.options.Token, relay
	answer, err := p.greet(ctx, hello)
	if err != nil {
		return nil, nil, err
	}
	conn, welcome := answer.Conn, answer.Welcome
	if welcome.Other != nil && p.options.From == 0 {
		if err := p.checkEdition(m, welcome.Other); err != nil {
			conn.Close()
			return nil, nil, err
		}
	}
	if m.Large() || relay {
		conn.ExpectGaps()
	}
	if welcome.Map != nil {
		if p.options.Heard == nil { // or else the first request has the map sent again
			p.Adopt(welcome.Map)
		}
		if !p.Map().MayBe(welcome.Map.ID) { // the pool has just learned its cluster from another node
			conn.Close()
			return nil, nil, cluster.ErrAnother
		} else if p.Map().Forks(welcome.Map) { // or its side of a fork
			conn.Close()
			return nil, nil, cluster.ErrForked
		}
	}
	return conn, welcome, nil
}

func (p *Pool) greet(ctx context.Context, hello link.Hello) (link.Answer, error) {
	if p.options.DialOwn != nil {
		return p.options.DialOwn(ctx, hello)
	}
	addrs := p.routes.of(hello.To)
	if addrs == nil {
		return link.Answer{}, fmt.Errorf("node %d is not in the cluster", hello.To)
	}
	return link.DialAny(ctx, addrs, p.options.TLSNow(), hello)
}

// watchLinks goes back to the addresses that the pool was given while those in its map mostly fail, as when all nodes have moved.
// It also follows up any doubt about the pool's map.
func (l *lane) watchLinks() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		<-l.stop
		cancel()
	}()
	addrs := l.pool.options.Addrs
	for turn, searchAt := 0, time.Now(); len(addrs) > 0; {
		select {
		case <-time.After(searchEvery):
		case <-ctx.Done():
			return
		}
		if l.pool.doubted.Swap(false) && l.pool.checkAbandoned(ctx) {
			return
		}
		if time.Now().Before(searchAt) || !l.mostlyDown() {
			continue
		}
		if err := l.pool.search(ctx, addrs[turn%len(addrs)]); err == nil || errors.Is(err, link.ErrRefused) {
			searchAt = time.Now().Add(searchAnswered - searchEvery)
		}
		turn++
	}
}

// search takes the map of the node at an address, if that is one of the pool's cluster.
func (p *Pool) search(ctx context.Context, addr string) error {
	known := p.Map()
	welcome, err := p.introduce(ctx, addr)
	switch {
	case welcome == nil:
	case welcome.Map.DescendsFrom(known.Edition()):
		p.Adopt(welcome.Map)
		p.reroute(welcome.Addrs)
	default:
		p.doubted.Store(true)
	}
	return err
}

// introduce returns the welcome of the node at an address, or nil unless that has a map of the pool's cluster.
func (p *Pool) introduce(ctx context.Context, addr string) (*link.Welcome, error) {
	welcome, err := link.Introduce(ctx, []string{addr}, p.options.TLSNow(), link.Hello{Token: p.options.Token})
	if err != nil {
		return nil, err
	}
	if m, known := welcome.Map, p.Map(); m == nil || m.Provisional() || m.ID != known.ID || m.Fingerprint != known.Fingerprint {
		return nil, cluster.ErrAnother
	}
	return welcome, nil
}
