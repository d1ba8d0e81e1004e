package vfs

import (
	"io/fs"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/host"
)

// An aioWriter submits a write from the loop itself, by Linux's asynchronous I/O, which saves waking a thread twice.
//
// A write that changes metadata could block the loop, so the thread gets it. The kernel turns most of those down when
// asked not to wait. But ext4 stores a file's new time regardless, which may wait for its journal. That time moves with
// the coarse clock, so the first write of each tick goes to the thread. See journal/write-ahead-log.md.
type aioWriter struct {
	thread  *threadWriter
	loop    host.Loop
	done    func(error)
	context uintptr
	signal  int // an eventfd
	request aioRequest

	stamped   *osFile // its time is stampedAt, or later
	stampedAt unix.Timespec
}

// aioRequest is the kernel's struct iocb, on a little-endian machine.
type aioRequest struct {
	_                      uint64
	_, writeFlags          uint32
	opcode, _              uint16
	fd                     uint32
	buffer, length, offset uint64
	_                      uint64
	flags, signal          uint32
}

// aioEvent is the kernel's struct io_event.
type aioEvent struct{ _, _, result, _ int64 }

const (
	aioWrite   = 1 // IOCB_CMD_PWRITE
	aioSignals = 1 // IOCB_FLAG_RESFD
)

// NewWriter uses the thread alone where there is no asynchronous I/O, or the machine's allowance of it is used up.
func (osFS) NewWriter(loop host.Loop, done func(error)) Writer {
	w := &aioWriter{thread: newThreadWriter(loop, done), loop: loop, done: done}
	watcher, ok := loop.(host.Watcher)
	if !ok {
		return w.thread
	}
	var err error
	if w.signal, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return w.thread
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = unix.Close(w.signal)
		return w.thread
	}
	watcher.Watch(w.signal, w.collect)
	return w
}

func (w *aioWriter) Write(f File, p []byte, offset int64) {
	w.thread.write.set(f, p, offset)
	if direct, ok := f.(selfSyncingFile); !ok || w.needsStamp(direct.osFile) || !w.submit(direct.fd, p, offset) {
		w.thread.wake()
	}
}

// needsStamp reports whether a write would change the file's time, and takes it that one follows.
func (w *aioWriter) needsStamp(f *osFile) bool {
	former, formerTick := w.stamped, w.stampedAt
	w.stamped = f
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_REALTIME_COARSE, uintptr(unsafe.Pointer(&w.stampedAt)), 0)
	return f != former || w.stampedAt != formerTick
}

func (w *aioWriter) submit(fd int, p []byte, offset int64) (taken bool) {
	w.request = aioRequest{
		opcode: aioWrite, writeFlags: unix.RWF_NOWAIT, fd: uint32(fd), flags: aioSignals, signal: uint32(w.signal),
		buffer: uint64(uintptr(unsafe.Pointer(&p[0]))), length: uint64(len(p)), offset: uint64(offset),
	}
	requests := [1]*aioRequest{&w.request}
	_, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&requests)))
	return errno == 0
}

func (w *aioWriter) collect() {
	var event aioEvent
	events, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	switch errno := unix.Errno(-event.result); {
	case events != 1:
	case event.result == int64(w.request.length):
		w.done(nil)
	case event.result >= 0 || errno == unix.EAGAIN || errno == unix.EOPNOTSUPP: // it would have had to wait
		w.thread.wake()
	default:
		w.done(&fs.PathError{Op: "write", Path: w.stamped.Name(), Err: errno})
	}
}

func (w *aioWriter) Close() {
	w.thread.Close()
	w.loop.(host.Watcher).Unwatch(w.signal)
	w.loop.Go(host.Urgent, func() { // this takes milliseconds
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0)
		_ = unix.Close(w.signal)
	})
}
