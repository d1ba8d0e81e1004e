// Package trial switches between variants while a load runs. See journal/backed-up-sockets.md.
package trial

import (
	"os"
	"sync/atomic"
	"time"
)

var on atomic.Uint64

func init() {
	file := os.Getenv("TRIAL")
	go func() {
		for ; file != ""; time.Sleep(20 * time.Millisecond) {
			text, _ := os.ReadFile(file)
			var letters uint64
			for _, letter := range text {
				letters |= 1 << (letter % 64)
			}
			on.Store(letters)
		}
	}()
}

// On reports whether the file that $TRIAL names has a letter.
func On(letter byte) bool { return on.Load()>>(letter%64)&1 != 0 }
