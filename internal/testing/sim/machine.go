package sim

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

const (
	dataDir      = "/data"
	replaceAfter = control.LeastReplaceAfter
)

// A machine has a disk and a witness, and runs one node process at a time.
type machine struct {
	w           *world
	id          cluster.NodeID
	disk        *simfs.FS
	witness     *witness.Witness
	clockOffset time.Duration
	backups     []*simfs.FS
	// spoiled says that the disk has lost acknowledged data, and that the node hasn't caught up since.
	spoiled bool
	// flipped says that the disk may have damage that nobody has read yet, so it stays spoiled.
	flipped bool
	// foundDamage says that the node has logged some, since the last fault of a gentle run ended.
	foundDamage bool
	debts       debts
	// checkedMap is the last of its maps that watchNumbers has seen.
	checkedMap *cluster.Map
	// lastMap is the last that checkLineage has seen of the present process.
	lastMap *cluster.Map
	// lastNode is the latest process's, whose frames may outlive it.
	lastNode *node.Node
	// wrapDisk, if set, comes between the next process and the disk.
	wrapDisk func(*simfs.FS) vfs.FS

	host    *simhost.Host // nil while no process runs
	view    *simfs.FS
	node    *node.Node
	front   *front
	config  node.Config
	imports int // under way

	received int // frames from peers
}

func newMachine(w *world, id cluster.NodeID) *machine {
	return &machine{w: w, id: id, disk: simfs.New(w.rng.Uint64()), witness: witness.InMemory()}
}

func (m *machine) up() bool { return m.host != nil }

func (m *machine) start() {
	if m.up() {
		return
	}
	w := m.w
	w.note("n%d starts", m.id)
	h := w.NewHost()
	m.host, m.view = h, m.disk.NewView()
	h.SetClockOffset(w.leapt + m.clockOffset)
	h.SetBusy((w.Seed+uint64(m.id))%3 != 0 && w.Seed%2 == 0)
	h.SetWorkers(pick(w, 1, 2, 3))
	if len(m.disk.Files(dataDir)) == 0 {
		m.incurDebts()
	}
	m.watchDebts()
	m.disk.SetCacheMisses(pick(w, 0, 0.3))
	config := node.Config{
		ID: m.id, Host: h, FS: m.view, Dir: dataDir, Witness: m.witness, Map: w.layout, Log: m.logger(),
		Send:       func(to cluster.NodeID, parcel node.Parcel) { w.network.sendToPeer(m, h, to, parcel) },
		SendPrompt: func(to cluster.NodeID, frame []byte) { w.network.sendPrompt(m, h, to, frame) },
		LongJob:    new(files.Lease), Memory: cmp.Or(w.Memory, pick[int64](w, 16<<20, 1<<20)), RecomputeEvery: pick(w, 300*time.Millisecond, 3*time.Second, time.Minute), WALFile: 16 << 10,
		ReplaceAfter: replaceAfter, FoldersNeverCopied: w.NeverCopied, LeavesKeys: !w.KeepsAllKeys, Halt: m.halt, Hasher: w.hasher,
		Sizes: w.someSizes(), StaysRetired: true,
	}
	config.Doors, config.DoorGap = w.someDoors()
	if m.wrapDisk != nil {
		config.FS = m.wrapDisk(m.view)
	}
	if w.Risks {
		config.ReplaceAfter = time.Hour // the ledger couldn't tell what a lost move loses
	}
	if w.Cramped {
		config.Memory, config.Sizes.Unlogged = pick[int64](w, 32<<10, 128<<10, config.Memory), pick(w, 600, 3000, 0)
	}
	if w.HoldsRuns {
		config.Sizes.LeastHeld = 1
	}
	config.Sizes.StartsCold = w.Seed%2 == 1 // as the scenarios' is
	config.Sizes.Unlogged = cmp.Or(w.Unlogged, config.Sizes.Unlogged)
	config.Sizes.LogFile = cmp.Or(w.LogFile, config.Sizes.LogFile)
	config.Sizes.Segment = cmp.Or(w.Segment, config.Sizes.Segment)
	config.Sizes.LogTail = cmp.Or(w.LogTail, config.Sizes.LogTail)
	config.RecomputeEvery = cmp.Or(w.RecomputeEvery, config.RecomputeEvery)
	opened, err := node.Open(config)
	m.node, m.lastNode, m.lastMap, m.config = opened, cmp.Or(opened, m.lastNode), nil, config
	if err != nil {
		w.note("n%d can't start: %v", m.id, err)
		m.kill()
	}
}

func (m *machine) halt(err error) {
	m.w.note("n%d exits: %v", m.id, err)
	m.host.After(0, m.kill)
}

// logger writes to the story, and watches for word of damage.
func (m *machine) logger() *slog.Logger {
	story, level := m.w.Story, slog.LevelDebug
	if story == nil {
		story, level = io.Discard, slog.LevelError
	}
	watch := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(m.w.Now())
		} else if err, isError := a.Value.Any().(error); isError && errors.Is(err, vfs.ErrDamaged) {
			m.foundDamage = true
		}
		return a
	}
	return slog.New(slog.NewTextHandler(story, &slog.HandlerOptions{Level: level, ReplaceAttr: watch})).With("node", m.id)
}

// segments counts those on all disks.
func (w *world) segments() (count int) {
	for _, m := range w.machines {
		count += len(slices.DeleteFunc(m.disk.Files(dataDir), func(path string) bool { return !isSegment(path) }))
	}
	return count
}

func isSegment(path string) bool {
	return filepath.Ext(path) == ".segment" || filepath.Ext(path) == ".joined"
}

// someSizes are often tiny, so that a short run takes the paths that only a large one would.
func (w *world) someSizes() replica.Sizes {
	return replica.Sizes{
		PassRows: pick(w, 100, 0), LogFile: pick[int64](w, 16<<10, 1<<20), Segment: 18 << 10, LogTail: pick(w, 1, 1<<20), MarkedFor: markedFor,
		KeepsWaste: w.Seed%3 == 2 || w.Joins,
	}
}

// kill ends the process. What it wrote stays in the page cache, and its connections close.
func (m *machine) kill() {
	if m.up() {
		m.w.note("n%d is killed", m.id)
		m.countDoors()
		m.host.Kill()
		m.view.Revoke()
		m.disk.Restart()
		m.host, m.node, m.imports = nil, nil, 0
	}
}

// cutPower also loses or tears unsynced writes, and the witness.
func (m *machine) cutPower() {
	m.kill()
	m.w.note("n%d loses power", m.id)
	m.disk.Crash()
	m.witness = witness.InMemory()
	m.incurDebts()
}

// whole reports that the node serves, and that each of its shards has all its seats filled by voters.
func (m *machine) whole() bool {
	if !m.up() || !m.node.Ready() || !m.inPlace() {
		return false
	}
	for _, s := range m.node.Status().Shards {
		if !s.Settled || s.LiveSeats < m.w.Seats || s.Leader == 0 {
			return false
		}
	}
	return true
}

// markedFor is just over the longest timeout of a simulated call.
const markedFor = 7 * time.Second
