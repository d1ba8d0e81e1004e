package intake_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestACompactCopyIsSmallAndEncodesAlike(t *testing.T) {
	defs, hasher, now := featurefile.Reference(), event.NewHasher([]byte("secret")), time.Now()
	padding := strings.Repeat(" ", 60_000)
	for _, field := range defs.Fields {
		for _, value := range []string{padding, padding + "7", "10.1.2.3" + padding, strings.Repeat("0", 60_000) + "7", strings.Repeat("a", 60_000)} {
			if field.From != "" {
				continue
			}
			e := intake.Event{ID: "a", Type: "auth", Time: now, Fields: []intake.Field{intake.Text(field.Name, value)}}
			var kept intake.EventCopy
			kept.SetCompact(&e, defs)
			var first, again intake.Request
			must.Succeed(t, first.Record(defs, hasher, &e, now.UnixMilli()))
			must.Succeed(t, again.Record(defs, hasher, &kept.Event, now.UnixMilli()))
			if kept.Size() > 500 || !slices.Equal(first.Encoded, again.Encoded) {
				t.Errorf("a copy with a long %s takes %d bytes, and is %x in place of %x", field.Name, kept.Size(), again.Encoded, first.Encoded)
			}
		}
	}
}
