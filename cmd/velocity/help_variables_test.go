package main

import (
	"strings"
	"testing"
)

func TestTheHelpNamesVariablesThatAreNotSet(t *testing.T) {
	t.Setenv("VELOCITY_DATA_DIR", "")
	var help strings.Builder
	parser := newParser()
	parser.Stdout, parser.Exit = &help, func(int) {}
	_, _ = parser.Parse([]string{"serve", "--help"}) // it goes on past the help, since it can't exit
	if !strings.Contains(help.String(), "$VELOCITY_DATA_DIR") {
		t.Errorf("the help is:\n%s", &help)
	}
}
