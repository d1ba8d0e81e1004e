package main

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestLimitAListThatRunsOnIntoAnotherHidesItsLastCard(t *testing.T) {
	t.Parallel()
	var broken error
	if _, err := new(listFlags).read(strings.NewReader("card\ntok_1\ntok_2"+"device\nd1\n"), featurefile.Reference(), false); err == nil {
		broken = errors.New("the cards tok_2device and d1 are erased in the place of the card tok_2 and the device d1")
	}
	knownbug.Limit(t, "a list without its last line end hides the header of the next", broken, "tok_2device and d1 are erased")
}
