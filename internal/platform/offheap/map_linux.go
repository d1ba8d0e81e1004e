package offheap

import "syscall"

// reserve returns addresses that take no memory until they are touched, or nil.
func reserve(bytes int) []byte {
	memory, err := syscall.Mmap(-1, 0, bytes, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		return nil
	}
	return memory
}

// advise may be refused, which is only slower.
func advise(from, size, advice uintptr) {
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, from, size, advice)
}

func preferHugePages(from, size uintptr)  { advise(from, size, syscall.MADV_HUGEPAGE) }
func preferSmallPages(from, size uintptr) { advise(from, size, syscall.MADV_NOHUGEPAGE) }

func giveBack(memory []byte) { advise(address(memory), uintptr(len(memory)), syscall.MADV_DONTNEED) }
