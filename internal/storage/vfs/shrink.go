package vfs

// shrinkStep is small enough that freeing it holds up other writes for no longer than a sync does.
const shrinkStep = 512 << 10

// Shrink empties a file that is being thrown away, calling pace between small steps.
// Where freed blocks are discarded at once, freeing a large file whole stalls the disk for everyone.
func Shrink(f File, pace func()) error {
	size, err := f.Size()
	for err == nil && size > 0 {
		size = max(0, size-shrinkStep)
		err = f.Truncate(size)
		pace()
	}
	return err
}
