package stream

import "sync/atomic"

// largestParcel keeps the sending of one to a few microseconds.
const largestParcel = 4 << 10

// A parcel is a stream's output, packed so that any thread may send it. Until it is unpacked, the stream neither writes nor closes.
type parcel struct {
	state atomic.Uint32
	data  *[]byte // nil unless it is packed
	err   error
}

// The states of a parcel.
const (
	sent uint32 = iota
	offered
	sending
)

// pack reports false if only the stream's own thread can write the output.
func (s *Stream) pack() bool {
	if s.parcel.data != nil || !s.open() || s.Behind() || len(s.output) == 0 || len(s.output) > largestParcel {
		return false
	}
	*s.lent = s.output
	s.parcel.data, s.output, s.lent = s.lent, nil, nil
	s.parcel.state.Store(offered)
	return true
}

// sendParcel reports whether there was one that no thread had begun. Any thread may call it.
func (s *Stream) sendParcel() bool {
	if !s.parcel.state.CompareAndSwap(offered, sending) {
		return false
	}
	s.Footprints.Writing.Fetch()
	_, s.parcel.err = s.text.Write(*s.parcel.data)
	s.parcel.state.Store(sent)
	return true
}

// unpack sends the parcel if no other thread has begun to, and reports false while one is at it.
func (s *Stream) unpack() (done bool) {
	data := s.parcel.data
	if data == nil {
		return true
	}
	if !s.sendParcel() && s.parcel.state.Load() != sent {
		return false
	}
	s.Fail(s.parcel.err)
	s.parcel.data, s.kept = nil, s.socket.unsent()
	s.progress.Wrote++
	giveBack(data, *data)
	return true
}

// A shelf lists the streams that have parcels. One thread puts them there, and any takes them.
type shelf struct {
	taken, put atomic.Uint64
	streams    [256]atomic.Pointer[Stream]
}

func (sh *shelf) len() int { return int(sh.put.Load() - sh.taken.Load()) }

func (sh *shelf) room() int { return len(sh.streams) - sh.len() }

func (sh *shelf) add(s *Stream) {
	sh.streams[sh.put.Load()%uint64(len(sh.streams))].Store(s)
	sh.put.Add(1)
}

// Step implements thread.Chore. It sends the oldest parcel.
func (sh *shelf) Step() bool {
	for next := sh.taken.Load(); next < sh.put.Load(); next = sh.taken.Load() {
		s := sh.streams[next%uint64(len(sh.streams))].Load()
		if sh.taken.CompareAndSwap(next, next+1) && s.sendParcel() {
			return true
		}
	}
	return false
}
