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
)

const (
	benchShards       = 36
	rowsPerEntry      = 500
	rowsPerGeneration = 500_000
	start             = 1_800_000_000_000
)

var hasher = event.NewHasher([]byte("test"))

// everyday makes one shard's rows of the everyday mix.
type everyday struct {
	defs   *feature.Set
	random *rand.Rand
	sent   int
}

// draw picks by Zipf's law, with the exponent 0.8, among one shard's share of a population.
func (d *everyday) draw(population float64) event.Hash {
	rank := math.Pow(1+(math.Pow(population, 0.2)-1)*d.random.Float64(), 5)
	return hasher.Identifier(strconv.AppendInt(nil, int64(rank)/benchShards, 10))
}

func (d *everyday) appendRow(b *testing.B, entry []byte) []byte {
	var builder event.Builder
	set := func(name string, population float64) {
		field, _ := d.defs.FieldNumber(name)
		builder.SetIdentifier(field, d.draw(population))
	}
	set("device", 60e6)
	set("ip", 50e6)
	set("merchant", 1e5*benchShards)
	set("email", 500e6)
	kind, _ := d.defs.TypeNumber("login")
	if d.random.Float64() < 0.27 {
		amount, _ := d.defs.FieldNumber("amount")
		builder.SetInteger(amount, d.random.Int64N(10_000))
		kind, _ = d.defs.TypeNumber("auth")
		set("card", 300e6)
	} else {
		set("account", 200e6)
	}
	d.sent++
	var e event.Event
	head := event.Head{ID: strconv.Itoa(d.sent), Type: kind, Time: d.now(), Version: 1}
	must(b, e.Decode(builder.Append(nil, hasher, head)))
	for {
		if family := d.defs.Families[d.random.IntN(len(d.defs.Families))]; family.Applies(&e) {
			return event.AppendRow(entry, 0, 1<<family.Slot, e.AppendSlim(nil, family.Needs))
		}
	}
}

// now makes a generation last 20 s.
func (d *everyday) now() int64 { return start + int64(d.sent)*20*feature.Second/rowsPerGeneration }

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// BenchmarkRecompute takes one shard's view, on the real disk, through a generation for each operation.
// The figures depend on the history, so fix it, as with -benchtime 12x.
func BenchmarkRecompute(b *testing.B) {
	offheap.Start(2 << 30)
	view, err := batch.Open(vfs.OS, b.TempDir(), coldstore.NewCache(64<<20), hasher.Marker())
	must(b, err)
	defer view.Close()
	version, err := view.Pin()
	must(b, err)
	traffic := everyday{defs: featurefile.Reference(), random: rand.New(rand.NewPCG(1, 2))}
	entries := make([][]byte, rowsPerGeneration/rowsPerEntry)
	log := batch.Log{Defs: traffic.defs, Pace: func() {}}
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
				entries[i] = traffic.appendRow(b, entries[i])
			}
		}
		began := cpuTime(b)
		result, err := view.Recompute(version, batch.Job{
			Log: log, To: version.Position + uint64(len(entries)), Horizon: traffic.now(), SmallLimit: 24, Copies: rowsPerGeneration,
		})
		must(b, err)
		version.Release()
		result.Version.Release()
		recomputed := cpuTime(b)
		must(b, view.Compact(traffic.now(), log.Pace))
		recomputing, compacting = recomputing+recomputed-began, compacting+cpuTime(b)-recomputed
		version, err = view.Pin()
		must(b, err)
	}
	version.Release()
	rows, stats := float64(traffic.sent), view.Stats()
	b.ReportMetric(float64(recomputing)/rows, "recompute-ns/row")
	b.ReportMetric(float64(compacting)/rows, "compaction-ns/row")
	b.ReportMetric(float64(stats.CommitBytes+stats.CompactionBytes)/rows, "written-B/row")
	b.ReportMetric(float64(stats.MemoryBytes)/rows, "RAM-B/row")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
