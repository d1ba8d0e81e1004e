// Package descriptor reads and writes sockets that Go's poller doesn't know of. It works only on Linux.
package descriptor

// A Socket is the descriptor of a connection that never blocks.
type Socket int
