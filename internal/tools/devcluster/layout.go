package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/ports"
)

const (
	layoutFile    = "layout.json"
	layoutVersion = 1
	defaultNodes  = 3
)

// A layout is what a folder remembers of its cluster.
type layout struct {
	Version int   `json:"version"`
	Ports   []int `json:"ports"`
	Seats   int   `json:"seats,omitempty"`
	Shards  int   `json:"shards,omitempty"`

	reserved ports.Reservation
}

// loadLayout returns the remembered layout, or a new one whose ports are zero.
func loadLayout(path string, o Options) (l layout, isNew bool, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if o.Nodes < 0 || o.Nodes > MaxNodes {
			return l, false, fmt.Errorf("a cluster on one machine has 1 to %d nodes", MaxNodes)
		}
		return layout{Version: layoutVersion, Ports: make([]int, cmp.Or(o.Nodes, defaultNodes)), Seats: o.Seats, Shards: o.Shards}, true, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &l)
	}
	switch seats := cmp.Or(l.Seats, cluster.DefaultSeats); {
	case err != nil:
		err = fmt.Errorf("reading %s: %w", path, err)
	case l.Version != layoutVersion || len(l.Ports) == 0:
		err = fmt.Errorf("%s isn't a layout of version %d", path, layoutVersion)
	case o.Nodes != 0 && o.Nodes != len(l.Ports):
		err = fmt.Errorf("this folder holds a cluster of %d nodes; for %d, use another folder", len(l.Ports), o.Nodes)
	case o.Seats != 0 && o.Seats != seats, o.Shards != 0 && o.Shards != cmp.Or(l.Shards, cluster.ShardsFor(len(l.Ports), seats)):
		err = errors.New("this folder's cluster was made with other seats or shards; leave them out, or use another folder")
	}
	return l, false, err
}

// checkFounding returns what the nodes would refuse, so that a folder doesn't remember it.
func (l *layout) checkFounding(defs *feature.Set) error {
	nodes := make([]cluster.Node, len(l.Ports))
	for i := range nodes {
		nodes[i].ID = cluster.NodeID(i + 1)
	}
	m, err := cluster.NewMap("", "", nodes, l.Seats, l.Shards, defs)
	if err != nil {
		return err
	}
	return control.CheckFounding(m, 0)
}

// choosePorts gives the first node the port asked for. The others keep theirs if they can, or take the next free ones.
func (l *layout) choosePorts(first int) (err error) {
	if first != 0 && first != l.Ports[0] {
		clear(l.Ports)
		l.Ports[0] = first
	}
	if first != 0 {
		if err := ports.Probe(first); err != nil {
			return fmt.Errorf("port %d can't be used, so choose another with --port: %w", first, err)
		}
	}
	next := l.Ports[0]
	for i, port := range l.Ports {
		if port != 0 && ports.Probe(port) == nil {
			continue
		}
		if next, err = l.reserved.Take(next, l.Ports...); err != nil {
			return err
		}
		l.Ports[i] = next
	}
	return nil
}
