//go:build helm

package deploy

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

// Kubernetes gives a machine all of each Secret that a volume of its pod names.
func TestLimitAPodsMachineIsGivenEveryNodesKey(t *testing.T) {
	t.Parallel()
	set := mustRender(t, nil)
	var broken error
	if at(set, "spec", "replicas") != 1 && strings.Contains(fmt.Sprint(at(set, "spec", "template", "spec", "volumes")), "secret") {
		broken = errors.New("all pods take their keys from the same Secret")
	}
	knownbug.Limit(t, "root on one pod's machine can read every node's key", broken, "the same Secret")
}
