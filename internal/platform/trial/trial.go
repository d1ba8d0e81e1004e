// Package trial switches changes on and off within a run. X lists sets of letters, which take turns by the wall clock.
package trial

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const slice, settle = 600 * time.Millisecond, 130 * time.Millisecond

var (
	modes = strings.Split(os.Getenv("X"), ",")
	now   atomic.Uint64
)

// modeAt shifts the order in each round, so that no mode keeps step with a periodic job.
func modeAt(n int64) int {
	k := int64(len(modes))
	return int((uint64(n%k) + uint64(n/k)*0x9e3779b97f4a7c15>>40) % uint64(k))
}

func init() {
	if modes[0] == "" {
		return
	}
	go func() {
		for {
			t := time.Duration(time.Now().UnixNano())
			var bits uint64
			for _, c := range modes[modeAt(int64(t/slice))] {
				bits |= 1 << (c & 63)
			}
			now.Store(bits)
			time.Sleep(slice - t%slice)
		}
	}()
}

// On reports whether a letter is in force.
func On(c byte) bool { return now.Load()>>(c&63)&1 != 0 }

const bucket = 200 * time.Microsecond

type histogram [1000]int32

var counts [1024]histogram

// Note takes a call.
func Note(due time.Time, took time.Duration) {
	if t := time.Duration(due.UnixNano()); t%slice >= settle {
		atomic.AddInt32(&counts[t/slice%1024][min(max(took/bucket, 0), 999)], 1)
	}
}

func (h *histogram) sum(from int) (n int) {
	for _, c := range h[from:] {
		n += int(c)
	}
	return n
}

func (h *histogram) at(q float64) float64 {
	left := int(float64(h.sum(0)) * q)
	for i, c := range h {
		if left -= int(c); left < 0 {
			return float64(i+1) * 0.2
		}
	}
	return 0
}

// Print sums up each mode, before and after XSPLIT seconds.
func Print(began time.Time) {
	split, _ := strconv.Atoi(os.Getenv("XSPLIT"))
	at := func(s int) int64 { return (began.UnixNano() + int64(s)*1e9) / int64(slice) }
	for _, span := range [][2]int64{{at(4), at(split)}, {at(max(split+3, 4)), time.Now().UnixNano()/int64(slice) - 1}} {
		if span[1]-span[0] < 20 || modes[0] == "" {
			continue
		}
		text := "XMODES p50 p99 %>5ms slices'p99 quartiles:"
		for m, name := range modes {
			var all histogram
			var p99s []float64
			for n := span[0]; n < span[1]; n++ {
				if h := &counts[n%1024]; modeAt(n) == m && h.sum(0) > 0 {
					p99s = append(p99s, h.at(0.99))
					for i, c := range h {
						all[i] += c
					}
				}
			}
			if slices.Sort(p99s); len(p99s) > 0 {
				n := len(p99s)
				text += fmt.Sprintf(" | %s %.2f %.2f %.1f%% %.2f/%.2f/%.2f", name, all.at(0.5), all.at(0.99), 100*float64(all.sum(25))/float64(all.sum(0)), p99s[n/4], p99s[n/2], p99s[3*n/4])
			}
		}
		if f, err := os.OpenFile(os.Getenv("XOUT"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
			fmt.Fprintln(f, text)
			f.Close()
		}
	}
}
