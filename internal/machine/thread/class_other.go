//go:build !linux

package thread

import "runtime"

func become(string, Class) {}

// Yield lets another goroutine run.
func Yield() { runtime.Gosched() }
