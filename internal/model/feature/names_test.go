package feature_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestADroppedFieldMakesRoomForAnother(t *testing.T) {
	withField := func(number int) *feature.Set { return file(t, fmt.Sprintf("card: key, f%d: key", number), count) }
	defs := withField(1)
	for number := 2; number < event.MaxFields; number++ {
		defs = evolve(t, defs, withField(number))
	}
	_, err := defs.Evolve(withField(event.MaxFields))
	if err != nil && !strings.Contains(err.Error(), "at most 64 fields") {
		t.Fatal(err)
	}
	knownbug.Shows(t, "a cluster takes 64 fields in its life", err)
}
