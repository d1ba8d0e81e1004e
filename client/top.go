package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/velocity/internal/coordinator/pool"
)

// topWithin is how long one node may take, which includes its wait for any other that is silent.
const topWithin = 10 * time.Second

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
	for _, node := range c.connections().Map().Nodes {
		top, err = c.askForTop(ctx, "http://"+node.Addr+"/v1/top?"+query)
		if err == nil || ctx.Err() != nil || errors.As(err, new(*Error)) {
			break
		}
	}
	return top, err
}

func (c *Client) askForTop(ctx context.Context, address string) (Top, error) {
	ctx, cancel := context.WithTimeout(ctx, topWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return Top{}, err
	}
	if c.dialed.TLS != nil {
		request.URL.Scheme = "https"
		request.Header.Set("Authorization", "Bearer "+c.dialed.Token)
	}
	config := pool.Options{TLS: c.dialed.TLS, CurrentTLS: c.dialed.CurrentTLS}.TLSNow()
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return Top{}, fmt.Errorf("velocity: %w", err)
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
		return Top{}, fmt.Errorf("velocity: %s answered %s", request.Host, response.Status)
	}
	return reply.Top, err
}
