package sim

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/testing/share"
)

var (
	seeds = flag.Uint64("seeds", 30, "how many seeds to run of each scenario, and if it is given, of each kind")
	first = flag.Uint64("first", 1, "the first seed")
	story = flag.Bool("story", false, "print each step; use with -seeds 1")
)

func TestMain(m *testing.M) {
	if flag.Parse(); !searching() {
		share.LimitTests()
		runtime.GOMAXPROCS(share.Cores())
	}
	// Most runs keep little and allocate much, so collect seldom and sample nothing. A ballast that is never touched gives each core
	// room for that. A high percentage would multiply the large runs too.
	debug.SetGCPercent(50)
	runtime.MemProfileRate = 0 // -memprofilerate turns it on again
	ballast := make([]byte, runtime.GOMAXPROCS(0)*(128<<20))
	defer runtime.KeepAlive(ballast)
	m.Run()
}

// atEnd is t.Cleanup for a function that holds a world. The testing package keeps a parallel test's cleanups until the process ends.
func atEnd(t *testing.T, do func()) {
	t.Cleanup(func() {
		do()
		do = nil
	})
}

// seedsOfAKind is few unless -seeds is given, since 30 take two cores longer than the ten minutes that go test allows a package.
func seedsOfAKind() uint64 {
	if searching() {
		return *seeds
	}
	return 2
}

// searching reports whether -seeds is given. A search has the whole machine.
func searching() (given bool) {
	flag.Visit(func(f *flag.Flag) { given = given || f.Name == "seeds" })
	return given
}

// mostlyLeavingKeys gives two seeds of three the product's default, and all seeds of the kinds that are named for it.
func mostlyLeavingKeys(kind string, seed uint64, options Options) Options {
	options.KeepsAllKeys = seed%3 == 1 && !strings.Contains(kind, "twoofthree") && kind != "threeoffive"
	return options
}

