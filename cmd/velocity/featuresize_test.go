package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestCheckRefusesDefinitionsThatAreTooLargeToApply(t *testing.T) {
	text := []byte("fields: {card: key}\nfeatures:\n")
	for i := range 400 {
		text = fmt.Appendf(text, "- {name: f%d, events: auth, by: card, window: day, timezone: Europe/London}\n", i)
	}
	var check featuresCheckCommand
	check.File = filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(check.File, text, 0o600))
	if err := check.Run(); !strings.Contains(fmt.Sprint(err), "calendar windows") {
		t.Errorf("got %v", err)
	}
}
