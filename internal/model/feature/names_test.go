package feature_test

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestLimitADroppedFieldMakesNoRoomForAnother(t *testing.T) {
	withField := func(number int) *feature.Set { return file(t, fmt.Sprintf("card: key, f%d: key", number), count) }
	defs := withField(1)
	for number := 2; number < event.MaxFields; number++ {
		defs = evolve(t, defs, withField(number))
	}
	_, err := defs.Evolve(withField(event.MaxFields))
	knownbug.Limit(t, "a cluster takes 64 fields in its life", err, "at most 64 fields")
}
