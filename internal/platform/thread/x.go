package thread

import (
	"os"
	"strings"
	"time"
)

var x = os.Getenv("X")

// X reports that a trial is on.
func X(letter byte) bool { return strings.IndexByte(x, letter) >= 0 }

var ordinarySlice time.Duration

func init() {
	if X('s') {
		ordinarySlice = 150 * time.Microsecond
		for _, thread := range allThreads() {
			schedule(thread, 0, ordinarySlice)
		}
	}
}
