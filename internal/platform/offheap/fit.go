package offheap

import (
	"slices"
	"unsafe"
)

// leastKept bytes of a region's free huge pages aren't returned.
const leastKept = 4 * hugePage

const pagesPerHuge = hugePage / pageSize

// fit keeps about as many free huge pages at hand as are touched ahead. It returns the others to the system, and takes
// them back before they are needed. Records and their index fill a young node's memory, and must later leave most of it to filters.
func (r *region) fit() {
	kept := int(max(min(r.resident()/aheadShare, mostAhead), leastKept) / hugePage)
	for at, found := r.takeSurplus(kept); found; at, found = r.takeSurplus(kept) {
		giveBack(r.memory[at:][:hugePage])
		r.returned = append(r.returned, at)
		r.returnedBytes.Add(hugePage)
	}
	slices.Sort(r.returned)
	for len(r.returned) > 0 && r.freeHugePages() < kept/2 {
		at := r.returned[0]
		r.returned = r.returned[1:]
		r.returnedBytes.Add(-hugePage)
		touch(r.memory[at:][:hugePage])
		r.give(unsafe.Pointer(&r.memory[at]), hugePage)
	}
}

func (r *region) freeHugePages() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	count, _ := r.free.aligned(pagesPerHuge)
	return count
}

// takeSurplus takes the highest free huge page, if there are more than some.
func (r *region) takeSurplus(kept int) (at int, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.returnedBytes.Load() > 0 && r.end.Load() < r.touched.Load() { // it has stopped growing
		r.extendLocked()
	}
	count, last := r.free.aligned(pagesPerHuge)
	if count <= kept {
		return 0, false
	}
	r.free.cut(last, pagesPerHuge)
	return last * pageSize, true
}
