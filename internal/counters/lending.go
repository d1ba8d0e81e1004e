package counters

import (
	"path/filepath"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/storage/vfs"
)

// A Loan is the saved runs and id files of one moment, for another replica to copy. They stay until Release.
type Loan struct {
	Manifest runs.Manifest
	Files    []vfs.Listed
	retained fold.Files
}

// Lend returns a loan of what a restart would find now.
func (s *Store) Lend() *Loan {
	f := s.catalog.saved.Retain()
	return &Loan{runs.ManifestOf(f.Runs, s.catalog.amended, f.IDs.Encode()), slices.Concat(f.IDs.Listed(), f.Runs.Listed()), f}
}

// Release may be called more than once.
func (n *Loan) Release() {
	n.retained.Release()
	n.retained = fold.Files{}
}

// CheckFile reads one of a loan's files, or a copy of it, and returns vfs.ErrDamaged if it finds a wrong checksum. It blocks.
func CheckFile(file vfs.File, listed vfs.Listed, of runs.Manifest, pace func()) error {
	if filepath.Ext(listed.Name) == runs.IDFileSuffix {
		return tiers.Check(file, listed.Name, of.IDs(), pace)
	}
	return runs.Check(file, listed, pace)
}
