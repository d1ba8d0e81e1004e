package intake_test

import (
	"errors"
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// Only a replica could say that later definitions have a feature of the field.
func TestKnownBugAReadWithoutFeaturesAsksNoReplica(t *testing.T) {
	defs := must.Get(featurefile.Parse("test", []byte("fields: {card: key, till: key}\nfeatures: [{name: n, events: auth, by: card, window: 1m}]")))
	var r intake.Request
	err := r.Read(defs, event.NewHasher([]byte("secret")), &intake.Query{Fields: []intake.Field{intake.Text("till", "1")}})
	var broken error
	if err == nil && r.Families == 0 {
		broken = errors.New("the read succeeds, and goes to no shard")
	}
	knownbug.Shows(t, "a read under earlier definitions returns no feature", broken)
}
