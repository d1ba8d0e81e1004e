package main

import (
	"strings"
	"testing"
)

func TestAnErasureTakesAnEmailAsOtherKeyboardsSentItToTheFirstRelease(t *testing.T) {
	t.Parallel()
	for given, sent := range map[string]string{
		"jos\u00e9":                        "jose\u0301",
		"\u13a0\u13a1\u13a2":               "\u13a0\uab71\uab72",
		strings.Repeat("\uab71\u13a1", 20): strings.Repeat("\u13a1", 40),
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, _ := restoreFirstRelease(t, sent+"@example.com")
			expectOutput(t, c, "export events", 0, `"fields":{"email":"`)
			expectOutput(t, c, "erase --yes --wait email="+given+"@example.com", 0)
			if kept := expectOutput(t, c, "export events", 0); strings.Contains(kept, `"fields":{"email":"`) {
				t.Errorf("%+q is still there: %s", sent, kept)
			}
		})
	}
}
