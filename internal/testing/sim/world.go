// Package sim runs a whole cluster of production nodes and coordinators on one thread, with a fake clock, network and disks.
//
// A run sends traffic while faults strike, checks every answer, then heals the cluster and checks what it holds.
// A seed replays a run exactly.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host/simhost"
)

// Options say what a run is. The seed chooses the rest.
type Options struct {
	Seed  uint64
	Seats int
	// Moves adds spare nodes, and faults that move seats.
	Moves bool
	// Features changes the features during the faults.
	Features bool
	// Regroups begins with groups that the cluster must split, and has changes of place_by and an erasure during the faults.
	Regroups bool
	// Rules adds a feature of each rarer kind, filter and option.
	Rules bool
	// Revisions numbers the copies, and adds features that take the latest. It doesn't go with Rules or Outranked.
	Revisions bool
	// Lasting adds features with last, same and lifetime windows, and lets the logs expire at the end. It doesn't go with those two or Outranked.
	Lasting bool
	// Outranked dates some events before every window, and gives another amount to copies that are later than an acknowledged one.
	Outranked bool
	// Reshards adds and retires shards during the faults.
	Reshards bool
	// Leaps moves every clock forward by hours at a time, so that windows pass and logs expire.
	Leaps bool
	// Handovers aims reboots and lost disks at seats that are changing hands. It needs Moves.
	Handovers bool
	// Ruin empties any disks but the first node's. The cluster needn't recover from that, but must give no wrong answer.
	Ruin bool
	// OlderDisks replaces the faults with older copies and folders left behind, on all nodes but the first. It needs Ruin.
	OlderDisks bool
	// MovedFolders replaces the faults with copies of folders that go on elsewhere, reboots and cut links.
	MovedFolders bool
	// NeverCopied lets a majority of killed nodes serve without the rest.
	NeverCopied bool
	// Unreadable replaces the loss of disks with read errors that pass, on any number of nodes at once.
	Unreadable bool
	// Cramped gives nodes so little memory that they refuse writes, and stop applying their logs until the stream catches up.
	Cramped bool
	// Risks replaces the faults with losses that an operator has to accept, among changes of features and erasures.
	Risks bool
	// Forks replaces the faults with two histories that meet, one of which an operator salvages. It needs Risks.
	Forks bool
	// Demotions has the cluster take turns with another, which takes no events, during the faults.
	Demotions bool
	// KeepsAllKeys has no replica leave keys to its peers, as with --no-leave-keys.
	KeepsAllKeys bool
	// Doors has most nodes keep their doors open, however little traffic there is.
	Doors bool
	// DoorGap, unless zero, has all nodes do so, and fixes how long frames gather there.
	DoorGap time.Duration
	// Relays sends most calls through a node, with hedges.
	Relays bool
	// Active, unless zero, is the cluster version that the run begins with, in place of the newest.
	Active version.Cluster
	// Upgrade raises that to the newest during the faults.
	Upgrade bool
	// HoldsRuns keeps young runs in RAM however small they are.
	HoldsRuns bool
	// Nodes and Shards, unless zero, fix the cluster's size.
	Nodes, Shards int
	// Memory and Unlogged, unless zero, fix each node's memory and its bound on unlogged rows.
	Memory   int64
	Unlogged int
	// Joins has the logs' files joined into segments, as a busy shard's are. A third of all seeds have that anyway.
	Joins bool
	// LogFile, Segment, LogTail and RecomputeEvery, unless zero, are those of every node.
	LogFile, Segment int64
	LogTail          int
	RecomputeEvery   time.Duration
	// Story, if set, receives the faults, the nodes' logs and the answers.
	Story io.Writer
}

// A Report says what a run saw. Broken is empty if every promise held.
type Report struct {
	Broken                []string
	OK, Stale, Flagged    int
	Stored, Refused, Lost int // Lost counts unknown outcomes
	Faults                int
	Backfilling           int // flagged values of new features
	Maps                  int // that followed the founding, or the last accepted risk
	Segments              int // in the logs at the end
	Rows, Repeats         int // likewise, as in a rowCount
	Upgrades              int // that were finished
	Passed, Joined        int // frames that went through doors, and those of them that joined an earlier one
	// Trace is a hash of every answer and its time, which is equal when a run replays.
	Trace uint64
}

