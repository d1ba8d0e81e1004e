package main

import (
	"fmt"

	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/disk/coldstore/pebblestore"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
)

type version interface {
	Get(key event.Hash, buf []byte) ([]byte, bool, error)
	Scan(visit func(event.Hash, []byte) error) error
	Release()
}

type writer interface {
	Put(key event.Hash, value []byte, expiresAt int64) error
	Commit(meta []byte) error
}

type engine interface {
	current() version
	newWriter() writer
	compact()
	memory() int64
	Close() error
}

// open starts an engine with memory for filters, indexes and cache together.
func open(name, dir string, memory int64) engine {
	if name == "segments" {
		probe := segments{must(coldstore.Open(coldstore.Config{FS: vfs.OS, Dir: dir}))}
		cache := coldstore.NewCache(memory - probe.memory())
		check(probe.Close())
		return segments{must(coldstore.Open(coldstore.Config{FS: vfs.OS, Dir: dir, Cache: cache}))}
	}
	var blockSize, level0Threshold int
	must(fmt.Sscanf(name, "pebble-%d-%d", &blockSize, &level0Threshold))
	return pebbles{must(pebblestore.Open(dir, memory, blockSize, level0Threshold))}
}

type segments struct{ *coldstore.Store }

func (s segments) current() version  { return s.Current() }
func (s segments) newWriter() writer { return s.NewWriter(nil) }
func (s segments) memory() int64     { return s.Stats().MemoryBytes }

func (s segments) compact() {
	for s.NeedsCompaction(0) {
		check(s.Compact(0, nil))
	}
}

type pebbles struct{ *pebblestore.Store }

func (p pebbles) current() version  { return p.Current() }
func (p pebbles) newWriter() writer { return p.NewWriter() }
func (p pebbles) memory() int64     { return must(p.MemoryBytes()) }
func (p pebbles) compact()          { p.Compact() }
