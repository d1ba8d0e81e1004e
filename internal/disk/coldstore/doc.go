// Package coldstore keeps a map from 96-bit hashes to byte strings on disk, for 2.5 to 4 bytes of RAM a key.
//
// A store is a short list of immutable segments, each sorted by key. A [Writer] adds one, together with the
// caller's meta, in one atomic step, and [Store.Compact] merges them. Reads go through a [Version], which never
// changes. Each segment has a filter in RAM, so a stored key costs one small read and an absent key almost never
// any. A [Cache], shared by a node's stores, saves that read for the values that fit in it.
//
// The package starts no goroutine and reads no clock. docs/formats/segments.md describes the files.
package coldstore
