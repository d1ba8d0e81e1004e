package vfs

// shrinkStep is small enough that freeing it holds up other writes for no longer than a sync does.
const shrinkStep = 512 << 10

// Shrink empties a file that has been removed, calling pace between small steps. It spares one that has a hard link, such as a backup's.
// Where freed blocks are discarded at once, freeing a large file whole stalls the disk for everyone.
func Shrink(f File, pace func()) error {
	if f.HasMoreNamesThan(0) {
		return nil
	}
	size, err := f.Size()
	for err == nil && size > 0 {
		size = max(0, size-shrinkStep)
		err = f.Truncate(size)
		pace()
	}
	return err
}
