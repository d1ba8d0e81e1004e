package backtest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

const benchRows = 2_000_000

// A madeUpRow's card also gives its email and address.
type madeUpRow struct{ id, time, card, device int64 }

const (
	csvHead  = "id,type,time,card,device,ip,email,merchant,amount\n"
	csvRow   = "a-%d,auth,%[2]d,tok_%[3]d,dev-%[4]d,10.%[5]d.%[6]d.9,u%[3]d@example.com,m-%[7]d,%[8]d\n"
	fields   = `"fields":{"card":"tok_%[3]d","device":"dev-%[4]d","ip":"10.%[5]d.%[6]d.9","email":"u%[3]d@example.com","merchant":"m-%[7]d","amount":%[8]d}}` + "\n"
	jsonRow  = `{"id":"a-%d","type":"auth","time":%[2]d,` + fields
	lateJSON = `{"id":"a-%d","type":"auth","time":%[2]d,"arrived":%[2]d,` + fields
)

// Run it with -benchtime 1x.
func BenchmarkInputs(b *testing.B) {
	const start = 1_790_000_000_000
	random := rand.New(rand.NewPCG(1, 1))
	usual := func(n int64) madeUpRow {
		card := random.Int64N(1 + random.Int64N(benchRows/2))
		return madeUpRow{n, start + n*60*feature.Day/benchRows, card, card}
	}
	for _, input := range []struct {
		name, head, layout string
		output             Format
		row                func(n int64) madeUpRow
	}{
		{"csv", csvHead, csvRow, Parquet, usual},
		{"json", "", jsonRow, JSONLines, usual},
		{"arrived", "", lateJSON, Parquet, usual},
		{"same-keys", csvHead, csvRow, CSV, func(n int64) madeUpRow { return madeUpRow{n, usual(n).time, 1, 1} }},
		{"one-device", csvHead, csvRow, CSV, func(n int64) madeUpRow { return madeUpRow{n, start + n/20, n, 1} }},
		{"ids-twice", csvHead, csvRow, CSV, func(n int64) madeUpRow { return madeUpRow{n / 2, usual(n).time, n / 8, n / 8} }},
		{"one-id", csvHead, csvRow, CSV, func(n int64) madeUpRow { r := usual(n); r.id = 0; return r }},
	} {
		b.Run(input.name, func(b *testing.B) {
			text := bytes.NewBufferString(input.head)
			for n := range int64(benchRows) {
				r := input.row(n)
				fmt.Fprintf(text, input.layout, r.id, r.time, r.card, r.device, r.card>>8&255, r.card&255, r.card%50, 100+n%5000)
			}
			test := &Backtest{Features: featurefile.Reference(), Format: input.output, TempDir: b.TempDir(), Files: []string{filepath.Join(b.TempDir(), "in")}}
			must.Succeed(b, os.WriteFile(test.Files[0], text.Bytes(), 0o600))
			before := cpuTime()
			b.ResetTimer()
			must.Get(test.Run(b.Context(), io.Discard))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(benchRows/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(cpuTime()-before)/benchRows, "CPU-ns/row")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad pointer
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
