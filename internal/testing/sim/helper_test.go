package sim

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// A sharedCopy has a log of many segments, the oldest of which have the events of an erasure that is yet to come.
type sharedCopy struct {
	*erasure
	lender, helper, borrower *machine
}

func withManySegments(options Options) Options {
	options.LogFile, options.Segment, options.RecomputeEvery = 4<<10, 6<<10, 300*time.Millisecond
	return options
}

func newSharedCopy(t *testing.T, options Options) *sharedCopy {
	t.Helper()
	options.Seats, options.Nodes, options.Shards = 3, 3, 1
	w := calmWorldOf(t, withManySegments(options))
	c := &sharedCopy{erasure: newErasure(w)}
	w.gentle = false
	w.traffic.sendTraffic(w.Now() + 8*time.Second)
	w.Run(18 * time.Second)
	w.traffic.mustRecord(t, w.callers[0]) // which moves the log's time, for which its segments wait
	w.Run(3 * time.Second)
	leader := int(w.someReplica(0).Leader())
	c.lender, c.helper, c.borrower = w.machines[leader-1], w.machines[leader%3], w.machines[(leader+1)%3]
	return c
}

// helped returns how many whole files the borrower has from its helper.
func (c *sharedCopy) helped() int {
	return len(slices.DeleteFunc(c.borrower.gathered(), func(path string) bool { return filepath.Base(filepath.Dir(path)) != "helper" }))
}

// begin returns once the helper has sent a file.
func (c *sharedCopy) begin() {
	c.borrower.beginSlowCopy(0)
	if !c.RunUntil(func() bool { return c.helped() > 0 }, recoverWithin) {
		c.broke("the help never came")
	}
}

func (m *machine) segmentFiles() (contents [][]byte) {
	for _, path := range m.disk.Files(dataDir + "/shards/0/log") {
		if strings.HasSuffix(path, ".segment") {
			contents = append(contents, readAll(m.disk, path))
		}
	}
	return contents
}

// end returns how many of each peer's segments the borrower's log has.
func (c *sharedCopy) end(t *testing.T) (lenders, helpers int) {
	t.Helper()
	c.mustAwait("the end of the copy", c.borrower.hasCopied)
	own := c.borrower.segmentFiles()
	shared := func(m *machine) int {
		return len(slices.DeleteFunc(m.segmentFiles(), func(theirs []byte) bool {
			return !slices.ContainsFunc(own, func(data []byte) bool { return bytes.Equal(data, theirs) })
		}))
	}
	return shared(c.lender), shared(c.helper)
}

func (c *sharedCopy) mustBeSound(t *testing.T) {
	t.Helper()
	c.awaitHealth("after the copy")
	must.Succeed(t, c.borrower.readLog())
	must.Get(c.examiner.auditReplica(c.borrower.node.Replica(0), c.Wall()))
	if repairs := c.borrower.status().Comparisons.Repairs; repairs > 0 {
		t.Errorf("it was repaired %d times", repairs)
	}
}

func TestAnEmptiedReplicaCopiesFromBothPeers(t *testing.T) {
	t.Parallel()
	c := newSharedCopy(t, Options{Seed: 1})
	c.traffic.sendTraffic(c.Now() + time.Second)
	c.borrower.beginSlowCopy(1)
	if lenders, helpers := c.end(t); lenders < 2 || helpers < 2 {
		t.Errorf("it has %d of one peer's segments and %d of the other's", lenders, helpers)
	}
	c.mustBeSound(t)
	c.erase()
	c.awaitOffDisk()
	c.expectGone("after the copy")
}

