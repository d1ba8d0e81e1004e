package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func parseWith[Command any](t *testing.T, settings string, args ...string) (*Command, error) {
	file := filepath.Join(t.TempDir(), "settings.yaml")
	must.Succeed(t, os.WriteFile(file, []byte(settings), 0o600))
	parsed, err := newParser().Parse(append(args, "--config", file))
	if err != nil {
		return nil, err
	}
	return parsed.Selected().Target.Addr().Interface().(*Command), nil
}

func TestTheSettingNullIsTakenAsWritten(t *testing.T) {
	for setting, want := range map[string][]string{
		`null: unknown`:            {"unknown"},
		`"null": [unknown, "a,b"]`: {"unknown", "a,b"},
		`null: NULL`:               {"NULL"},
		`null: [null, ~, NA]`:      {"null", "~", "NA"},
		`null:`:                    nil,
		`null: []`:                 nil,
	} {
		if c, err := parseWith[importCommand](t, setting, "import", "-"); err != nil || !slices.Equal(c.Null, want) {
			t.Errorf("%s: got %+v, %v", setting, c, err)
		}
	}
}

func TestEachItemOfAListIsAValue(t *testing.T) {
	if c, err := parseWith[devCommand](t, "cpus: [0-5, 6-11]", "dev"); err != nil || !slices.Equal(c.CPUs, []string{"0-5", "6-11"}) {
		t.Errorf("got %+v, %v", c, err)
	}
	c, err := parseWith[importCommand](t, "ignore: [&name null, *name]\nscale: [a=2, b=3]", "import", "-")
	if err != nil || !slices.Equal(c.Ignore, []string{"null", "null"}) || c.Scale["a"] != 2 || c.Scale["b"] != 3 {
		t.Errorf("got %+v, %v", c, err)
	}
}

func TestWhatYAMLDoesNotReadAsTextIsRefused(t *testing.T) {
	for setting, want := range map[string]string{
		"scale: {amount: 2}": "NAME=VALUE",
		"ignore: [a, [b]]":   "a list of values",
		"null: !missing":     "in quotes",
		"null: [NA, !none ]": "in quotes",
		"~: unknown":         "unknown, or only for the command line: ~",
		"null: a\nnull: b":   "already defined",
	} {
		if _, err := parseWith[importCommand](t, setting, "import", "-"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", setting, err)
		}
	}
}

func TestAnEmptySettingIsUnset(t *testing.T) {
	t.Setenv("VELOCITY_DEFAULT_DATA_DIR", "/data")
	c, err := parseServe(t, "name: n1\ndata-dir: \"\"\ntls-dir: ''\ninsecure: ''\n")
	if err != nil || c.DataDir != "/data" || c.TLSDir != "" {
		t.Errorf("got %+v, %v", c, err)
	}
}

func TestAnEmptyVariableIsUnset(t *testing.T) {
	for _, name := range []string{"FEATURES", "TLS_DIR", "INSECURE", "CLUSTER", "NAME"} {
		t.Setenv("VELOCITY_"+name, "")
	}
	if c, err := parseServe(t, "name: n1\ndata-dir: /data\n"); err != nil || c.TLSDir != "" || c.Cluster != "velocity" || c.Name != "n1" {
		t.Errorf("got %+v, %v", c, err)
	}
}

func TestTheTokenComesFromTheFirstSourceThatHasItInEitherForm(t *testing.T) {
	file := filepath.Join(t.TempDir(), "token")
	must.Succeed(t, os.WriteFile(file, []byte("in-a-file\n"), 0o600))
	forms := []struct{ flag, value, token string }{{"token", "as-text", "as-text"}, {"token-file", file, "in-a-file"}}
	sources := []string{"flag", "VELOCITY_", "file", "VELOCITY_DEFAULT_"}
	for i, first := range sources {
		for _, second := range sources[i+1:] {
			for winner := range forms {
				t.Run(first+" "+forms[winner].flag+" over "+second, func(t *testing.T) {
					args, settings := []string{"status"}, ""
					for source, form := range map[string]int{first: winner, second: 1 - winner} {
						switch f := forms[form]; source {
						case "flag":
							args = append(args, "--"+f.flag, f.value)
						case "file":
							settings = f.flag + ": " + f.value
						default:
							t.Setenv(source+strings.ToUpper(strings.ReplaceAll(f.flag, "-", "_")), f.value)
						}
					}
					c, err := parseWith[statusCommand](t, settings, args...)
					must.Succeed(t, err)
					if _, token, err := c.credentials(); token != forms[winner].token {
						t.Errorf("got %q, %v", token, err)
					}
				})
			}
		}
	}
}
