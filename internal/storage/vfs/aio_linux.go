package vfs

import (
	"io/fs"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/descriptor"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/slowdisk"
)

// An aioWriter submits a write from the loop itself, by Linux's asynchronous I/O. The thread gets those that the kernel
// turns down because they would wait. On ext4, storing the file's new time can still wait for the journal, as the write
// would have to in any case. See journal/write-ahead-log.md.
type aioWriter struct {
	*threadWriter
	loop    host.Loop
	watcher host.Watcher
	done    func(error)
	context uintptr
	signal  descriptor.Socket // an eventfd
	path    string

	request  aioRequest
	requests [1]*aioRequest
	count    [8]byte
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
	done = slowdisk.Later(loop, done)
	w := &aioWriter{threadWriter: newThreadWriter(loop, done), loop: loop, done: done}
	w.watcher, _ = loop.(host.Watcher)
	if w.watcher == nil {
		return w.threadWriter
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return w.threadWriter
	}
	signal, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if w.signal, w.requests[0] = descriptor.Socket(signal), &w.request; err != nil || w.watcher.WatchSocket(signal, w.collect) != nil {
		w.release()
		return w.threadWriter
	}
	return w
}

func (w *aioWriter) Write(f File, p []byte, offset int64) {
	w.write.set(f, p, offset)
	if direct, ok := f.(selfSyncingFile); !ok || !w.submit(direct.osFile, p, offset) {
		w.wake()
	}
}

func (w *aioWriter) submit(f *osFile, p []byte, offset int64) (taken bool) {
	w.path, w.request = f.Name(), aioRequest{
		opcode: aioWrite, writeFlags: unix.RWF_NOWAIT, fd: uint32(f.fd), flags: aioSignals, signal: uint32(w.signal),
		buffer: uint64(uintptr(unsafe.Pointer(&p[0]))), length: uint64(len(p)), offset: uint64(offset),
	}
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
	return errno == 0
}

func (w *aioWriter) collect() {
	var event aioEvent
	_, _ = w.signal.Read(w.count[:]) // which only resets it
	events, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	switch errno := unix.Errno(-event.result); {
	case events != 1:
	case event.result == int64(w.request.length):
		w.done(nil)
	case event.result >= 0 || errno == unix.EAGAIN || errno == unix.EOPNOTSUPP: // it would have had to wait
		w.wake()
	default:
		w.done(&fs.PathError{Op: "write", Path: w.path, Err: errno})
	}
}

func (w *aioWriter) Close() {
	w.threadWriter.Close()
	w.watcher.Unwatch(int(w.signal))
	w.loop.Go(host.Urgent, w.release) // which takes milliseconds
}

func (w *aioWriter) release() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0)
	_ = w.signal.Close() // nothing was written to it
}
