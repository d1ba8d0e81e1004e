package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
)

const (
	// topWithin is how long one node may take, which includes its wait for any other that is silent.
	topWithin = 10 * time.Second
	// greetNextAfter is how long a node gets to show that it is ready, before the next is tried beside it.
	greetNextAfter = 100 * time.Millisecond
	// settleAfter is how long the last ones get, before a node that isn't ready will do.
	settleAfter = 2 * time.Second
)

// Top is the cluster's busiest keys.
type Top struct {
	OverMS        int64     `json:"over_ms"`        // the time that the rates are of
	Keys          []BusyKey `json:"keys"`           // busiest first
	MissingShards []int     `json:"missing_shards"` // for which no replica answered
}

// A BusyKey is a key that has had many events lately.
type BusyKey struct {
	By        []string `json:"by"`  // its fields
	Key       []string `json:"key"` // for each of those, a label or an identifier's hash, as exports have it
	PerSecond float64  `json:"per_second"`
	IDs       []string `json:"ids"` // of a few of its events
}

// Top returns so many of the busiest keys of each kind, or five if limit is zero. With a field, it is only for the kinds that have it.
// It samples the log, so it is for people, not for scoring.
func (c *Client) Top(ctx context.Context, field string, limit int) (top Top, err error) {
	if c.closed.Load() {
		return top, ErrClosed
	}
	query := url.Values{"field": {field}, "limit": {strconv.Itoa(limit)}}.Encode()
	for nodes := slices.Clone(c.connections().Map().Nodes); len(nodes) > 0; {
		i, failure := c.chooseNode(ctx, nodes)
		if failure != nil {
			return top, cmp.Or(err, failure)
		}
		top, err = c.askForTop(ctx, nodes[i].Addr, query)
		if err == nil || ctx.Err() != nil || errors.As(err, new(*Error)) {
			break
		}
		nodes = slices.Delete(nodes, i, i+1)
	}
	return top, err
}

// chooseNode returns the index of a node that is ready, or else of one that answers.
// Asking several for the keys themselves would have each sample every shard.
func (c *Client) chooseNode(ctx context.Context, nodes []cluster.Node) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, topWithin)
	defer cancel()
	greetings, best := make(chan greeting, len(nodes)), greeting{err: context.DeadlineExceeded}
	for started, ended := 0, 0; ended < len(nodes); started++ {
		patience := settleAfter
		if started < len(nodes) {
			patience = greetNextAfter
			go func() { greetings <- c.greet(ctx, nodes, started) }()
		}
		select {
		case g := <-greetings:
			if g.ready {
				return g.index, nil
			}
			if ended++; best.err != nil {
				best = g
			}
		case <-time.After(patience):
			if patience == settleAfter && best.err == nil {
				return best.index, nil
			}
		}
	}
	return best.index, best.err
}

type greeting struct {
	index int
	ready bool
	err   error
}

func (c *Client) greet(ctx context.Context, nodes []cluster.Node, index int) greeting {
	response, err := c.get(ctx, nodes[index].Addr, "/readyz")
	if err != nil {
		return greeting{err: err}
	}
	defer response.Body.Close()
	return greeting{index: index, ready: response.StatusCode == http.StatusOK}
}

func (c *Client) get(ctx context.Context, addr, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil)
	if err != nil {
		return nil, err
	}
	if c.dialed.TLS != nil {
		request.URL.Scheme = "https"
		request.Header.Set("Authorization", "Bearer "+c.dialed.Token)
	}
	config := pool.Options{TLS: c.dialed.TLS, CurrentTLS: c.dialed.CurrentTLS}.TLSNow()
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("velocity: %w", err)
	}
	return response, nil
}

func (c *Client) askForTop(ctx context.Context, addr, query string) (Top, error) {
	ctx, cancel := context.WithTimeout(ctx, topWithin)
	defer cancel()
	response, err := c.get(ctx, addr, "/v1/top?"+query)
	if err != nil {
		return Top{}, err
	}
	defer response.Body.Close()
	var reply struct {
		Top
		Error *Error `json:"error"`
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	switch {
	case response.StatusCode == http.StatusBadRequest && reply.Error != nil:
		return Top{}, reply.Error
	case response.StatusCode != http.StatusOK:
		return Top{}, fmt.Errorf("velocity: %s answered %s", addr, response.Status)
	}
	return reply.Top, err
}
