// Package x has the switches of a trial.
package x

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// On has the letters in X.
var On = func() (on [128]bool) {
	for _, c := range os.Getenv("X") {
		on[c] = true
	}
	return on
}()

// Variant changes five times a second with X=v.
var Variant atomic.Int64
var Spent [8][2]struct {
	atomic.Int64
	_ [56]byte
}

func init() {
	if On['v'] {
		go func() {
			for n := 0; ; n++ {
				Variant.Store(int64(n % 4))
				time.Sleep(53 * time.Millisecond)
				if n%120 == 119 {
					for i := range 4 {
						fmt.Fprint(os.Stderr, " VAR ", Spent[i][0].Swap(0)/1e6, "/", Spent[i][1].Swap(0)/1e6)
					}
					fmt.Fprintln(os.Stderr)
				}
			}
		}()
	} else if On['w'] {
		Variant.Store(3)
	}
}
