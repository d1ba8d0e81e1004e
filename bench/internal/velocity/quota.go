package velocity

import (
	"context"
	"syscall"

	"example.com/velocity/bench/internal/machine"
)

// LimitCPU restarts each node under a quota of its own, of so many cores' worth.
func (c *Cluster) LimitCPU(ctx context.Context, cores int) error {
	for _, n := range c.Nodes {
		quota, err := machine.NewQuota(cores)
		if err != nil {
			return err
		}
		c.quotas, n.Argv = append(c.quotas, quota), quota.Wrap(n.Argv)
		if err := n.Stop(ctx, syscall.SIGTERM); err != nil {
			return err
		}
		if err := c.Revive(ctx, n); err != nil {
			return err
		}
	}
	return nil
}

// throttled returns the periods in which a node has been stopped by its quota, for all nodes together.
func (c *Cluster) throttled() (total int64, _ error) {
	for _, quota := range c.quotas {
		periods, err := quota.Throttled()
		if err != nil {
			return 0, err
		}
		total += periods
	}
	return total, nil
}
