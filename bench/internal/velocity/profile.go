package velocity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// ProfileTime is the length of a CPU profile.
const ProfileTime = 8 * time.Second

// Profile saves a CPU profile of the first node.
func (c *Cluster) Profile(ctx context.Context, path string) error {
	response, err := c.get(ctx, c.Nodes[0], fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", ProfileTime.Seconds()))
	if err != nil {
		return err
	}
	profile, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o644)
}
