package main

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAListIsRefusedIfATokenEndsInAFieldsName(t *testing.T) {
	_, err := new(listFlags).read(strings.NewReader("card\ngiftcard\n"), featurefile.Reference(), false)
	knownbug.Shows(t, "a sound list is taken for joined ones", err)
}
