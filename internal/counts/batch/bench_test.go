package batch_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/feature/featurefile"
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/must"
)

const (
	benchShards       = 36
	rowsPerEntry      = 500
	rowsPerGeneration = 500_000
	start             = 1_800_000_000_000
)

var hasher = event.NewHasher([]byte("test"))

// traffic makes one shard's rows.
type traffic struct {
	defs   *feature.Set
	random *rand.Rand
	sent   int
}

// draw picks by Zipf's law, with the exponent 0.8, among one shard's share of a population.
func (d *traffic) draw(population float64) event.Hash {
	rank := math.Pow(1+(math.Pow(population, 0.2)-1)*d.random.Float64(), 5)
	return hasher.Identifier(strconv.AppendInt(nil, int64(rank)/benchShards, 10))
}

func (d *traffic) set(builder *event.Builder, name string, value event.Hash) {
	field, _ := d.defs.FieldNumber(name)
	builder.SetIdentifier(field, value)
}

func (d *traffic) send(b *testing.B, builder *event.Builder, eventType string) *event.Event {
	d.sent++
	kind, _ := d.defs.TypeNumber(eventType)
	e := new(event.Event)
	must.Succeed(b, e.Decode(builder.Append(nil, hasher, event.Head{ID: strconv.Itoa(d.sent), Type: kind, Time: d.now(), Version: 1})))
	return e
}

// appendEverydayRow appends one key of an event of the everyday mix.
func (d *traffic) appendEverydayRow(b *testing.B, entry []byte) []byte {
	var builder event.Builder
	d.set(&builder, "device", d.draw(60e6))
	d.set(&builder, "ip", d.draw(50e6))
	d.set(&builder, "merchant", d.draw(1e5*benchShards))
	d.set(&builder, "email", d.draw(500e6))
	eventType := "login"
	if d.random.Float64() < 0.27 {
		amount, _ := d.defs.FieldNumber("amount")
		builder.SetInteger(amount, d.random.Int64N(10_000))
		eventType = "auth"
		d.set(&builder, "card", d.draw(300e6))
	} else {
		d.set(&builder, "account", d.draw(200e6))
	}
	e := d.send(b, &builder, eventType)
	for {
		if family := d.defs.Families[d.random.IntN(len(d.defs.Families))]; family.Applies(e) {
			return event.AppendRow(entry, 0, 1<<family.Slot, e.AppendSlim(nil, family.Needs))
		}
	}
}

// now makes a generation last 20 s.
func (d *traffic) now() int64 { return start + int64(d.sent)*20*feature.Second/rowsPerGeneration }

// appendWideRow appends a login with a new account from one IP.
func (d *traffic) appendWideRow(b *testing.B, entry []byte) []byte {
	var builder event.Builder
	d.set(&builder, "ip", hasher.Identifier(nil))
	d.set(&builder, "account", hasher.Identifier(strconv.AppendInt(nil, int64(d.sent), 10)))
	e := d.send(b, &builder, "login")
	for _, family := range d.defs.Families {
		if len(family.Operands) > 0 && family.Applies(e) {
			entry = event.AppendRow(entry, 0, 1<<family.Slot, e.Bytes())
		}
	}
	return entry
}

// BenchmarkRecompute takes one shard's view, on the real disk, through a generation for each operation.
// The figures depend on the history, so fix it, as with -benchtime 12x.
func BenchmarkRecompute(b *testing.B) {
	offheap.Start(2<<30, func() {})
	b.Run("everyday", func(b *testing.B) { benchmarkRecompute(b, (*traffic).appendEverydayRow) })
	b.Run("wide", func(b *testing.B) { benchmarkRecompute(b, (*traffic).appendWideRow) })
}

func benchmarkRecompute(b *testing.B, appendRow func(*traffic, *testing.B, []byte) []byte) {
	view, err := batch.Open(vfs.OS, b.TempDir(), coldstore.NewCache(64<<20), hasher.Marker())
	must.Succeed(b, err)
	defer view.Close()
	d := &traffic{defs: featurefile.Reference(), random: rand.New(rand.NewPCG(1, 2))}
	entries := make([][]byte, rowsPerGeneration/rowsPerEntry)
	log := batch.Log{Defs: d.defs, Pace: func() {}}
	log.Rows = func(from, to uint64, visit func(uint64, *event.Row) error) (err error) {
		for index := from; index <= to && err == nil; index++ {
			err = event.EachRow(entries[index-from], func(row *event.Row) error { return visit(index, row) })
		}
		return err
	}
	var recomputing, compacting time.Duration
	for b.Loop() {
		for i := range entries {
			entries[i] = entries[i][:0]
			for range rowsPerEntry {
				entries[i] = appendRow(d, b, entries[i])
			}
		}
		began := cpuTime(b)
		recompute(b, view, batch.Job{
			Log: log, To: uint64(d.sent / rowsPerEntry), Horizon: d.now(), SmallLimit: 24, Copies: rowsPerGeneration,
		})
		recomputed := cpuTime(b)
		must.Succeed(b, view.Compact(d.now(), log.Pace))
		recomputing, compacting = recomputing+recomputed-began, compacting+cpuTime(b)-recomputed
	}
	rows, stats := float64(d.sent), view.Stats()
	b.ReportMetric(float64(recomputing)/rows, "recompute-ns/row")
	b.ReportMetric(float64(compacting)/rows, "compaction-ns/row")
	b.ReportMetric(float64(stats.CommitBytes+stats.CompactionBytes)/rows, "written-B/row")
	b.ReportMetric(float64(stats.MemoryBytes)/rows, "RAM-B/row")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must.Succeed(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func recompute(tb testing.TB, view *batch.View, job batch.Job) {
	tb.Helper()
	base, err := view.Pin()
	must.Succeed(tb, err)
	defer base.Release()
	result, err := view.Recompute(base, job)
	must.Succeed(tb, err)
	result.Version.Release()
}
