//go:build !linux

package thread

import "runtime"

func become(string, Class) {}
func makeOrdinary(int)     {}
func threadID() int        { return 1 }

// Yield lets another goroutine run.
func Yield() { runtime.Gosched() }

func shortenSlices() {}

func rename(int, string) {}
