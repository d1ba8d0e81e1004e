// Package probe is scaffolding: it switches variants within a run, and times a call's stages under each.
package probe

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	_ "unsafe"
)

const (
	Sock = iota
	Queue
	Cluster
	Back
	Write
	Late
	Rx
	All
	stages
)

var names = [stages]string{"sock", "queue", "cluster", "back", "write", "late", "rx", "ALL"}

var (
	variants = strings.Split(os.Getenv("PROBE"), ",")
	current  atomic.Int32
	flags    atomic.Uint32
	counting atomic.Bool
	seen     atomic.Uint32
	hist     [12][stages][200]atomic.Uint32
	cpu      [12]time.Duration
	spans    [12]time.Duration
	Polled   = func() time.Duration { return 0 }
)

//go:linkname nanotime runtime.nanotime
func nanotime() int64

// Now is a clock.
func Now() time.Duration { return time.Duration(nanotime()) }

// On reports whether the present variant has a letter.
func On(letter byte) bool { return flags.Load()>>(letter-'a')&1 != 0 }

// Note counts one time in eight.
func Note(stage int, d time.Duration) {
	if stage != All && d&0x38 != 0 {
		return
	}
	if !counting.Load() {
		if stage == All || stage == Write {
			seen.Add(1)
		}
		return
	}
	hist[current.Load()][stage][min(int(20*math.Log2(1+float64(max(d, 0))/20e3)), 199)].Add(1)
}

// The sums.
const (
	Rounds = iota
	OwnWrites
	Sends
	Calls
)

var sums [12][4]struct {
	atomic.Int64
	_ [56]byte
}

// Each turn gives a cost for a call, of the front threads without their writes, and of the writes.
var costs [12][2][]float64

// Add adds to a sum.
func Add(sum int, d time.Duration) {
	if counting.Load() {
		sums[current.Load()][sum].Add(int64(d))
	}
}

func used() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(0, &u)
	return time.Duration(u.Utime.Nano()+u.Stime.Nano()) - Polled()
}

func init() {
	if os.Getenv("PROBE") == "" {
		return
	}
	go func() {
		turn, err := time.ParseDuration(os.Getenv("PROBE_TURN"))
		if err != nil {
			turn = 230 * time.Millisecond
		}
		busy, last := 0, used()
		for {
			time.Sleep(turn - time.Duration(time.Now().UnixNano())%turn)
			n, now := time.Now().UnixNano()/int64(turn), used()
			if counting.Load() {
				cpu[current.Load()] += now - last
				spans[current.Load()] += turn
				s, c := &sums[current.Load()], &costs[current.Load()]
				calls, own, sends := float64(s[Calls].Swap(0))*1e3, s[Rounds].Swap(0)-s[OwnWrites].Swap(0), s[Sends].Swap(0)
				if calls > 0 {
					c[0], c[1] = append(c[0], float64(own)/calls), append(c[1], float64(sends)/calls)
				}
			}
			last = now
			v := int(n) % len(variants)
			var f uint32
			for _, c := range variants[v] {
				if c >= 'a' {
					f |= 1 << (c - 'a')
				}
			}
			current.Store(int32(v))
			flags.Store(f)
			if seen.Swap(0) > uint32(turn/time.Millisecond) {
				busy++
			}
			counting.Store(time.Duration(busy)*turn > 3300*time.Millisecond)
			if counting.Load() && n%int64(max(time.Second/turn, 2)) == 0 {
				dump()
			}
		}
	}()
}

var lastTotal uint32

func dump() {
	var b strings.Builder
	var total uint32
	for v, name := range variants {
		fmt.Fprintf(&b, "%-3s cores %.2f", name, float64(cpu[v])/float64(spans[v]))
		for _, c := range costs[v] {
			if slices.Sort(c); len(c) > 0 {
				fmt.Fprintf(&b, " us %.2f/%.2f", c[len(c)/4], c[len(c)/2])
			}
		}
		for s := range stages {
			var n, sum uint32
			for i := range hist[v][s] {
				n += hist[v][s][i].Load()
			}
			if total += n; n == 0 {
				continue
			}
			qs, sep := []float64{.5, .9, .99}, " "+names[s]+" "
			for i := range hist[v][s] {
				for sum += hist[v][s][i].Load(); len(qs) > 0 && float64(sum) >= qs[0]*float64(n); qs = qs[1:] {
					fmt.Fprintf(&b, "%s%.0f", sep, 20*(math.Exp2((float64(i)+.5)/20)-1))
					sep = "/"
				}
			}
		}
		b.WriteByte('\n')
	}
	if total-lastTotal > 2000 {
		_ = os.MkdirAll("/dev/shm/probe", 0o777)
		_ = os.WriteFile(fmt.Sprintf("/dev/shm/probe/%s-%d", os.Args[1], os.Getpid()), []byte(b.String()), 0o666)
	}
	lastTotal = total
}
