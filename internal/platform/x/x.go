// Package x has the switches of a trial.
package x

import "os"

// On has the letters in X.
var On = func() (on [128]bool) {
	for _, c := range os.Getenv("X") {
		on[c] = true
	}
	return on
}()
