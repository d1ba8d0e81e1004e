package importer

import (
	"context"
	"regexp"
	"slices"
	"sync"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/ops/formats/source"
)

// plainLetter is any that spells no boolean, as f, n, t and y do.
var plainLetter = regexp.MustCompile(`^(?i)[a-eg-mo-su-xz]$`)

// hasLetters reports whether a label is a plain letter anywhere in the input, so that its t and f are letters too.
// Files are searched once for each label. Of a pipe, only the batch at hand and the first can be seen.
func (r *run) hasLetters(ctx context.Context, label string, batch source.Batch, rows []source.Row) bool {
	if r.rowsHaveLetters(label, batch, rows) || batch.FirstRows != nil && r.rowsHaveLetters(label, batch, batch.FirstRows()) {
		return true
	}
	return slices.ContainsFunc(r.inputs, func(in input) bool {
		return in.letters != nil && in.letters.once(label, func() bool { return r.fileHasLetters(ctx, label, in) })
	})
}

// letterSearches remember which labels of a file have letters.
type letterSearches struct {
	mu    sync.Mutex
	found map[string]bool
}

func (s *letterSearches) once(label string, search func() bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, done := s.found[label]; !done {
		s.found[label] = search()
	}
	return s.found[label]
}

// fileHasLetters leaves errors for the reading that loads the file.
func (r *run) fileHasLetters(ctx context.Context, label string, in input) bool {
	file, err := (&source.Input{Path: in.Path}).Open(r.Reading.Source)
	if err != nil {
		return false
	}
	defer file.Close()
	for ctx.Err() == nil {
		if batch, err := file.Next(); err != nil {
			break
		} else if batch.Size > 0 && r.rowsHaveLetters(label, batch, batch.Rows()) {
			return true
		}
	}
	return false
}

// rowsHaveLetters passes over what is no event, such as a total.
func (r *run) rowsHaveLetters(label string, batch source.Batch, rows []source.Row) bool {
	reader := newRowReader(r)
	reader.begin(batch)
	for _, c := range reader.unsureColumns() {
		c.booleans = booleans{}
	}
	isLetter := func(f intake.Field) bool { return f.Name() == label && plainLetter.MatchString(f.Written()) }
	return slices.ContainsFunc(rows, func(row source.Row) bool {
		parsed, _, err := reader.read(&row)
		return err == nil && !parsed.Time.IsZero() && slices.ContainsFunc(parsed.Fields, isLetter)
	})
}
