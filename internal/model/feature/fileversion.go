package feature

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// FileVersion is the version that users see: a checksum of what File says, in any order.
// Unlike Version, it stays the same through fences, reshardings and regroupings.
func (r *Rules) FileVersion() uint32 {
	lines := slices.Sorted(strings.Lines(r.File()))
	sum := sha256.Sum256([]byte(strings.Join(lines, "")))
	return binary.BigEndian.Uint32(sum[:])
}