func TestSeeds(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	count := seedsOfAKind()
	cores := make(chan struct{}, runtime.GOMAXPROCS(0)) // the kinds share them, so that none idles behind a slow seed
	for name, options := range map[string]Options{
		"3seats": {Seats: 3}, "5seats": {Seats: 5}, "moving3": {Seats: 3, Moves: true}, "moving5": {Seats: 5, Moves: true},
		"aging3": {Seats: 3, Leaps: true}, "aging5": {Seats: 5, Leaps: true},
		"features3": {Seats: 3, Features: true}, "features5": {Seats: 5, Features: true, Moves: true},
		"handover3": {Seats: 3, Moves: true, Handovers: true}, "handover5": {Seats: 5, Moves: true, Handovers: true},
		"ruin3": {Seats: 3, Moves: true, Ruin: true}, "ruin5": {Seats: 5, Ruin: true},
		"older3": {Seats: 3, Ruin: true, OlderDisks: true}, "older5": {Seats: 5, Ruin: true, OlderDisks: true},
		"moved3": {Seats: 3, MovedFolders: true}, "moved5": {Seats: 5, MovedFolders: true},
		"left3": {Seats: 3, Ruin: true, MovedFolders: true}, "left5": {Seats: 5, Ruin: true, MovedFolders: true},
		"uncopied3": {Seats: 3, NeverCopied: true, Moves: true},
		"risks3":    {Seats: 3, Risks: true, Features: true}, "risks6": {Seats: 3, Nodes: 6, Risks: true, Features: true},
		"expired3": {Seats: 3, Risks: true, Leaps: true, Features: true}, "expired6": {Seats: 3, Nodes: 6, Risks: true, Leaps: true, Features: true},
		"forks3": {Seats: 3, Risks: true, Forks: true, Features: true}, "forks6": {Seats: 3, Nodes: 6, Risks: true, Forks: true, Features: true},
		"reshardforks": {Seats: 3, Risks: true, Forks: true, Features: true, Reshards: true},
		"upgradeforks": upgrading(Options{Seats: 3, Risks: true, Forks: true, Features: true}),
		"unreadable3":  {Seats: 3, Unreadable: true}, "unreadable5": {Seats: 5, Unreadable: true, Moves: true},
		"relayed3": {Seats: 3, Relays: true, Features: true}, "relayed5": {Seats: 5, Relays: true, Moves: true},
		"reshard3": {Seats: 3, Reshards: true}, "reshard5": {Seats: 5, Reshards: true, Moves: true, Features: true},
		"reshard6":     {Seats: 3, Nodes: 6, Reshards: true, Leaps: true, Relays: true},
		"reshardrisks": {Seats: 3, Reshards: true, Risks: true, Features: true},
		"rules3":       {Seats: 3, Rules: true, Leaps: true, Features: true}, "rules5": {Seats: 5, Rules: true, Cramped: true, Moves: true},
		"rulesreshard": {Seats: 3, Rules: true, Reshards: true, Relays: true}, "rulesrisks": {Seats: 3, Rules: true, Risks: true, Features: true},
		"demoted3": {Seats: 3, Demotions: true, Relays: true}, "demoted5": {Seats: 5, Demotions: true, Features: true, Reshards: true},
		"revisions3": {Seats: 3, Revisions: true, Features: true, Leaps: true}, "revisions5": {Seats: 5, Revisions: true, Cramped: true, Moves: true},
		"revisionsreshard":  {Seats: 3, Revisions: true, Reshards: true, Relays: true, Demotions: true},
		"revisionsrisks":    {Seats: 3, Revisions: true, Risks: true, Features: true},
		"revisionsregroup":  {Seats: 3, Shards: 3, Revisions: true, Regroups: true},
		"lastingreshard":    {Seats: 3, Lasting: true, Leaps: true, Moves: true, Reshards: true, Demotions: true},
		"lastingrisks":      {Seats: 3, Lasting: true, Risks: true, Features: true},
		"lastingtwoofthree": {Seats: 3, Lasting: true, Features: true, Relays: true},
		"outranked3":        {Seats: 3, Outranked: true, Reshards: true, Features: true},
		"cramped3":          {Seats: 3, Cramped: true}, "cramped5": {Seats: 5, Cramped: true, Moves: true, Features: true},
		"regroup3": {Seats: 3, Shards: 3, Regroups: true, Relays: true}, "regroup5": {Seats: 5, Regroups: true, Features: true, Moves: true},
		"regroupreshard": {Seats: 3, Regroups: true, Reshards: true, Leaps: true}, "regrouprisks": {Seats: 3, Regroups: true, Risks: true, Features: true},
		"upgraderegroup":    upgrading(Options{Seats: 3, Regroups: true, Reshards: true, Demotions: true}),
		"twoofthree":        {Seats: 3, Features: true, Relays: true, Leaps: true, Rules: true},
		"threeoffive":       {Seats: 5, Moves: true, Cramped: true},
		"twoofthreereshard": {Seats: 3, Reshards: true, Revisions: true, Demotions: true},
		"twoofthreerisks":   {Seats: 3, Risks: true, Features: true},
		"upgradetwoofthree": upgrading(Options{Seats: 3, Moves: true}),
		"segments3":         withManySegments(Options{Seats: 3, Shards: 1, Moves: true, Leaps: true, Revisions: true, Features: true}),
		"upgrade3":          upgrading(Options{Seats: 3, Moves: true, Features: true, Relays: true}),
		"upgradeleft":       upgrading(Options{Seats: 3, Nodes: 4, Ruin: true, MovedFolders: true}),
		"upgradeolder":      upgrading(Options{Seats: 3, Nodes: 4, Ruin: true, OlderDisks: true}),
		"upgraderisks":      upgrading(Options{Seats: 3, Risks: true, Features: true}),
		"upgradereshard":    upgrading(Options{Seats: 3, Reshards: true, Demotions: true}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var next, failures atomic.Uint64
			var total Report
			var mu sync.Mutex
			var workers sync.WaitGroup
			for range cap(cores) {
				workers.Go(func() {
					for n := next.Add(1) - 1; n < count && failures.Load() < 10; n = next.Add(1) - 1 {
						cores <- struct{}{}
						report := runOfKind(t, name, *first+n, options)
						<-cores
						failures.Add(uint64(min(len(report.Broken), 1)))
						mu.Lock()
						total.add(report)
						mu.Unlock()
					}
				})
			}
			workers.Wait()
			t.Logf("%+v", total)
			if count >= 20 && min(total.OK, total.Stale, total.Flagged, total.Stored, total.Refused, total.Lost) == 0 {
				t.Error("some kind of answer never came up, so the faults are too mild")
			}
			if count >= 20 && total.Segments == 0 {
				t.Error("no log was packed")
			}
			if count >= 20 && !options.Upgrade && total.Joined == 0 {
				t.Error("no door joined two frames")
			}
			if options.Upgrade && count >= 20 && total.Upgrades == 0 {
				t.Error("no upgrade was finished")
			}
			if options.Moves && count >= 20 && total.Maps < int(count) {
				t.Error("the map seldom changed")
			}
		})
	}
}

