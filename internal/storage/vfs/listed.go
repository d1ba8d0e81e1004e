package vfs

// Listed is a file that never changes, as its folder's manifest knows it.
type Listed struct {
	Name string
	// ID tells it from any other file that has had its name, on any node.
	ID   uint64
	Size int64
}
