package inline

// Skipped returns a command that is complete, and has no values.
func Skipped() *Command { return &Command{passed: true} }

// Finish completes a command that is never issued, with values that needed no worker.
func (c *Command) Finish(values []byte) { c.Values, c.passed = values, true }
