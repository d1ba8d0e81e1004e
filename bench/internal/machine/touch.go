package machine

import (
	"context"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TouchMemory uses most of the free memory once. A virtual machine's first use of a page waits for its host, which
// a server that has run for a while no longer does.
func TouchMemory(ctx context.Context) error {
	const step = 256 << 20
	info, err := os.ReadFile("/proc/meminfo")
	if err != nil {
		return err
	}
	steps := int(number(field(string(info), "MemFree"))<<10) / 8 * 7 / step
	memory, err := unix.Mmap(-1, 0, max(steps, 1)*step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(memory) }()   // it is mapped
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // small pages are only slower
	var touchers errgroup.Group
	touchers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range steps {
		touchers.Go(func() error {
			for at := i * step; at < (i+1)*step && ctx.Err() == nil; at += os.Getpagesize() {
				memory[at] = 1
			}
			return context.Cause(ctx)
		})
	}
	return touchers.Wait()
}