func TestASharedCopyKeepsItsHelpersFilesThroughAFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*sharedCopy) (undo func()){
		"the helper dies":       func(c *sharedCopy) func() { return kill(c.helper) },
		"the helper is paused":  func(c *sharedCopy) func() { return pause(c.helper) },
		"the borrower restarts": func(c *sharedCopy) func() { cutPower(c.borrower)(); return func() {} },
		"the lender restarts":   func(c *sharedCopy) func() { kill(c.lender)(); return func() {} },
	} {
		c := newSharedCopy(t, Options{Seed: 2})
		c.begin()
		undo := fault(c)
		if _, helpers := c.end(t); helpers == 0 {
			t.Errorf("%s, and none of the helper's files is used", name)
		}
		undo()
		c.mustBeSound(t)
	}
}

func TestASharedCopyTakesNoDamagedFileOfItsHelper(t *testing.T) {
	t.Parallel()
	c := newSharedCopy(t, Options{Seed: 3})
	must.Succeed(t, c.helper.disk.FlipByte(c.helper.disk.Files(dataDir + "/shards/0/log")[1], 20))
	c.borrower.beginSlowCopy(1)
	if c.end(t); !c.helper.foundDamage {
		t.Error("the helper hasn't learned of its damage")
	}
	c.mustBeSound(t)
}

// The lender's runs count the card, and an amendment finds its rows by an identifier that the helper's files have lost.
func TestRuleASharedCopyWaitsForItsLendersAmendment(t *testing.T) {
	t.Parallel()
	for amendsAfter, isHelped := range map[time.Duration]bool{2 * time.Second: true, 10 * time.Second: false} {
		c := newSharedCopy(t, Options{Seed: 1})
		c.lender.config.LongJob.Store(true)
		c.erase()
		c.mustAwait("the helper's sweep", func() bool { return c.helper.node.Replica(0).Erasures().Swept == 1 })
		c.After(amendsAfter, func() { c.lender.config.LongJob.Store(false) })
		c.begin()
		_, helpers := c.end(t)
		c.awaitOffDisk()
		c.mustBeSound(t)
		if c.expect("after the copy", 0, 63, 1); helpers > 0 != isHelped {
			t.Errorf("with an amendment after %v, it has %d of the helper's files", amendsAfter, helpers)
		}
	}
}

func TestRuleASharedCopyIsSweptOnlyAsFarAsBothPeersWere(t *testing.T) {
	t.Parallel()
	c := newSharedCopy(t, Options{Seed: 1})
	c.helper.config.LongJob.Store(true)
	c.erase()
	c.mustAwait("the lender's sweep", func() bool { return c.lender.node.Replica(0).Erasures().Swept == 1 })
	c.begin()
	if c.end(t); !slices.ContainsFunc(c.borrower.segmentFiles(), func(data []byte) bool { return bytes.Contains(data, c.card.Append(nil)) }) {
		t.Fatal("the helper's files didn't have the card")
	}
	c.helper.config.LongJob.Store(false)
	c.awaitOffDisk()
	c.expectGone("after the copy")
}

// Only an election lets a shard go on from older copies, with other entries under the same terms and indexes.
func TestRuleASharedCopyTakesNoFilesThatWereListedBeforeAnElection(t *testing.T) {
	t.Parallel()
	c := newSharedCopy(t, Options{Seed: 2})
	c.begin()
	mend := cutLinks(c.borrower, "cut off from its helper", true, true, []*machine{c.helper}) // which so can't list its files again
	letStand := c.network.hinderKind(hindrance{from: c.helper, kind: ballotMessage})
	kill(c.lender)()
	if _, helpers := c.end(t); helpers > 0 {
		t.Errorf("it has %d of the helper's files", helpers)
	}
	letStand()
	mend()
	c.mustBeSound(t)
}

// With larger log files, the helper finds the log too small to lend.
func TestASharedCopyEndsThoughItsHelperRefusesToListAgainAfterAnElection(t *testing.T) {
	t.Parallel()
	c := newSharedCopy(t, Options{Seed: 2})
	c.begin()
	letStand := c.network.hinderKind(hindrance{from: c.helper, kind: ballotMessage})
	kill(c.lender)()
	c.LogFile = 1 << 20
	kill(c.helper)()
	c.end(t)
	letStand()
	c.mustBeSound(t)
}
