//go:build !linux

package thread

import "runtime"

func become(string, Class) (revert func()) { return func() {} }

// Yield lets another goroutine run.
func Yield() { runtime.Gosched() }
