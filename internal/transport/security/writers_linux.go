package security

import (
	"bytes"
	"encoding/binary"
	"runtime"

	"golang.org/x/sys/unix"
)

// A writerWatch tells whether a program on this machine has begun to write the tokens, and has yet to close them.
type writerWatch struct {
	events  int // an inotify descriptor
	opened  int
	written bool
}

// watchWriters returns nil if the kernel won't watch the folder. A nil watch sees no writer.
func watchWriters(dir string) *writerWatch {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &writerWatch{events: events}
	runtime.AddCleanup(w, func(fd int) { _ = unix.Close(fd) }, events) // nothing was written to it
	if _, err := unix.InotifyAddWatch(events, dir, unix.IN_OPEN|unix.IN_MODIFY|unix.IN_CLOSE|unix.IN_MOVE|unix.IN_DELETE); err != nil {
		return nil
	}
	return w
}

func (w *writerWatch) writing() bool {
	if w == nil {
		return false
	}
	for buffer := make([]byte, 4096); ; {
		size, err := unix.Read(w.events, buffer)
		if err != nil {
			return w.written
		}
		for rest := buffer[:size]; len(rest) > 0; {
			var e unix.InotifyEvent
			head, _ := binary.Decode(rest, binary.NativeEndian, &e) // the kernel gives only whole events
			if name := bytes.TrimRight(rest[head:][:e.Len], "\x00"); len(name) == 0 || string(name) == TokensFile {
				w.note(e.Mask)
			}
			rest = rest[head+int(e.Len):]
		}
	}
}

func (w *writerWatch) note(event uint32) {
	switch event {
	case unix.IN_OPEN:
		w.opened++
	case unix.IN_CLOSE_NOWRITE:
		w.opened = max(w.opened-1, 0)
	case unix.IN_MODIFY: // setting a closed file's time gives one too
		w.written = w.written || w.opened > 0
	case unix.IN_OPEN | unix.IN_ISDIR, unix.IN_CLOSE_NOWRITE | unix.IN_ISDIR:
	default: // the file was closed or replaced, or events were lost
		w.opened, w.written = 0, false
	}
}