// halfWithDoors gives doors to seeds that are odd and to seeds that are even, since machines go by that.
func halfWithDoors(seed uint64, options Options) Options {
	options.Doors = seed%4 < 2
	return options
}

// mostlyHoldingRuns has three seeds of five treat their small runs as a busy shard does its large ones.
func mostlyHoldingRuns(seed uint64, options Options) Options {
	options.HoldsRuns = seed%5 < 3
	return options
}

func upgrading(options Options) Options {
	options.Active, options.Upgrade = version.Oldest().Cluster, true
	return options
}

func (r *Report) add(other Report) {
	r.OK, r.Stale, r.Flagged = r.OK+other.OK, r.Stale+other.Stale, r.Flagged+other.Flagged
	r.Stored, r.Refused, r.Lost = r.Stored+other.Stored, r.Refused+other.Refused, r.Lost+other.Lost
	r.Faults, r.Maps, r.Backfilling = r.Faults+other.Faults, r.Maps+other.Maps, r.Backfilling+other.Backfilling
	r.Passed, r.Joined = r.Passed+other.Passed, r.Joined+other.Joined
	r.Segments, r.Upgrades = r.Segments+other.Segments, r.Upgrades+other.Upgrades
	r.Rows, r.Repeats = r.Rows+other.Rows, r.Repeats+other.Repeats
}

// told has a run tell its story, if the flag asks for that.
func told(options Options) Options {
	if *story {
		options.Story = os.Stdout
	}
	return options
}

// varied gives a kind's options the settings that differ from seed to seed.
func varied(kind string, seed uint64, options Options) Options {
	return mostlyHoldingRuns(seed, mostlyLeavingKeys(kind, seed, halfWithDoors(seed, options)))
}

// runOfKind leaves a run that shows a known bug to that bug's test, unless it is replayed alone.
func runOfKind(t *testing.T, kind string, seed uint64, options Options) Report {
	t.Helper()
	if known, ok := repeatingRuns[kind]; ok && known.Seed == seed && *seeds > 1 {
		return Report{}
	}
	return runSeed(t, seed, varied(kind, seed, options))
}

func runSeed(t *testing.T, seed uint64, options Options) Report {
	t.Helper()
	options.Seed = seed
	report := Run(told(options))
	if len(report.Broken) > 0 {
		t.Errorf("replay with: go test ./internal/testing/sim -run %s -first %d -seeds 1 -story\n%s",
			t.Name(), seed, strings.Join(report.Broken, "\n"))
	}
	return report
}

// A large cluster has timings of its own. Its runs cost more, so it gets a quarter as many.
func TestALargeCluster(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for n := range (*seeds + 3) / 4 {
		seed := *first + n
		runSeed(t, seed, Options{Seats: 3, Nodes: 17, Shards: 6, Doors: seed&1 != 0, Moves: seed&2 != 0, Features: seed&4 != 0})
	}
}

func TestSeedReplays(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for seed := range uint64(8) {
		options := Options{Seed: seed, Seats: 3, Moves: seed%2 == 0, Features: seed%3 == 0, Doors: seed >= 4}
		if a, b := Run(options), Run(options); a.Trace != b.Trace || a.Trace == 0 || len(a.Broken) > 0 {
			t.Errorf("seed %d gave traces %x and %x, and broke %q", seed, a.Trace, b.Trace, a.Broken)
		}
	}
}

// In this run a founder loses power, and a move to another seat then names it, while the others still need its disk.
func TestAFounderTakesBackItsOwnSeatBeforeItMoves(t *testing.T) {
	t.Parallel()
	for _, keepsAll := range []bool{false, true} {
		runSeed(t, 93072025, Options{Seats: 3, Moves: true, Handovers: true, KeepsAllKeys: keepsAll})
	}
}
