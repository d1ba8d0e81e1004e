package host

// Going through bytesPerStep of rows takes about 100 µs.
const bytesPerStep = 16 << 10

// InSteps returns what a job calls after each piece of rows. That calls pace once they make up a step.
// A piece may be one row, and on crowded cores each call of pace can cost milliseconds.
func InSteps(pace func() error) (after func(rows []byte) error) {
	unpaced := 0
	return func(rows []byte) error {
		if unpaced += len(rows); unpaced < bytesPerStep {
			return nil
		}
		unpaced = 0
		return pace()
	}
}
