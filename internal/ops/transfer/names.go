package transfer

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/velocity/internal/model/feature"
)

// Events name their fields and types by number. A cluster that goes back to older folders may give those numbers, and the version
// of its definitions, other meanings. So a chunk says what they meant to its sender.

var errOtherNames = errors.New("the cluster no longer has the fields and types that this command knew, " +
	"as when it has gone back to older folders; run the command again")

// namesOf returns the numbers of a schema's fields and types, and a digest of them.
func namesOf(s *feature.Schema) string {
	text := fmt.Appendf(nil, "%q", s.Types)
	for _, f := range s.Fields {
		text = fmt.Appendf(text, "%q %v %q %d %d", f.Name, f.Type, f.From, f.V4Bits, f.V6Bits)
	}
	return fmt.Sprintf("%d-%d-%.8x", len(s.Fields), len(s.Types), sha256.Sum256(text))
}

// checkNames returns an error unless the cluster still has the names that a chunk was encoded under. A chunk may give none.
func checkNames(own *feature.Schema, names string) error {
	if names == "" {
		return nil
	}
	var fields, types uint
	_, err := fmt.Sscanf(names, "%d-%d-", &fields, &types)
	if err != nil || fields > uint(len(own.Fields)) || types > uint(len(own.Types)) ||
		names != namesOf(&feature.Schema{Fields: own.Fields[:fields], Types: own.Types[:types]}) {
		return errOtherNames
	}
	return nil
}
