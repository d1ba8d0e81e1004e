//go:build !linux

package vfs

import "example.com/velocity/internal/platform/host"

// Other systems are for development, and get no control over the page cache.

func (o osFS) OpenDirect(path string) (File, error) { return o.Open(path) }

func (osFS) NewWriter(loop host.Loop, done func(error)) Writer { return newThreadWriter(loop, done) }

func (*osFile) ReadCachedAt([]byte, int64) error { return ErrWouldBlock }
func (*osFile) ExpectRandomReads()               {}
func (*osFile) WriteOut(_, _ int64) error        { return nil }
func (*osFile) Forget(_, _ int64)                {}
func (*osFile) Evict()                           {}

// SyncFileSystem does nothing here.
func SyncFileSystem(string) error { return nil }
