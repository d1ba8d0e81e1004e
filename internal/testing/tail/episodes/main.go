// Episodes groups a timeline's slow requests, and says what began each group. It is a trial.
package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unsafe"

	tl "example.com/velocity/internal/platform/timeline"
)

type mark struct {
	tl.Mark
	p int
}

func (m mark) from() time.Duration { return m.At - m.Took }

const milli = time.Millisecond

func ms(d time.Duration) float64 { return float64(d) / 1e6 }

func name(m mark) string {
	switch m.Kind {
	case tl.JournalWrite:
		return "disk"
	case tl.Collection:
		return "gc"
	case tl.Yield:
		return "yield"
	case 31:
		return string([]byte{byte(m.Subject >> 8), byte(m.Subject)}) + []string{"", "Mv"}[m.Size]
	case 32:
		return fmt.Sprint("allot", m.Subject, "/", m.Size)
	case tl.CallerTurn, tl.LoopTurn, tl.WorkerTurn, tl.JudgeTurn:
		n := "F"
		if m.Kind == tl.LoopTurn {
			n = "L"
		}
		if m.Kind == tl.WorkerTurn || m.Kind == tl.JudgeTurn {
 n = "W"
}
		switch ran := 3*time.Duration(m.Subject) > 2*m.Took; {
		case !ran && m.Slept > 0:
			return n + "slept"
		case !ran && m.Displaced > 0:
			return n + "displ"
		case m.Size > 4:
			return n + "fault"
		case !ran:
			return n + "stol"
		}
		return n + "work"
	}
	return ""
}

func main() {
	files, _ := filepath.Glob(os.Args[1] + "/*")
	var slow, other, worked []mark
	nodes := 0
	for _, path := range files {
		f, _ := os.Open(path)
		buf := new([4096]tl.Mark)
		var own []mark
		p := 0
	read:
		for {
			if _, err := io.ReadFull(f, unsafe.Slice((*byte)(unsafe.Pointer(buf)), unsafe.Sizeof(*buf))); err != nil {
				break
			}
			for _, m := range buf {
				if m.Kind == 0 {
					break read
				}
				if m.Kind == tl.JournalWrite && p == 0 {
					nodes++
					p = nodes
				}
				if m.Kind > tl.Answered && (m.Kind != tl.JournalWrite || m.Took > 800*time.Microsecond) {
					own = append(own, mark{Mark: m})
				}
			}
		}
		var s []mark
		for _, m := range own {
			m.p = p
			if m.Kind == 30 {
				s = append(s, m)
			} else if m.Kind == tl.Worked {
				worked = append(worked, m)
			} else if name(m) != "" {
				other = append(other, m)
			}
		}
		if len(s) > 0 && (len(slow) == 0 || s[0].At > slow[0].At) {
			slow = s
		}
	}
	if len(slow) == 0 {
		return
	}
	slices.SortFunc(slow, func(a, b mark) int { return cmp.Compare(a.from(), b.from()) })
	zero, end := slow[0].from()-time.Duration(slow[0].Subject), slow[len(slow)-1].At
	other = slices.DeleteFunc(other, func(m mark) bool { return m.At < zero || m.At > end+50*milli })
	count, sum := map[string]int{}, map[string]time.Duration{}
	for _, m := range other {
		if m.Took > milli || m.Kind == tl.Collection || m.Kind == 32 {
			count[name(m)]++
			sum[name(m)] += m.Took
		}
	}
	var busy [32]time.Duration
	for _, m := range worked {
		if m.At > zero && m.At < end && m.p > 0 {
			busy[m.Subject] += m.Took
		}
	}
	span := float64(end-zero) * 3
	fmt.Printf("F%.2f L%.2f W%.2f", float64(busy[tl.CallerTurn])/span, float64(busy[tl.LoopTurn])/span, float64(busy[tl.WorkerTurn]+busy[tl.JudgeTurn])/span)
	for _, n := range slices.Sorted(maps.Keys(count)) {
		if sum[n] > 8*milli || n == "gc" || n[0] == 'a' {
			fmt.Printf(" %s:%d/%.0f", n, count[n], ms(sum[n]))
		}
	}
	var lost []float64
	for _, g := range other {
		if g.Kind == tl.Collection && g.p > 0 {
			var sum time.Duration
			for _, m := range other {
				if m.Kind == 31 && m.p == g.p && name(m)[0] == 'f' && m.At > g.At-40*milli && m.from() < g.At+8*milli {
					sum += m.Took
				}
			}
			lost = append(lost, ms(sum)/2)
		}
	}
	if slices.Sort(lost); len(lost) > 0 {
		fmt.Printf(" gcgap%.1f/%.1f", lost[len(lost)/2], lost[len(lost)-1])
	}
	type episode struct {
		n             int
		from, to, max time.Duration
		text          string
	}
	var all []*episode
	for _, m := range slow {
		if len(all) == 0 || m.from() > all[len(all)-1].to+milli {
			all = append(all, &episode{from: m.from()})
		}
		e := all[len(all)-1]
		e.n, e.to, e.max = e.n+1, m.from(), max(e.max, m.Took)
	}
	blame := map[string]int{}
	for _, e := range all {
		longest := map[string]mark{}
		gc := false
		for _, m := range other {
			if m.Kind == tl.Collection {
				gc = gc || m.At > e.from-5*milli && m.At < e.from+40*milli
			} else if m.At > e.from && m.from() < e.from+2*milli {
				if k := fmt.Sprint(name(m), m.p); m.Took >= longest[k].Took {
					longest[k] = m
				}
			}
		}
		keys := slices.SortedFunc(maps.Keys(longest), func(a, b string) int { return cmp.Compare(longest[b].Took, longest[a].Took) })
		class := "none"
		if len(keys) > 0 {
			class = name(longest[keys[0]])
		}
		if gc {
			class, e.text = "gc", " GC"
		}
		blame[class] += e.n
		for _, k := range keys[:min(len(keys), 4)] {
			e.text += fmt.Sprintf(" %s=%.1f", k, ms(longest[k].Took))
		}
	}
	fmt.Printf("\nslow %d:", len(slow))
	for _, n := range slices.Sorted(maps.Keys(blame)) {
		if blame[n]*30 > len(slow) {
			fmt.Printf(" %s %d%%", n, 100*blame[n]/len(slow))
		}
	}
	slices.SortFunc(all, func(a, b *episode) int { return cmp.Compare(b.max, a.max) })
	for _, e := range all[:min(len(all), 4)] {
		fmt.Printf("\n%.2fs+%.0f n%d max%.1f%s", (e.from - zero).Seconds(), ms(e.to-e.from), e.n, ms(e.max), e.text)
	}
	fmt.Println()
	w := slices.MaxFunc(slow, func(a, b mark) int { return cmp.Compare(a.Took, b.Took) })
	slices.SortFunc(other, func(a, b mark) int { return cmp.Compare(a.from(), b.from()) })
	for _, m := range other {
		if m.At > w.from()-60*milli && m.from() < w.At && (m.Took > 3*milli || m.Kind == tl.Collection || m.Kind == 32) {
			fmt.Printf(" %.0f:%s=%.0f", ms(m.from()-w.from()), name(m), ms(m.Took))
		}
	}
	fmt.Println()
}
