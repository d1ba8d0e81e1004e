package offheap

import (
	"sync/atomic"
	"unsafe"

	"example.com/velocity/internal/platform/spin"
	"example.com/velocity/internal/platform/thread"
)

const (
	pageSize = 4 << 10
	hugePage = 2 << 20
	// Other threads get the core after each touchStep.
	touchStep = 512 << 10

	// heapFirst is how much a process takes from the Go heap before it uses the region, so an idle one has no huge page.
	heapFirst = 2 << 20
	// The memory touched ahead is a share of what is in use, up to mostAhead.
	aheadShare = 8
	mostAhead  = 192 << 20
)

// A region hands out runs of pages from a range of addresses. It is safe for concurrent use.
type region struct {
	memory        []byte
	end           atomic.Int64 // of the huge pages that have ever been handed out
	touched       atomic.Int64
	changed       chan struct{}
	returnedBytes atomic.Int64
	returned      []int // huge pages, by their first bytes; only for watch

	mu       spin.Mutex
	fromHeap int
	freed    int // since watch was last told
	free     gaps
}

func newRegion(limit int) *region {
	memory := reserve(limit + hugePage)
	if memory == nil {
		return nil
	}
	preferHugePages(address(memory), uintptr(len(memory)))
	return &region{memory: alignedToHugePage(memory)[:limit/hugePage*hugePage], changed: make(chan struct{}, 1)}
}

func alignedToHugePage(memory []byte) []byte {
	return memory[-address(memory)%hugePage:]
}

func pagesIn(bytes int) int { return (bytes + pageSize - 1) / pageSize }

// take returns nil for what the Go heap should serve.
func (r *region) take(bytes int) unsafe.Pointer {
	if bytes < pageSize {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fromHeap < heapFirst {
		r.fromHeap += bytes
		return nil
	}
	for {
		if first, found := r.free.take(pagesIn(bytes)); found {
			if r.returnedBytes.Load() > 0 {
				r.noteChange()
			}
			return unsafe.Pointer(&r.memory[first*pageSize])
		}
		if int(r.end.Load())+bytes > len(r.memory) {
			return nil
		}
		r.extendLocked()
	}
}

func (r *region) extendLocked() {
	r.free.give(int(r.end.Load())/pageSize, hugePage/pageSize)
	r.end.Add(hugePage)
	r.noteChange()
}

func (r *region) noteChange() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// give ignores memory of the Go heap.
func (r *region) give(p unsafe.Pointer, bytes int) {
	offset := uintptr(p) - address(r.memory)
	if offset >= uintptr(len(r.memory)) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free.give(int(offset/pageSize), pagesIn(bytes))
	r.freed += bytes
	if r.freed >= leastKept {
		r.freed = 0
		r.noteChange()
	}
}

// watch follows the region's growth. Touching ahead takes the page faults, which can last milliseconds each, so that no request does.
func (r *region) watch(use Use, changed func()) {
	for was := int64(0); ; {
		<-r.changed
		if use != ForJobs {
			r.fit()
		}
		for at := r.touched.Load(); use != ForJobs && at < r.ahead(); at = r.touched.Add(hugePage) {
			touch(r.memory[at:][:hugePage])
		}
		if now := r.resident(); now != was {
			was = now
			changed()
		}
	}
}

func (r *region) resident() int64 {
	return max(r.touched.Load(), r.end.Load()) - r.returnedBytes.Load()
}

// touch faults pages in without changing them. MADV_POPULATE_WRITE would lock the whole address space, and the Go heap's
// growth, and so the loop, would wait for that.
func touch(memory []byte) {
	for at := 0; at < len(memory); at += pageSize {
		atomic.AddUint32((*uint32)(unsafe.Pointer(&memory[at])), 0)
		if at%touchStep == 0 {
			thread.Yield()
		}
	}
}

// ahead returns how far the region should be touched.
func (r *region) ahead() int64 {
	end := r.end.Load()
	if r.returnedBytes.Load() > 0 { // those pages come first
		return end
	}
	return min(end+min(end/aheadShare, mostAhead), int64(len(r.memory)))
}
