package thread

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

var gates [2]atomic.Pointer[chan struct{}]

func Pass(kind int) {
	if g := gates[kind].Load(); g != nil {
		<-*g
	}
}

func shut(kind int) func() {
	g := make(chan struct{})
	gates[kind].Store(&g)
	return func() { gates[kind].Store(nil); close(g) }
}

var loose atomic.Bool

func X() {
	if os.Getenv("X") == "" {
		return
	}
	modes := strings.Split(os.Getenv("X"), ",")
	all := ownCores()
	time.Sleep(18 * time.Second)
	for i := 0; ; i++ {
		time.Sleep(230 * time.Millisecond)
		mode := modes[i%len(modes)]
		has := func(c string) bool { return strings.Contains(mode, c) }
		began := time.Now()
		var undo []func()
		if has("j") {
			undo = append(undo, shut(0))
			time.Sleep(2 * time.Millisecond)
		}
		if has("u") {
			loose.Store(true)
			ts := allThreads()
			for _, t := range ts {
				if !has("k") || !tied.has(t) {
					confine(t, all)
				}
			}
			undo = append(undo, func() {
				loose.Store(false)
				for _, t := range ts {
					tied.place(t)
				}
			})
		}
		for c, n := range map[string]int{"6": 6, "7": 7, "8": 8} {
			if has(c) {
				was := runtime.GOMAXPROCS(n)
				undo = append(undo, func() { runtime.GOMAXPROCS(was) })
			}
		}
		if has("s") {
			open := shut(1)
			var once atomic.Bool
			o := func() {
				if !once.Swap(true) {
					open()
				}
			}
			go func() {
				for !marking() && !once.Load() {
					time.Sleep(50 * time.Microsecond)
				}
				for marking() {
					time.Sleep(50 * time.Microsecond)
				}
				o()
			}()
			undo = append(undo, o)
		}
		t1 := time.Now()
		if !has("n") {
			runtime.GC()
		}
		took := time.Since(t1)
		for i := len(undo) - 1; i >= 0; i-- {
			undo[i]()
		}
		fmt.Fprintln(os.Stderr, "XGC", mode, began.UnixMicro(), took.Microseconds())
	}
}
