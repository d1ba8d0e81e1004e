//go:build !linux

package cores

func own() Set         { return nil }
func threadID() int    { return 0 }
func confine(int, Set) {}
