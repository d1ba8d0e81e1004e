package velocity

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/velocity/bench/internal/results"
)

func (c *Cluster) secured() bool { return slices.Contains(c.options.DevArgs, "--tls") }

func (c *Cluster) credentials() (authority, token string) {
	return filepath.Join(c.dir, "credentials", "ca.pem"), filepath.Join(c.dir, "credentials", "admin.token")
}

// get asks a node for a page, and fails unless it comes with status 200.
func (c *Cluster) get(ctx context.Context, n *Node, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+path, http.NoBody)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{DisableKeepAlives: true}
	if c.secured() {
		authorityFile, tokenFile := c.credentials()
		authority, authorityErr := os.ReadFile(authorityFile)
		token, tokenErr := os.ReadFile(tokenFile)
		if err := errors.Join(authorityErr, tokenErr); err != nil {
			return nil, err
		}
		request.URL.Scheme, transport.TLSClientConfig = "https", &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	}
	response, err := (&http.Client{Transport: transport, Timeout: ProfileTime + 10*time.Second}).Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s of %s: %s", path, n.Name, response.Status), response.Body.Close())
	}
	return response, err
}

// metrics has, for each name, the value on every node that reports it.
type metrics map[string][]float64

func (m metrics) sum(name string) (total float64) {
	for _, value := range m[name] {
		total += value
	}
	return total
}

func (m metrics) most(name string) float64 { return slices.Max(append(m[name], 0)) }

func (c *Cluster) metrics(ctx context.Context) (metrics, error) {
	all := metrics{}
	for _, n := range c.Nodes {
		response, err := c.get(ctx, n, "/metrics")
		if err != nil {
			return nil, err
		}
		lines := bufio.NewScanner(response.Body)
		for lines.Scan() {
			var name string
			var value float64
			if _, err := fmt.Sscan(lines.Text(), &name, &value); err == nil {
				all[name] = append(all[name], value)
			}
		}
		if err := errors.Join(lines.Err(), response.Body.Close()); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// sampleLags notes the worst lags of any node, once a second until ctx ends. Their times count from began.
func (c *Cluster) sampleLags(ctx context.Context, began time.Time) (lags []results.Lag, err error) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return lags, nil
		case <-ticks:
		}
		second := time.Since(began).Seconds()
		m, err := c.metrics(ctx)
		if err != nil && ctx.Err() == nil {
			return nil, err
		}
		lags = append(lags, results.Lag{
			Second: second, Stream: m.most("velocity_stream_lag_seconds"), Recompute: m.most("velocity_recompute_lag_seconds"),
		})
	}
}

// AllEvict reports whether every node has evicted a record.
func (c *Cluster) AllEvict(ctx context.Context) (bool, error) {
	m, err := c.metrics(ctx)
	evictions := m["velocity_cache_evictions_total"]
	return len(evictions) == len(c.Nodes) && slices.Min(evictions) > 0, err
}

// LiveKeys returns the most keys that any node has in RAM.
func (c *Cluster) LiveKeys(ctx context.Context) (float64, error) {
	m, err := c.metrics(ctx)
	return m.most("velocity_live_keys"), err
}

// work returns the seconds of CPU that the nodes have used, less what they report as spent on polling.
func (m metrics) work() float64 {
	return m.sum("process_cpu_seconds_total") - m.sum("velocity_polling_seconds_total")
}

// Work returns the CPU that the nodes have used, but for polling.
func (c *Cluster) Work(ctx context.Context) (time.Duration, error) {
	m, err := c.metrics(ctx)
	return time.Duration(m.work() * float64(time.Second)), err
}

// Settle has the cluster recompute, and waits for its merges and any other background work to end.
func (c *Cluster) Settle(ctx context.Context) error {
	const step, patience, idleCores = 500 * time.Millisecond, 5 * time.Minute, 0.3
	if _, err := c.Report(ctx, "recompute"); err != nil {
		return err
	}
	for range patience / step {
		before, beforeErr := c.Usage()
		time.Sleep(step)
		after, afterErr := c.Usage()
		err := errors.Join(beforeErr, afterErr, context.Cause(ctx))
		if err != nil || (after.CPU-before.CPU).Seconds() < idleCores*step.Seconds() {
			return err
		}
	}
	return fmt.Errorf("the nodes were still busy %v after the load had ended", patience)
}
