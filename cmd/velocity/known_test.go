package main

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAListIsRefusedIfATokenEndsInAFieldsName(t *testing.T) {
	_, err := new(listFlags).read(strings.NewReader("card\ngiftcard\n"), featurefile.Reference(), false)
	knownbug.Shows(t, "a sound list is taken for joined ones", err)
}

func TestKnownBugSomeJoinedListsPassForOne(t *testing.T) {
	for bug, list := range map[string]string{
		"a shorter card and ip are as long as the others":   strings.Repeat("4000000000000001\n", 25) + "30569309025904" + "ip\n192.0.2.1\n",
		"a shorter card and card are as long as the others": strings.Repeat("4000000000000000001\n", 25) + "378282246310005" + "card\n4111111111111111\n",
		"the cell below ip is no address":                   "t1\nt2" + "ip\nunknown\n192.0.2.1\n",
	} {
		var broken error
		if _, err := new(listFlags).read(strings.NewReader("card\n"+list), featurefile.Reference(), false); err == nil {
			broken = errors.New("the lists were read as one")
		}
		knownbug.Shows(t, bug, broken)
	}
}
