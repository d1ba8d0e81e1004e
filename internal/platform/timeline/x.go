package timeline

import (
	"os"
	"strings"
	"time"
)

var x = os.Getenv("X")

// X reports whether a trial is on.
func X(letter byte) bool { return strings.IndexByte(x, letter) >= 0 }

// Pick chooses by a trial.
func Pick[T any](letter byte, on, off T) T {
	if X(letter) {
		return on
	}
	return off
}

var alternates, never = X('a') && !X('M') && !X('R'), X('h') || X('o')

// Helps alternates with a, and is false with h or o.
func Helps() bool { return !never && (!alternates || time.Now().UnixMilli()/250%2 == 0) }

// Half reports that a trial alternates, and is on now.
func Half(letter byte) bool { return X(letter) && time.Now().UnixMilli()/250%2 == 0 }
