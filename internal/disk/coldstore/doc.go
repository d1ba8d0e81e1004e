// Package coldstore keeps a map from 96-bit hashes to byte strings on disk, for 3 to 4 bytes of RAM a key.
// Values of over 200 bytes add about 1 more for each 200.
//
// A store is a short list of immutable segments, each sorted by key. A [Writer] adds one, together with the
// caller's meta, in one atomic step, and [Store.Compact] merges them. Reads go through a [Version], which never
// changes. A read asks three things in turn:
//
//  1. the store's presence filter, which ends the search for nearly every key never seen;
//  2. the store's part of the node's [Cache];
//  3. each segment's filter, and then one small block of the file whose filter matches.
//
// The package starts no goroutine and reads no clock. docs/formats/segments.md describes the files.
package coldstore
