//go:build !linux

package security

// A writerWatch sees no writer on other systems.
type writerWatch struct{}

func watchWriters(string) *writerWatch { return nil }

func (*writerWatch) writing() bool { return false }
