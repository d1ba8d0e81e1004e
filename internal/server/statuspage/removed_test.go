package statuspage

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/velocity/internal/node"
)

type removedNode struct{ Node }

func (n removedNode) Status() node.Status {
	status := n.Node.Status()
	status.Removed = true
	return status
}

func TestARemovedNodeDoesNotDescribeTheClusterByItsLastMap(t *testing.T) {
	c := newFakeCluster(t, 3)
	toldByPeers, notInItsMap := c.pages[0].config, c.pages[0].config
	toldByPeers.Node, notInItsMap.Self = removedNode{toldByPeers.Node}, 4
	for _, config := range []Config{toldByPeers, notInItsMap} {
		reply := httptest.NewRecorder()
		New(config).ServeOverview(reply, httptest.NewRequest(http.MethodGet, OverviewPath, nil))
		if reply.Code != http.StatusGone || !strings.Contains(reply.Body.String(), "removed from the cluster") {
			t.Errorf("node %d gave %d: %.100s", config.Self, reply.Code, reply.Body)
		}
	}
}
