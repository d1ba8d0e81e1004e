// Package xp is a trial's probe.
package xp

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

//go:linkname nanotime runtime.nanotime
func nanotime() int64

//go:linkname Entersyscallblock runtime.entersyscallblock
func Entersyscallblock()

//go:linkname Exitsyscall runtime.exitsyscall
func Exitsyscall()

// Variants take turns, by a clock that all processes share. The environment names them for each of the two loads.
var (
	variants       = strings.Split(os.Getenv("VX"), ",")
	turn     int64 = 1700e6
)

func init() {
	if !slices.Contains(os.Args, "--blocking") {
		variants, turn = strings.Split(os.Getenv("VY"), ","), 370e6
	}
}

func Variant() int          { return int(nanotime() / turn % int64(len(variants))) }
func On(letter string) bool { return strings.Contains(variants[Variant()], letter) }

func Now() int32           { return int32(nanotime() / 1000) }
func At(t time.Time) int32 { return Now() - int32(time.Since(t)/time.Microsecond) }
func GC() bool             { return writeBarrier.enabled }

type Row struct {
	T     [10]int32
	GC    bool
	V     uint8
	Sends uint8
}

var (
	rows    []Row
	n       atomic.Int64
	Arrived atomic.Int32
)

func Init(most int) {
	b, _ := syscall.Mmap(-1, 0, most*int(unsafe.Sizeof(Row{})), 3, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	rows = unsafe.Slice((*Row)(unsafe.Pointer(&b[0])), most)
	clear(rows)
	if p := os.Getenv("VX_PROF"); p != "" {
		time.AfterFunc(4*time.Second, func() {
			f, _ := os.Create(fmt.Sprint(p, os.Getpid()))
			pprof.StartCPUProfile(f)
			time.Sleep(4 * time.Second)
			pprof.StopCPUProfile()
		})
	}
	if p := os.Getenv("VX_TRACE"); p != "" {
		time.AfterFunc(4*time.Second, func() {
			f, _ := os.Create(fmt.Sprint(p, os.Getpid()))
			trace.Start(f)
			time.Sleep(2 * time.Second)
			trace.Stop()
		})
	}
}

func Add(r *Row) {
	if i := n.Add(1) - 1; int(i) < len(rows) {
		rows[i] = *r
	}
}

func taken() []Row { return rows[:min(int(n.Load()), len(rows))] }

func Save() {
	if all := taken(); len(all) > 0 {
		os.WriteFile(fmt.Sprintf("/dev/shm/xp-%d-%d", os.Getppid(), os.Getpid()), unsafe.Slice((*byte)(unsafe.Pointer(&all[0])), len(all)*int(unsafe.Sizeof(Row{}))), 0o600)
	}
}

func Dump() {
	all := taken()
	names := []string{"ALL", "spawn", "start", "prep", "flush", "cluster", "resume", "check"}
	files, _ := filepath.Glob(fmt.Sprintf("/dev/shm/xp-%d-*", os.Getpid()))
	for _, f := range files {
		b, _ := os.ReadFile(f)
		os.Remove(f)
		all = append(all, unsafe.Slice((*Row)(unsafe.Pointer(&b[0])), len(b)/int(unsafe.Sizeof(Row{})))...)
		names = []string{"ALL", "pipe", "send", "sock", "gather", "cluster", "mail", "write", "unread", "done"}
	}
	if len(all) == 0 {
		return
	}
	out := os.Stderr
	if p := os.Getenv("VX_OUT"); p != "" {
		out, _ = os.OpenFile(p, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	}
	last := len(names) - 1
	t0 := all[0].T[0] + 3e6
	all = slices.DeleteFunc(all, func(r Row) bool { return r.T[0]-t0 < 0 })
	gcms := map[int32]bool{}
	for _, r := range all {
		if r.GC {
			for t := r.T[0] / 1000; t <= r.T[last]/1000+2; t++ {
				gcms[t] = true
			}
		}
	}
	for v, flags := range variants {
		var set []Row
		var inGC, outGC []int32
		hedged, over, cycles := 0, 0, 0
		var slow [10]int64
		seen := map[int32]bool{}
		turns := map[int32][]int32{}
		for _, r := range all {
			if int(r.V) != v {
				continue
			}
			set = append(set, r)
			took := r.T[last] - r.T[0]
			turns[r.T[0]/370000] = append(turns[r.T[0]/370000], took)
			if ms := r.T[0] / 1000; gcms[ms] {
				inGC = append(inGC, took)
				if !gcms[ms-1] && !seen[ms] {
					seen[ms] = true
					cycles++
				}
			} else {
				outGC = append(outGC, took)
			}
			if r.Sends > 1 {
				hedged++
			}
			if took > 2000 {
				over++
				worst := 1
				for k := 1; k <= last; k++ {
					if r.T[k]-r.T[k-1] > r.T[worst]-r.T[worst-1] {
						worst = k
					}
				}
				slow[worst]++
			}
		}
		if len(set) == 0 {
			continue
		}
		var p99s []int32
		for _, d := range turns {
			if slices.Sort(d); len(d) > 2000 {
				p99s = append(p99s, d[len(d)*99/100])
			}
		}
		pct := func(d []int32) string {
			if slices.Sort(d); len(d) == 0 {
				return "-"
			}
			return fmt.Sprintf("%d/%d/%d", d[len(d)/2], d[len(d)*9/10], d[len(d)*99/100])
		}
		share := func(k int) float64 { return 100 * float64(k) / float64(len(set)) }
		s := fmt.Sprintf("XP %-3s >2ms %.1f%% turnp99 %s", flags, share(over), pct(p99s))
		if len(files) > 0 {
			var own, owns []int32
			byTurn := map[int32][]int32{}
			for _, r := range set {
				took := r.T[7] - r.T[1] + r.T[9] - r.T[8]
				own, byTurn[r.T[0]/370000] = append(own, took), append(byTurn[r.T[0]/370000], took)
			}
			for _, d := range byTurn {
				if slices.Sort(d); len(d) > 2000 {
					owns = append(owns, d[len(d)*99/100])
				}
			}
			s += fmt.Sprintf(" OWN %s turnp99 %s", pct(own), pct(owns))
			s += fmt.Sprintf(" hedged %.2f%%", share(hedged))
		} else {
			s += fmt.Sprintf(" gc %d %.1f%% %s nogc %s", cycles, share(len(inGC)), pct(inGC), pct(outGC))
		}
		d := make([]int32, len(set))
		for k, name := range names {
			for i, r := range set {
				if k == 0 {
					d[i] = r.T[last] - r.T[0]
				} else {
					d[i] = r.T[k] - r.T[k-1]
				}
			}
			s += fmt.Sprintf(" %s %s", name, pct(d))
			if k > 0 && len(files) > 0 {
				s += fmt.Sprintf("(%d%%)", 100*slow[k]/int64(max(over, 1)))
			}
		}
		fmt.Fprintln(out, s)
	}
}

// Collapse puts the process's anonymous memory on huge pages.
func Collapse() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		var mode string
		if fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); mode == "rw-p" && len(strings.Fields(line)) >= 5 && !strings.Contains(line, "/") && to-from >= 2<<20 && to-from < 90<<20 {
			syscall.RawSyscall(syscall.SYS_MADVISE, from, to-from, 14)
			syscall.RawSyscall(syscall.SYS_MADVISE, from, to-from, 25)
		}
	}
}
