package batch_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/feature/featurefile"
	"example.com/velocity/internal/must"
)

// A card is a view with one card's auths, recomputed after each log entry.
type card struct {
	t       *testing.T
	defs    *feature.Set
	family  *feature.Family
	view    *batch.View
	version *batch.Version
	log     [][]auth
	now     int64
	limit   int
}

type auth struct {
	id   int
	time int64
}

func newCard(t *testing.T, smallLimit int) *card {
	c := &card{t: t, defs: featurefile.Reference(), now: start, limit: smallLimit}
	c.family = c.defs.Features[0].Family
	var err error
	c.view, err = batch.Open(simfs.New(1), "/views", coldstore.NewCache(1<<20), hasher.Marker())
	must.Succeed(t, err)
	c.version, err = c.view.Pin()
	must.Succeed(t, err)
	return c
}

func (c *card) event(a auth) *event.Event {
	var b event.Builder
	b.SetIdentifier(c.family.By[0], hasher.Identifier(nil))
	kind, _ := c.defs.TypeNumber("auth")
	var e event.Event
	must.Succeed(c.t, e.Decode(b.Append(nil, hasher, event.Head{ID: strconv.Itoa(a.id), Type: kind, Time: a.time, Version: 1})))
	return &e
}

func (c *card) batchLog() batch.Log {
	return batch.Log{Defs: c.defs, Pace: func() {}, Rows: func(from, to uint64, visit func(uint64, *event.Row) error) error {
		for index := from; index <= to; index++ {
			for _, a := range c.log[index-1] {
				if err := visit(index, &event.Row{Families: 1 << c.family.Slot, Event: *c.event(a)}); err != nil {
					return err
				}
			}
		}
		return nil
	}}
}

func (c *card) record(auths []auth) {
	c.log = append(c.log, auths)
	c.version.Release()
	recompute(c.t, c.view, batch.Job{
		Log: c.batchLog(), To: uint64(len(c.log)), Horizon: c.now, SmallLimit: c.limit, Copies: len(auths),
	})
	must.Succeed(c.t, c.view.Compact(c.now, nil))
	var err error
	c.version, err = c.view.Pin()
	must.Succeed(c.t, err)
}

// fresh returns auths of this moment with the ids from one number up to another.
func (c *card) fresh(from, to int) (auths []auth) {
	for id := from; id < to; id++ {
		auths = append(auths, auth{id, c.now})
	}
	return auths
}

// A countingSource counts the values that a read finds.
type countingSource struct {
	batch.Source
	found int
}

func (s *countingSource) Get(key event.Hash, buf []byte) ([]byte, bool, error) {
	value, found, err := s.Source.Get(key, buf)
	if found {
		s.found++
	}
	return value, found, err
}

// probe returns the view's copies of an auth's id, and how many values that took.
func (c *card) probe(a auth) (copies []tally.Copy, values int) {
	var record batch.Record
	e, source := c.event(a), countingSource{Source: c.version}
	must.Succeed(c.t, record.Load(&source, c.family, c.family.Key(e)))
	copies, err := record.AppendCopies(nil, e.Copy.ID())
	must.Succeed(c.t, err)
	return copies, source.found
}

func (c *card) audit() {
	c.t.Helper()
	memory := func() int64 { return 64 << 10 } // which takes several passes
	result, err := c.version.Audit(batch.Scope{Log: c.batchLog(), AsOf: c.now, CloseAfter: -feature.Day, Memory: memory})
	if err != nil || result.Differences != 0 {
		c.t.Fatalf("the audit gave %+v and %v", result, err)
	}
}

func TestALargeKeyKnowsEveryIDAsItsIndexGrowsAndExpires(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCard(t, 1+int(seed%4))
		var sent []auth
		for range 60 {
			c.now += []int64{0, feature.Minute, feature.Hour, 2 * feature.Day, 9 * feature.Day, 40 * feature.Day}[random.IntN(5+random.IntN(8)/7)]
			entry := c.fresh(len(sent), len(sent)+1<<random.IntN(8))
			for i := 0; i < 4 && len(sent) > 0; i++ {
				again := sent[len(sent)-1-random.IntN(min(len(sent), 300))]
				again.time += random.Int64N(3) * -feature.Hour
				entry = append(entry, again)
			}
			sent = append(sent, entry...)
			c.record(entry)
			c.audit()
		}
		for _, a := range sent {
			if copies, _ := c.probe(a); len(copies) == 0 && a.time >= c.now-31*feature.Day {
				t.Fatalf("seed %d: %+v is forgotten", seed, a)
			}
		}
	}
}

func TestIDsOnALargeKeyTakeLittleMemoryAndFewReads(t *testing.T) {
	t.Parallel()
	const medium, huge = 150, 100_000
	c := newCard(t, 24)
	for id := range medium {
		c.record(c.fresh(id, id+1))
	}
	if _, values := c.probe(auth{id: -1}); values != 1 {
		t.Errorf("a new id on a key of %d took %d values, want only the record", medium, values)
	}
	for id := medium; id < huge; id += huge / 50 {
		c.record(c.fresh(id, id+huge/50))
	}
	if _, values := c.probe(auth{id: -1}); values != 2 {
		t.Errorf("a new id on a key of %d took %d values, want the record and a part of the index", huge, values)
	}
	if bytes := c.view.Stats().MemoryBytes; bytes > huge*4/10 {
		t.Errorf("%d ids take %d bytes of memory", huge, bytes)
	}
}

func TestIDsThatAreLoadedAgainWriteNothing(t *testing.T) {
	c := newCard(t, 24)
	c.record(c.fresh(0, 1000))
	before := c.view.Stats().CommitBytes
	c.record(c.fresh(0, 1000))
	if written := c.view.Stats().CommitBytes - before; written != 0 {
		t.Errorf("they wrote %d bytes", written)
	}
	c.audit()
}

func TestAnIDThatKeepsChangingDoesNotGrowTheIndex(t *testing.T) {
	t.Parallel()
	c := newCard(t, 2)
	c.record(c.fresh(0, 100))
	var written [3]int64
	for round := range written {
		before := c.view.Stats().CommitBytes
		for range 100 {
			c.now++
			c.record(c.fresh(0, 1))
		}
		written[round] = c.view.Stats().CommitBytes - before
	}
	if written[2] > written[1]*11/10 {
		t.Errorf("rounds of 100 recomputes wrote %v bytes", written)
	}
	c.audit()
}
