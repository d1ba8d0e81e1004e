package inline

// Skipped returns a command that is complete, and has no values.
func Skipped() *Command { return &Command{passed: true} }