// A world is the machines and callers of one run, and its clock and chances. Its parts act on them.
type world struct {
	Options
	*simhost.Scheduler
	rng      *rand.Rand
	hasher   *event.Hasher
	layout   *cluster.Map
	machines []*machine
	callers  []*caller
	relayers []*caller
	reader   *caller // reads just after acknowledgements, from any majority and by the first map
	leapt    time.Duration
	report   Report

	// gentle runs have one faulty node at a time, and then no answer may be flagged.
	gentle bool

	network  network
	traffic  traffic
	ledger   ledger
	operator operator
	saboteur saboteur
	examiner examiner
}

// foundedVersion is that of the map which says that every shard has served.
const foundedVersion = 2

// Run runs one seed.
func Run(options Options) (report Report) {
	defs := features(feature.Hour, feature.DefaultIDMemory)
	if options.Regroups {
		defs = burdened()
	}
	if options.Rules {
		defs = withRules(defs)
	}
	if options.Revisions {
		defs = withRevisions(defs)
	}
	if options.Lasting {
		defs = withLasting(defs)
	}
	w := newWorld(options, defs)
	defer func() {
		if failure := recover(); failure != nil {
			w.broke("panic: %v\n%s", failure, debug.Stack())
		}
		m := w.newestMap()
		w.report.Maps = int(m.Version - max(m.Resumed, foundedVersion))
		w.report.Segments = w.segments()
		for _, m := range w.machines {
			m.countDoors()
		}
		if w.upgraded() {
			w.report.Upgrades++
		}
		report = w.report
	}()
	if w.awaitHealth("starting") {
		if options.Upgrade {
			w.operator.upgradeDuringFaults()
		}
		switch {
		case options.Forks:
			w.saboteur.runForks()
		case options.Risks:
			w.saboteur.runRisks()
		case options.MovedFolders:
			w.saboteur.runMovedFolders()
		case options.OlderDisks:
			w.saboteur.runOlderDisks()
		default:
			w.saboteur.runFaults()
		}
		w.examiner.heal()
		w.examiner.checkRepeats()
	}
	return w.report
}

func newWorld(options Options, defs *feature.Set) *world {
	scheduler := simhost.New(options.Seed)
	w := &world{Options: options, Scheduler: scheduler, rng: scheduler.Rand(), hasher: event.NewHasher([]byte("simulator"))}
	w.traffic, w.ledger = traffic{world: w, open: map[*request]*caller{}}, ledger{world: w}
	w.operator, w.saboteur, w.examiner = operator{w}, saboteur{w}, examiner{w}
	w.gentle = w.chance(0.25) && !options.Handovers && !options.Ruin && !options.Cramped && !options.Risks && !options.MovedFolders && !options.Demotions
	var nodes []cluster.Node
	spares := pick(w, 0, 0, 1)
	if options.Moves {
		spares++
	}
	for i := range cmp.Or(options.Nodes, options.Seats+spares) {
		nodes = append(nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i+1)})
	}
	shards := cmp.Or(options.Shards, pick(w, 1, 2, 2, 3))
	layout, err := cluster.NewMap("sim", w.hasher.Fingerprint(), nodes, options.Seats, shards, defs)
	if err != nil {
		panic(err)
	}
	layout.Active = cmp.Or(options.Active, version.Newest().Cluster)
	w.layout, w.network = layout, newNetwork(w)
	for _, n := range nodes {
		w.machines = append(w.machines, newMachine(w, n.ID))
	}
	for _, m := range w.machines {
		m.start()
		m.node.AllowFounding()
	}
	for range 3 {
		w.callers = append(w.callers, newCaller(w))
	}
	w.reader = newCaller(w)
	w.reader.beside = 0
	for options.Relays && len(w.relayers) < 3 {
		w.relayers = append(w.relayers, newRelayer(w))
	}
	return w
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

func pick[T any](w interface{ Rand() *rand.Rand }, choices ...T) T {
	return choices[w.Rand().IntN(len(choices))]
}

// upTo returns a duration below limit, short ones more often than long ones.
func (w *world) upTo(limit time.Duration) time.Duration {
	x := w.rng.Float64()
	return time.Duration(x * x * float64(limit))
}

func (w *world) note(format string, args ...any) {
	if w.Story != nil {
		_, _ = fmt.Fprintf(w.Story, "%9.4f %s\n", w.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) broke(format string, args ...any) {
	const most = 5
	w.note("BROKEN: "+format, args...)
	if len(w.report.Broken) < most {
		w.report.Broken = append(w.report.Broken, fmt.Sprintf("at %v: ", w.Now())+fmt.Sprintf(format, args...))
	}
}
