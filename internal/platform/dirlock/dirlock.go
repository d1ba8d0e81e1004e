// Package dirlock keeps two processes from using one folder. A lock ends with its process, however that ends.
package dirlock

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	fileName = "LOCK"
	// patience covers a process that was just killed, and is still giving back its memory.
	patience   = 3 * time.Second
	retryEvery = 10 * time.Millisecond
)

// Outwait tries to take something again for as long as a process that was just killed may still hold it.
func Outwait(try func() (held bool)) {
	for deadline := time.Now().Add(patience); try() && time.Now().Before(deadline); {
		time.Sleep(retryEvery)
	}
}

// Acquire locks a folder until the result is closed.
func Acquire(dir string) (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(dir, fileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	Outwait(func() bool {
		err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		return err != nil
	})
	if err == nil {
		return file, nil
	}
	_ = file.Close()
	if pid := Holder(dir); pid != 0 {
		return nil, fmt.Errorf("%s is in use by process %d", dir, pid)
	}
	return nil, fmt.Errorf("locking %s: %w", dir, err)
}

// Holder returns the id of the process that has a folder locked, or zero.
// The holder itself must not ask, because closing any descriptor of the file ends its lock.
func Holder(dir string) int {
	file, err := os.Open(filepath.Join(dir, fileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}
