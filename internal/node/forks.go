package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// Nodes whose maps are forked exchange no frames, and each side may lack events that the other has. So a node that meets a fork
//
//  1. answers nothing, and has the other nodes of its side do the same;
//  2. asks its control shard for a gap on all keys, and answers again once its map has that;
//  3. has the gap extended for as long as the other side calls.
//
// Neither side wins. An operator stops one, and salvages its folders.

// forkFile exists between the first two steps, so that a restart doesn't end the silence.
const forkFile = "fork"

// forkMetWithin is how long after its last call a node of the other side counts as running.
const forkMetWithin = 5 * time.Second

// forkAdvice ends every message about a fork.
const forkAdvice = "Disks have gone back to older copies, or a copy of the cluster is running. " +
	"Stop the nodes of one side, run `velocity salvage` on each of their folders, and start them again"

// ErrForkUnrecorded is the refusal of a node that has met a fork, until its map flags every value.
var ErrForkUnrecorded = errors.New("it has met another history of its cluster, and answers nothing until its control shard has recorded that")

type forks struct {
	node *Node
	// unrecorded says that the node has heard of a fork, and has yet to save a map with its gap.
	unrecorded bool
	file       smallfile.Value[bool]
	others     []forkedNode // those that it has met lately, by name
	meetings   atomic.Uint64
}

type forkedNode struct {
	name  string
	metAt time.Duration
}

// open takes a file that can't be read for one that exists.
func (f *forks) open(n *Node) {
	c, path := &n.config, filepath.Join(n.config.Dir, forkFile)
	_, err := vfs.ReadChecked(c.FS, path)
	f.node, f.unrecorded = n, !errors.Is(err, fs.ErrNotExist)
	f.file = smallfile.Value[bool]{Host: c.Host, Logger: c.Log, What: "the note of a fork", Stored: f.unrecorded, Write: func(exists bool) error {
		if exists {
			return vfs.WriteAtomic(c.FS, path, nil)
		}
		return errors.Join(c.FS.RemoveAll(path), c.FS.SyncDir(c.Dir))
	}}
}

// NoteFork says that a link was refused, at either end, because the named node's map is forked from this one's.
func (n *Node) NoteFork(name string) { n.config.Host.After(0, func() { n.forks.meet(name) }) }

// ForksMet counts the times that the node has begun to meet a fork. A link that is older than the last may lead to the other side.
func (n *Node) ForksMet() uint64 { return n.forks.meetings.Load() }

func (f *forks) meet(name string) {
	n, now := f.node, f.node.config.Host.Now()
	if i := slices.IndexFunc(f.others, func(o forkedNode) bool { return o.name == name }); i >= 0 {
		f.others[i].metAt = now
	} else {
		f.others = append(f.others, forkedNode{name, now})
		f.meetings.Add(1)
		n.config.Log.Error("a node has another history of this cluster, so no value is ok. "+forkAdvice, "its_name", name)
	}
	if f.hear() {
		for _, member := range n.Map().Nodes {
			f.tell(member.ID)
		}
	}
}

// hear takes word of a fork, and reports whether that has silenced the node.
func (f *forks) hear() (silenced bool) {
	n := f.node
	if f.unrecorded || n.Map().Provisional() || n.Map().FlagsFork(n.config.Host.Wall()) {
		return false
	}
	f.unrecorded = true
	f.file.Set(true)
	f.meetings.Add(1)
	return true
}

// tell passes the word on, since this side may have no control majority to record it.
func (f *forks) tell(to cluster.NodeID) {
	if n := f.node; f.silences() && n.Map().Active >= version.Third {
		n.outbox.send(to, func(dst []byte) []byte { return append(dst, forkItem) })
	}
}

// silences reports that the node must answer nothing.
func (f *forks) silences() bool {
	return f.unrecorded && !f.node.Map().FlagsFork(f.node.config.Host.Wall())
}

func (f *forks) tick() {
	n, h := f.node, f.node.config.Host
	f.others = slices.DeleteFunc(f.others, func(o forkedNode) bool { return h.Now()-o.metAt > forkMetWithin })
	if f.unrecorded && n.maps.file.Stored.FlagsFork(h.Wall()) {
		f.unrecorded = false
		f.file.Set(false)
	}
	if m := n.Map(); f.silences() || len(f.others) > 0 && m.ForkLastMet() != 0 && m.ForkIsDue(h.Wall()) {
		defs := m.LatestFeatures().Version
		shardHost{n}.RequestChange(cluster.ChangeRequest{
			Fork: true, Version: defs, ID: cluster.RequestID(cluster.Control, uint64(defs), uint64(n.config.ID)<<48),
			Account: &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}, // for a leader of release 0.5
		})
	}
}

// problem says what an operator must do about a fork, or returns "".
func (f *forks) problem() string {
	var names []string
	for _, o := range f.others {
		names = append(names, o.name)
	}
	slices.Sort(names)
	var said []string
	if f.silences() {
		said = append(said, ErrForkUnrecorded.Error())
	}
	if names != nil {
		said = append(said, fmt.Sprintf("its history of the cluster is not that of %s, so no value is ok", strings.Join(names, ", ")))
	}
	if said == nil {
		return ""
	}
	return strings.Join(said, "; ") + ". " + forkAdvice
}
