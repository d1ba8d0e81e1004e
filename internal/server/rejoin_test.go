package server

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// rejoinThroughACutOffMember asks that one first. Its map still has the node, as number 4.
func rejoinThroughACutOffMember(t *testing.T, others ...string) error {
	t.Helper()
	cutOff := memberWith(t, mapWithNew(4), func() *cluster.Map { return nil })
	if id := must.Get(enrollNew(t.Context(), append([]string{cutOff}, others...)...)).NodeNamed("new").ID; id != 5 {
		return fmt.Errorf("the node took the id %d", id)
	}
	return nil
}

func TestARemovedNodeRejoinsThoughItsFirstMemberIsCutOff(t *testing.T) {
	t.Parallel()
	later := mapWithNew(5).Next()
	must.Succeed(t, rejoinThroughACutOffMember(t, memberWith(t, later, func() *cluster.Map { return later })))
}

// joinOne adds a node to a running cluster.
func joinOne(t *testing.T, c *devcluster.Cluster) *devcluster.Node {
	t.Helper()
	n := must.Get(c.AddNode(""))
	must.Succeed(t, n.Start())
	must.Succeed(t, n.WaitReady(devtest.Context(t)))
	return n
}

// remove waits until the first node has saved a map without another, and then kills that.
func remove(t *testing.T, c *devcluster.Cluster, n *devcluster.Node) {
	t.Helper()
	must.Get(c.Admin.ChangeNode(devtest.Context(t), admin.NodeChange{Action: admin.Remove, Name: n.Name}))
	devtest.Eventually(t, func() error {
		if m, err := node.StoredMap(vfs.OS, c.Nodes[0].DataDir); err != nil || m.NodeNamed(n.Name) != nil {
			return errors.Join(errors.New("the node is still a member"), err)
		}
		return nil
	})
	n.Kill()
}

// restartEmptied starts a stopped node on an empty folder, with one --join address in place of all.
func restartEmptied(t *testing.T, n *devcluster.Node, through string) {
	t.Helper()
	for i, arg := range n.Argv {
		if arg == "--join" {
			n.Argv[i+1] = through
		}
	}
	must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), n.ForgetWitness(), n.Start()))
}

func TestAnEmptiedNodeFindsItsClusterThoughNoJoinAddressAnswers(t *testing.T) {
	t.Parallel()
	for _, secured := range []bool{false, true} {
		c := devtest.Start(t, devcluster.Options{TLS: secured})
		n := joinOne(t, c)
		n.Kill()
		restartEmptied(t, n, hangUp(t, make(chan string, 1000)))
		must.Succeed(t, n.WaitReady(devtest.Context(t)))
		adminOf(c, 3).expect(t, eventsPath, anEvent, http.StatusOK)
		c.Stop()
	}
}

func TestARemovedNodeThatReachesOnlyCutOffMembersJoinsAnew(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	n := joinOne(t, c)
	former := must.Get(node.StoredMap(vfs.OS, n.DataDir))
	remove(t, c, n)
	restartEmptied(t, n, memberWith(t, former, func() *cluster.Map { return nil }))
	devtest.Eventually(t, func() error {
		m, err := node.StoredMap(vfs.OS, n.DataDir)
		if err != nil || m == nil || m.NodeNamed(n.Name) == nil || m.NodeNamed(n.Name).ID == former.NodeNamed(n.Name).ID {
			return errors.Join(errors.New("the node has no new id"), err)
		}
		return nil
	})
	must.Succeed(t, n.WaitReady(devtest.Context(t)))
	adminOf(c, 3).expect(t, eventsPath, anEvent, http.StatusOK)
}
