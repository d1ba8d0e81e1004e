package feature_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// Nodes of different releases compare digests of this text, so even the order of its keys must stay.
const storedSet = `{"version":9,"id_memory_ms":86400000,"lean":true,"fields":[],"types":["auth"],"features":[],"families":[],` +
	`"additions":[{"version":2,"first_field":0,"first_type":0,"at_ms":1}],"fields_by_type":{"auth":{"card":2}},"expired":{"auth":3},` +
	`"former_id_memory_ms":4,"log_from_ms":5,"completed":true,"waived":{"gaps":{"types":{"auth":6}},"for":{"f/00000000":6}},` +
	`"restoring":[7],"unrestored_ms":8,"unrestored_as_of_ms":9,"unrestored_row_ms":10,"unproven":[11],"settled":12,` +
	`"backfilling":true,"progress":13,"resumes":8,"respelled_ms":14,"refilling":true,"routing":{"final":2},` +
	`"skips":[{"after":3,"before":5,"fields":0,"types":1}],"fenced":6,"renewed_for":[15],"renewed_in":7}`

func TestStoredDefinitionsAreWrittenBackAsTheSameBytes(t *testing.T) {
	var defs feature.Set
	must.Succeed(t, json.Unmarshal([]byte(storedSet), &defs))
	if written := must.Get(json.Marshal(&defs)); string(written) != storedSet {
		t.Errorf("got  %s\nwant %s", written, storedSet)
	}
}

// A later release may have more kinds.
func TestStoredDefinitionsWithAnUnknownKindAreRefused(t *testing.T) {
	stored := string(must.Get(json.Marshal(featurefile.Reference())))
	odd := strings.Replace(stored, fmt.Sprintf(`"kind":%d`, feature.Sum), fmt.Sprintf(`"kind":%d`, feature.KindCount), 1)
	if err := json.Unmarshal([]byte(odd), new(feature.Set)); err == nil {
		t.Error("they were taken")
	}
}
