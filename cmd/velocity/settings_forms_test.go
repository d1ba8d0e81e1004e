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

func TestPastedSettingsAreRefusedWithTheCause(t *testing.T) {
	for cause, text := range map[string]string{
		"code fences":     "```yaml\nname: n1\ndata-dir: /data\n```\n",
		"no-break spaces": "name:\u00a0n1\ndata-dir:\u00a0/data\n",
	} {
		if _, err := parseServe(t, text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", cause, err)
		}
	}
}
