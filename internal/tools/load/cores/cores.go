// Package cores keeps the generator's polling threads apart. Left to itself, the kernel often has two of them share a core
// for tens of milliseconds while another is idle.
package cores

import "runtime"

// A Set is some of the process's cores. An empty one confines nothing.
type Set []int

// Divide returns the process's cores in so many parts, which are empty if there are too few.
func Divide(parts int) []Set {
	all, divided := own(), make([]Set, parts)
	for i := 0; i < parts && parts <= len(all); i++ {
		divided[i] = all[i*len(all)/parts : (i+1)*len(all)/parts]
	}
	return divided
}

// During confines the caller while it runs f. A process that f starts stays confined.
func (s Set) During(f func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer confine(threadID(), own())
	confine(threadID(), s)
	f()
}
