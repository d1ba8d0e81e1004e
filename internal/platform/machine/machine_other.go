//go:build !linux

package machine

import (
	"errors"
	"syscall"
)

// Memory returns the size of a small laptop, as only Linux is asked for the real one.
func Memory() int64 { return 8 << 30 }

// ReadCPU returns zeros, as only Linux is asked.
func ReadCPU() CPUTotals { return CPUTotals{} }

// Pin fails, as only Linux can confine a process to some CPUs.
func Pin([]int) error { return errors.New("pinning to CPUs needs Linux") }

// ChildAttributes puts a child in a process group of its own.
func ChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
