package shardlog

import "sync/atomic"

// An Archive is the work on a log's full files, each of which it replaces by another with the same entries, or edited ones.
// It is safe for concurrent use, and replaces one file at a time. Its parts are in seal.go, pack.go, prune.go and free.go.
type Archive struct {
	replacer
	packer
	pruner
	unlinked
	patch atomic.Pointer[[]Entry] // of a Mend
}

// A replacer writes files again.
type replacer struct {
	log     *Log
	sealing atomic.Bool // set while full files are being replaced
}

// A packer gathers files into segments.
type packer struct {
	*replacer
	draft   atomic.Pointer[draft]
	waiting atomic.Pointer[[]*draft]
}

// A pruner writes old segments again with less.
type pruner struct {
	*replacer
	pruned atomic.Pointer[prunedDraft]
}

func (a *Archive) init(l *Log) {
	a.log, a.packer.replacer, a.pruner.replacer, a.options = l, &a.replacer, &a.replacer, &l.options
}
