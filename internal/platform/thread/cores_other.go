//go:build !linux

package thread

func ownCores() []int    { return nil }
func confine(int, []int) {}
func currentCore() int   { return 0 }
func allThreads() []int  { return nil }
func usageOf(int) usage  { return usage{} }
