//go:build !linux

package offheap

// reserve leaves tables on the Go heap, as only Linux has the huge pages that make a region pay.
func reserve(int) []byte { return nil }

func preferHugePages(_, _ uintptr) {}

func preferSmallPages(_, _ uintptr) {}

func giveBack([]byte) {}
