package vfs

import "unsafe"

// BlockSize is the most that a disk may damage around an interrupted write, and the unit of direct I/O.
const BlockSize = 4096

// AlignedBuffer returns an empty slice that starts on a BlockSize boundary.
func AlignedBuffer(capacity int) []byte {
	buf := make([]byte, capacity+BlockSize)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) % BlockSize)
	return buf[skip : skip : skip+capacity]
}
