package velocity

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/velocity/bench/internal/results"
)

// sampleLags notes the worst lags of any node, once a second until ctx ends. Their times count from began.
func (c *Cluster) sampleLags(ctx context.Context, began time.Time) (lags []results.Lag, err error) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return lags, nil
		case <-ticks:
		}
		lag := results.Lag{Second: time.Since(began).Seconds()}
		for _, n := range c.Nodes {
			if err := n.raiseToOwnLag(ctx, &lag); err != nil && ctx.Err() == nil {
				return nil, fmt.Errorf("reading the metrics of %s: %w", n.HTTP, err)
			}
		}
		lags = append(lags, lag)
	}
}

func (n *Node) raiseToOwnLag(ctx context.Context, lag *results.Lag) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+"/metrics", http.NoBody)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	wanted := map[string]*float64{"velocity_stream_lag_seconds": &lag.Stream, "velocity_recompute_lag_seconds": &lag.Recompute}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		var name string
		var seconds float64
		if _, err := fmt.Sscan(lines.Text(), &name, &seconds); err == nil && wanted[name] != nil {
			*wanted[name] = max(*wanted[name], seconds)
		}
	}
	return lines.Err()
}
