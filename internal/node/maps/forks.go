package maps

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
	"example.com/velocity/internal/node/peer"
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

// Forks takes a node through those steps.
type Forks struct {
	config *Config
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
func (f *Forks) open(c *Config) {
	c.Mail.HandleBare(peer.ForkItem, func(peer.Sender) { f.hear() })
	path := filepath.Join(c.Dir, forkFile)
	_, err := vfs.ReadChecked(c.FS, path)
	f.config, f.unrecorded = c, !errors.Is(err, fs.ErrNotExist)
	f.file = smallfile.Value[bool]{Host: c.Host, Logger: c.Log, What: "the note of a fork", Stored: f.unrecorded, Write: func(exists bool) error {
		if exists {
			return vfs.WriteAtomic(c.FS, path, nil)
		}
		return errors.Join(c.FS.RemoveAll(path), c.FS.SyncDir(c.Dir))
	}}
}

// Meetings counts the times that the node has begun to meet a fork. Any thread may call it.
func (f *Forks) Meetings() uint64 { return f.meetings.Load() }

// Meet says that the named node's map is forked from this one's.
func (f *Forks) Meet(name string) {
	now := f.config.Host.Now()
	if i := slices.IndexFunc(f.others, func(o forkedNode) bool { return o.name == name }); i >= 0 {
		f.others[i].metAt = now
	} else {
		f.others = append(f.others, forkedNode{name, now})
		f.meetings.Add(1)
		f.config.Log.Error("a node has another history of this cluster, so no value is ok. "+forkAdvice, "its_name", name)
	}
	if f.hear() {
		for _, member := range f.config.Node.Map().Nodes {
			f.tell(member.ID)
		}
	}
}

// hear takes word of a fork, and reports whether that has silenced the node.
func (f *Forks) hear() (silenced bool) {
	if m := f.config.Node.Map(); f.unrecorded || m.Provisional() || m.FlagsFork(f.config.Host.Wall()) {
		return false
	}
	f.unrecorded = true
	f.file.Set(true)
	f.meetings.Add(1)
	return true
}

// TellOfFork passes on word of a fork that the map has yet to flag, if there is one.
func (k *Keeper) TellOfFork(to cluster.NodeID) { k.Forks.tell(to) }

// tell passes the word on, since this side may have no control majority to record it.
func (f *Forks) tell(to cluster.NodeID) {
	if f.Silences() {
		f.config.Mail.Send(to, peer.Bare(peer.ForkItem))
	}
}

// Silences reports that the node must answer nothing.
func (f *Forks) Silences() bool {
	return f.unrecorded && !f.config.Node.Map().FlagsFork(f.config.Host.Wall())
}

func (f *Forks) review(saved *cluster.Map) {
	h := f.config.Host
	f.others = slices.DeleteFunc(f.others, func(o forkedNode) bool { return h.Now()-o.metAt > forkMetWithin })
	if f.unrecorded && saved.FlagsFork(h.Wall()) {
		f.unrecorded = false
		f.file.Set(false)
	}
	if m := f.config.Node.Map(); f.Silences() || len(f.others) > 0 && m.ForkLastMet() != 0 && m.ForkIsDue(h.Wall()) {
		defs := m.LatestFeatures().Version
		f.config.Node.RequestChange(cluster.ChangeRequest{
			Fork: true, Version: defs, ID: cluster.RequestID(cluster.Control, uint64(defs), uint64(f.config.Self)<<48),
			Account: &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}, // for a leader of release 0.5
		})
	}
}

// Problem says what an operator must do about a fork, or returns "".
func (f *Forks) Problem() string {
	var names []string
	for _, o := range f.others {
		names = append(names, o.name)
	}
	slices.Sort(names)
	var said []string
	if f.Silences() {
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
