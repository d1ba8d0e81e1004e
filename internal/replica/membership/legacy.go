package membership

import (
	"slices"
	"sort"

	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
)

// mostTermsSearched bounds the time that ListResumes adds to a start.
const mostTermsSearched = 1024

// ListResumes fills in the resumes of a state from release 0.4, which listed none. It finds those that the log still has, as
// far as that can be read. Each resume begins a term. It blocks.
func (s *State) ListResumes(log *shardlog.Log) {
	first := log.First()
	if len(s.Resumes) > 0 || s.ResumesFrom > log.State().Commit { // a borrowed state may be of other entries
		return
	}
	for range mostTermsSearched {
		if s.ResumesFrom < first || len(s.Resumes) == mostResumes {
			return
		}
		term, _ := log.Term(s.ResumesFrom)
		start := first + uint64(sort.Search(int(s.ResumesFrom-first), func(i int) bool {
			earlier, _ := log.Term(first + uint64(i))
			return earlier >= term
		}))
		if log.Scan(start, start, func(stored shardlog.Entry) error {
			e, err := raft.DecodeEntry(stored)
			if err == nil && entry.KindOf(e) == entry.Founding {
				s.Resumes = slices.Insert(s.Resumes, 0, resumeIn(e))
			}
			return err
		}) != nil {
			return
		}
		s.ResumesFrom = start - 1
	}
}
