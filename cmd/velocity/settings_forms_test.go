package main

import (
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestSettingsMeanWhatTheyDoInYAML(t *testing.T) {
	c, err := parseServe(t, "---\nname: &name n1\ndata-dir: /data\ncluster:\ntls-dir: null\nsecret-file: ~\nzone: *name\n---\n")
	must.Succeed(t, err)
	if c.Cluster != "velocity" || c.TLSDir != "" || c.SecretFile != "" || c.Zone != "n1" {
		t.Errorf("got %+v", c)
	}
}

func TestSettingsInASecondDocumentAreNotDropped(t *testing.T) {
	if _, err := parseServe(t, "name: n1\ndata-dir: /data\n---\nshards: 4\n"); err == nil || !strings.Contains(err.Error(), "second YAML document") {
		t.Errorf("got %v", err)
	}
}
