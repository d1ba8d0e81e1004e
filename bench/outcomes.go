package main

import (
	_ "embed"
	"os"
	"path/filepath"
)

// outcomeWords are the words of a case that send outcomes, with their forms in velocity load.
var outcomeWords = map[string]string{"outcomes": "own-event", "outcomes-same-id": "same-id", "outcomes-at-once": "with-event"}

//go:embed outcomes.yaml
var outcomeFeatures []byte

func (s *subject) outcomeFeaturesFile() string { return filepath.Join(s.scratch, "outcomes.yaml") }

func (s *subject) writeOutcomeFeatures() error {
	return os.WriteFile(s.outcomeFeaturesFile(), outcomeFeatures, 0o600)
}

// featuresOf returns a set-up's feature file, or nothing for the reference features.
func (s *subject) featuresOf(wanted setup) string {
	if wanted.outcomes && s.Features == "" {
		return s.outcomeFeaturesFile()
	}
	return s.Features
}
