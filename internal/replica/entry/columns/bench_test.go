package columns

import (
	"flag"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/load/traffic"
	"example.com/velocity/internal/transport/wire"
)

var (
	events = flag.Int("events", 1_000_000, "how many events BenchmarkSegment packs")
	format = flag.Int("format", int(version.Newest().ShardLog), "the version of the benchmarks' logs")
)

var reference = featurefile.Reference()

// A sender makes the everyday mix, with unscaled keys and UUIDs, at 55,000 events a second.
type sender struct {
	*traffic.Generator
	live  bool // the events are in frames and have call marks, unlike imported ones
	sent  int
	cards []event.Hash                      // a few
	share func(rows, encoded []byte) []byte // nil on a lone shard
}

func newSender(live bool) *sender {
	mix := &traffic.Mix{Schema: must.Get(traffic.NewSchema(reference)), Plan: must.Get(traffic.NewPlan(1, nil)), Lanes: 1, Backdated: 0.01}
	return &sender{Generator: traffic.NewGenerator(mix, 0), live: live}
}

func (s *sender) now() int64 { return 1_800_000_000_000 + int64(s.sent)/55 }

func (s *sender) appendRow(rows []byte) []byte {
	var b event.Builder
	var r traffic.Request
	s.Next(&r, s.now())
	for f := range traffic.FieldCount {
		number, _ := reference.FieldNumber(f.String())
		switch {
		case !r.Present.Has(f):
		case f == traffic.Amount:
			b.SetInteger(number, int64(r.Values[f]))
		case f == traffic.Country:
			b.SetLabel(number, string(r.AppendValue(nil, f)))
		default:
			b.SetIdentifier(number, hasher.Identifier(r.AppendValue(nil, f)))
		}
	}
	if r.Present.Has(traffic.Card) && len(s.cards) < 1000 {
		s.cards = append(s.cards, hasher.Identifier(r.AppendValue(nil, traffic.Card)))
	}
	eventType, _ := reference.TypeNumber(r.Type.String())
	encoded := b.Append(nil, hasher, event.Head{ID: uuid(s.Random()), Type: eventType, Time: r.Time, Version: 1})
	if s.live {
		event.NewCall(s.Random().Uint64()).Mark(encoded)
	}
	s.sent++
	if s.share != nil {
		return s.share(rows, encoded)
	}
	return event.AppendRow(rows, event.Home, 0x3d+event.GroupMask(r.Type), encoded)
}

func (s *sender) entry() []byte {
	if !s.live {
		data := entry.BeginRows(s.now())
		for len(data) < entry.MaxBytes {
			data = s.appendRow(data)
		}
		return data
	}
	data := entry.BeginFrames(s.now(), 50<<10)
	for len(data) < 48<<10 {
		f := entry.Frame{ID: wire.FrameID{Coordinator: traffic.Scramble(uint64(s.sent % 3)), Number: uint64(s.sent / 24)}, Delivered: true, Definitions: 1}
		for event.CountRows(f.Rows) < 8 {
			f.Rows = s.appendRow(f.Rows)
		}
		data = f.Append(data)
	}
	return data
}

// fill returns the processor time of the appends.
func (s *sender) fill(b *testing.B, log *shardlog.Log) (cpu float64) {
	log.AllowVersion(byte(*format))
	store := log.AppendInHaste
	if s.live {
		store = log.Append
	}
	for s.sent < *events {
		var entries []shardlog.Entry
		for i := range uint64(16) {
			entries = append(entries, shardlog.Entry{Index: log.Last() + 1 + i, Term: 1, Data: s.entry()})
		}
		cpu += cpuOf(func() { must.Succeed(b, store(entries, shardlog.State{Commit: log.Last() + 16, Time: s.now()})) })
	}
	must.Get(log.Roll())
	must.Succeed(b, log.Append(nil, shardlog.State{Commit: log.Last(), Time: s.now() + 1}))
	return cpu
}

func packAll(b *testing.B, log *shardlog.Log) {
	all := shardlog.Packing{Before: math.MaxUint64, Size: math.MaxInt64, Span: time.Hour, Edit: entry.NewUnmarker()}
	for log.Archive.Packable(all) > 0 {
		must.Succeed(b, log.Archive.Pack(all, func() {}))
	}
	must.Succeed(b, log.Archive.StopPacking(true, func() {}))
}

// cpuOf returns the processor time of some work, in nanoseconds, with the kernel's share.
func cpuOf(work func()) float64 {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before) // it can't fail
	work()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return float64(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkSegment packs a log, and reads it before and after. Run it with -benchtime 1x.
func BenchmarkSegment(b *testing.B) {
	for _, name := range []string{"live", "imported"} {
		b.Run(name, func(b *testing.B) {
			s := newSender(name == "live")
			log := must.Get(shardlog.Open(vfs.OS, b.TempDir(), shardlog.Options{Codec: New(hasher)}))
			defer log.Close()
			appending := s.fill(b, log)
			b.ReportMetric(appending/float64(s.sent), "append-ns/event")
			measureReads(b, log, s.sent, "before")
			b.ReportMetric(cpuOf(func() { packAll(b, log) })/float64(s.sent), "pack-ns/event")
			measureReads(b, log, s.sent, "packed")
			b.ReportMetric(cpuOf(func() {
				for _, card := range s.cards {
					must.Get(log.Find(shardlog.Keys{Key(hasher.Marker().Mark(card))}, shardlog.Span{To: log.Last()}, func() error { return nil }))
				}
			})/1000/float64(len(s.cards)), "find-µs")
			b.ReportMetric(cpuOf(func() { sweep(log, s.cards[0], false) })/float64(s.sent), "sweep-ns/event")
			b.ReportMetric(cpuOf(func() { sweep(log, s.cards[1], true) })/float64(s.sent), "sweep-unpacking-ns/event")
		})
	}
}

// sweep erases a card, and so writes its segment again.
func sweep(log *shardlog.Log, card event.Hash, unpacksAll bool) {
	mark := hasher.Marker().Mark(card)
	erasures := event.NewErasures(hasher.Marker(), event.Tombstone{Mark: mark, At: math.MaxInt64}.Append(nil), event.Declared{})
	r := &shardlog.Rewriting{Before: math.MaxUint64, Keys: shardlog.Keys{Key(mark)}, Edit: func(e shardlog.Entry) []byte { return entry.Scrub(erasures, e) }}
	if unpacksAll {
		r.Keys = nil
	}
	for done := false; !done; {
		done = must.Get(log.Archive.Rewrite(r, func() {}))
	}
}

func measureReads(b *testing.B, log *shardlog.Log, events int, when string) {
	const reads = 2000
	pass := func(shardlog.Entry) error { return nil }
	must.Succeed(b, log.Scan(1, log.Last(), pass)) // into the page cache
	b.ReportMetric(float64(log.Size())/float64(events), when+"-B/event")
	b.ReportMetric(cpuOf(func() { must.Succeed(b, log.Scan(1, log.Last(), pass)) })/float64(events), when+"-scan-ns/event")
	b.ReportMetric(cpuOf(func() {
		for range reads {
			must.Succeed(b, log.Read([]uint64{1 + rand.Uint64N(log.Last())}, pass))
		}
	})/1000/reads, when+"-read-µs")
}
