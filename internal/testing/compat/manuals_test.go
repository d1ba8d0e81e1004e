package compat

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
)

var (
	commandLine = regexp.MustCompile(`(?m)^ *(?:\$ )?(curl [^'\n]*'[^']*'|velocity [^#&\n]*[^#&\s])`)
	featureFile = regexp.MustCompile("```yaml\n([^`]*\nfeatures:\n[^`]*)```")
	goExample   = regexp.MustCompile("```go\n([^`]*)```")
	wholeFile   = regexp.MustCompile(`(?s)(.+)`)

	// Other commands need other machines, or run for long. Those are only parsed.
	runsHere = regexp.MustCompile(`^(curl (-s http://)?127\.0\.0\.1:7400/|velocity (accept-loss|audit|backtest|certs|erase|explain|export|features|import|init|recompute|status|top))`)
	// An erasure without --yes only says what would go.
	preview = regexp.MustCompile(`^velocity erase \S+=\S+( --every-field)?$`)
)

// examples returns what a pattern captures in some files of any release, without repeats.
func examples(t *testing.T, pattern *regexp.Regexp, globs ...string) (all []string) {
	for _, release := range devtest.Releases {
		for _, glob := range globs {
			for _, path := range must.Get(filepath.Glob(filepath.Join(release.Source(t), glob))) {
				text := strings.ReplaceAll(string(must.Get(os.ReadFile(path))), "\\\n", " ")
				for _, match := range pattern.FindAllStringSubmatch(text, -1) {
					all = append(all, match[1])
				}
			}
		}
	}
	if len(all) == 0 {
		t.Fatalf("nothing matches %v", pattern)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func TestEarlierManualsFeatureFilesAreAccepted(t *testing.T) {
	t.Parallel()
	for _, text := range slices.Concat(examples(t, featureFile, "docs/features.md"), examples(t, wholeFile, "examples/features/*.yaml")) {
		if result := devtest.Run(t, "features", "check", writeFile(t, filepath.Join(t.TempDir(), "features.yaml"), []byte(text))); result.Code != 0 {
			t.Errorf("%s\n%s", result.Stderr, text)
		}
	}
}

// readersFiles makes the files that the manuals take their reader to have.
const readersFiles = `
printf 'id,type,time,card,amount\nh-1,auth,%s,tok_4242,5\n' "$NOW" | tee history.csv bad.csv > since.csv
printf 'id,type,time,card,is_fraud\nh-1,auth,%s,tok_4242,0\n' "$NOW" > labelled.csv
printf '{"id": "h-2", "type": "auth", "time": "%s", "fields": {"card": "tok_4242"}}\n' "$NOW" | gzip > more.jsonl.gz
printf 'card\ntok_1\n' > requests.csv
awk '1; /^fields:/ { print "  outcome: label" }
  END { print "  - { name: card_spend_32d, events: [auth], by: [card], window: 32d, bucket: 15m, sum: amount }" }
' "$FEATURES" | tee features.yaml new-rule.yaml > longer-windows.yaml
touch run.jsonl
velocity certs --dir creds --peers "$PEERS"
touch creds/record.token
velocity features apply features.yaml
velocity import history.csv
curl -s 127.0.0.1:7400/v1/events -d '{"id": "order-60", "type": "auth", "fields": {"card": "tok_60"}}'
velocity export events -o backup.parquet
velocity export events --arrived -o events.parquet
`

func TestEarlierManualsCommandsRun(t *testing.T) {
	t.Parallel()
	needs.Program(t, "curl")
	lines := examples(t, commandLine, "README.md", "docs/*.md")
	addr, dir := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0].Addr, t.TempDir()
	now := time.Now().UTC().Format(time.RFC3339)
	readersOwn := strings.NewReplacer("127.0.0.1:7400", addr, "2027-01-05T14:16:39.417Z", now, "2027-01-09T05:00:00Z", now, "$peers", "$PEERS", "order-60 card=tok_4242", "order-60 card=tok_60",
		"2841007316", `"$(curl -s `+addr+`/v1/features | grep -om1 '"version": *[0-9]*' | tr -dc 0-9)"`)
	shell := func(script string) ([]byte, error) {
		script = readersOwn.Replace(script)
		const programs = `velocity() { "$BINARY" "$@"; }; curl() { command curl --noproxy '*' --fail --retry 6 "$@"; }; `
		command := exec.CommandContext(devtest.Context(t), "sh", "-ec", programs+script)
		command.Dir, command.Env = dir, append(os.Environ(), "BINARY="+devtest.Binary(t), "VELOCITY_ADDR="+addr, "XDG_CACHE_HOME="+dir, "NOW="+now,
			"PEERS=n1="+addr, "FEATURES="+must.Get(filepath.Abs("../../model/feature/featurefile/tallowmere.yaml")))
		return command.CombinedOutput()
	}
	if output, err := shell(readersFiles); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	type row struct {
		ID   string `parquet:"id"`
		Time string `parquet:"time"`
		Card string `parquet:"card"`
	}
	must.Succeed(t, parquet.WriteFile(writeFile(t, filepath.Join(dir, "auths/type=auth/outcome=declined/0.parquet"), nil), []row{{"h-3", now, "tok_3"}}))
	if _, err := shell("velocity serve --no-such-flag --help"); err == nil {
		t.Fatal("--help doesn't check the other flags")
	}
	for _, line := range lines {
		if strings.HasPrefix(line, "curl") && strings.Contains(line, "https://") { // it calls the reader's own cluster or balancer
			continue
		}
		if strings.HasPrefix(line, "curl") && !runsHere.MatchString(line) {
			t.Fatalf("%s would leave this machine", line)
		} else if !runsHere.MatchString(line) || strings.Contains(line, "--addr") {
			line, _, _ = strings.Cut(line, " >")
			line += " --help"
		}
		if strings.HasPrefix(line, "velocity certs") {
			line = `cd "$(mktemp -d ./certs.XXXXXX)"; ` + line
		}
		if output, err := shell(line); preview.MatchString(line) != (err != nil) || err != nil && !strings.Contains(string(output), "--yes") {
			t.Errorf("%s: %v\n%s", line, err, output)
		}
	}
}

// exampleProgram declares what the examples take for granted, and calls each.
const exampleProgram = `package main

import ("context"; "time"; "example.com/velocity/client")

func main() {
	c, err := client.Dial(context.Background(), client.Options{Addrs: []string{"127.0.0.1:7400"}})
	event, results := client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Text("card", "c")}}, make(chan *client.Call, 99)
	for _, example := range []func(context.Context) error{%s} {
		if err == nil {
			err = example(context.Background())
		}
	}
	if err != nil {
		panic(err)
	}
}`

// They allow a call 10 ms, so its outcome isn't judged.
func TestEarlierManualsGoExamplesRun(t *testing.T) {
	t.Parallel()
	var functions strings.Builder
	for _, example := range examples(t, goExample, "docs/go-client.md") {
		if strings.HasPrefix(example, "Windows:") { // it is only a part of an event
			example = "customersMidnight := time.Now()\n_ = client.Event{" + example + "}\n"
		}
		fmt.Fprintf(&functions, "func(ctx context.Context) error {\n%s_ = err\nreturn nil},", example)
	}
	addr := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0].Addr
	program := strings.ReplaceAll(fmt.Sprintf(exampleProgram, &functions), "127.0.0.1:7400", addr)
	if output, err := exec.CommandContext(t.Context(), "go", "run", writeFile(t, filepath.Join(t.TempDir(), "main.go"), []byte(program))).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s\n%s", err, output, program)
	}
}
