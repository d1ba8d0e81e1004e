package admin

import (
	"context"
	"net/http"
	"time"

	"example.com/velocity/internal/ops/current"
)

// DefaultPatience outlasts an election, and a node's catching up after a pause.
const DefaultPatience = 10 * time.Second

// A destination is a node, and unless it is empty the id of the only cluster that may answer there.
type destination struct{ addr, clusterID string }

// Addr returns the address of the node that answers the client: the one that it was given, unless that has declined.
func (c *Client) Addr() string { return c.own.Load().addr }

// callOwn sends a request to the client's own node. If that declines, it asks those that the node names, in rounds until its
// patience ends, and keeps to the one that answers. A node that declines has done nothing, so any request can be repeated.
func (c *Client) callOwn(request *http.Request) (*http.Response, error) {
	for deadline := time.Now().Add(c.Patience); ; time.Sleep(askAgainAfter) {
		response, err := c.send(request, *c.own.Load())
		if err != nil {
			return nil, err
		}
		clusterID, others, declined := current.AskInstead(response)
		if !declined || request.Body != nil && request.GetBody == nil {
			return response, nil
		}
		for _, addr := range others {
			if answer := c.tryInstead(request, destination{addr, clusterID}); answer != nil {
				_ = response.Body.Close() // it was only read
				return answer, nil
			}
		}
		if time.Now().After(deadline) {
			return response, nil
		}
		_ = response.Body.Close() // likewise
	}
}

// tryInstead returns nil unless the node answers. It first asks whether the node is alive, since a request may take any time.
func (c *Client) tryInstead(request *http.Request, other destination) *http.Response {
	probe, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	alive, err := c.Call(probe, other.addr, http.MethodGet, "/healthz", nil)
	if err != nil {
		return nil
	}
	_ = alive.Body.Close() // any answer will do
	response, err := c.send(request, other)
	if err != nil {
		return nil
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		_ = response.Body.Close() // it was only read
		return nil
	}
	c.own.Store(&other)
	return response
}
