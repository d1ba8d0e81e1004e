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

// A Keeper keeps a goroutine on some cores without locking it to a thread, for the reason that a thread.Tie doesn't.
type Keeper struct {
	Set
	thread int // zero for none
}

// Keep confines the caller's thread, and frees the one that it has left.
func (k *Keeper) Keep() {
	if len(k.Set) == 0 || k.thread == threadID() {
		return
	}
	k.Release()
	k.thread = threadID()
	confine(k.thread, k.Set)
}

// Release frees the thread.
func (k *Keeper) Release() {
	if k.thread != 0 {
		confine(k.thread, own())
	}
	k.thread = 0
}
