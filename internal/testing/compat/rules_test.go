package compat

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

var keepRules = flag.String("keep-rules", "", "keep the folders of the second history, with a backup and exports, in this new folder")

const rulesFolders = "folders.tar.gz"

func TestArchivedRules(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for _, release := range must.Get(os.ReadDir("testdata/rules")) {
		t.Run(release.Name(), func(t *testing.T) {
			o := output(filepath.Join("testdata/rules", release.Name()))
			end := o.time().Sub(wallAt(0))
			checkRulesFolders(t, o.read(rulesFolders), end)
			for _, name := range outputFiles {
				t.Run(name, func(t *testing.T) { o.checkRulesLoad(t, name, end) })
			}
		})
	}
}

// checkRulesLoad restores a backup into a standby, or imports an export. Simulated nodes then count what was loaded.
func (o output) checkRulesLoad(t *testing.T, name string, end time.Duration) {
	loaded := historytest.Start(t, secret)
	loaded.Ahead = time.Until(o.time())
	defs := must.Get(featurefile.Parse("", latestRules()))
	if name == "backup" { // which has the rules
		defs, loaded.Map.Coverage = must.Get(featurefile.Parse("", []byte(rulesBeforeTheUpgrade))), region.NewStandby()
	}
	loaded.Map.Features = defs.WithFounding(loaded.Now())
	o.load(t, loaded, name, true)
	c := start(t, simfs.New(1), firstMap(t, "restored", loaded.Map.Features), end+time.Minute)
	c.importEvents(loaded.Log()...)
	c.checkRules("once it is loaded")
	since := time.UnixMilli(loaded.Map.Features.Feature("largest").Since())
	if strings.HasSuffix(string(o), "0.6") { // that release could overstate a since, so its copies vouch only for the time that they have whole
		if whole := o.time().Sub(since); whole < 0 || whole > time.Duration(loaded.Map.Features.Reach())*time.Millisecond+time.Minute {
			t.Errorf("the lifetime has every event for %v", whole)
		}
	} else if after := since.Sub(wallAt(end - rulesTake)); after < 0 || after > time.Minute {
		t.Errorf("the lifetime has every event from %v after the history began", after)
	}
	if count := loaded.Map.Tombstones.Len(); count != 1 {
		t.Errorf("it has %d tombstones", count)
	}
}

// To be kept, the history ends just now, so that real processes can go on from its folders.
func TestFreshRules(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	from := time.Minute
	if *keepRules != "" {
		from = time.Since(wallAt(rulesTake)).Truncate(time.Second)
	}
	disk := writeRulesHistory(t, from)
	packed := must.Get(pack(disk))
	checkRulesFolders(t, packed, from+rulesTake)
	if o := output(*keepRules); o != "" {
		writeFile(t, o.path(rulesFolders), packed)
		writeFile(t, o.path("time"), fmt.Append(nil, wallAt(from+rulesTake).UnixMilli()))
		o.writeFrom(t, serveFolders(t, disk))
	}
}

// serveFolders starts real nodes on the folders of simulated ones, and returns the address of one.
func serveFolders(t *testing.T, disk *simfs.FS) string {
	options := devcluster.Options{Nodes: 3, Dir: t.TempDir()}
	writeFile(t, filepath.Join(options.Dir, "credentials", security.SecretFile), []byte(secret))
	skipInit(t, options)
	for _, name := range disk.Files("/") {
		must.Succeed(t, vfs.With(disk, name, func(f vfs.File) error {
			writeFile(t, filepath.Join(options.Dir, name), must.Get(vfs.ReadAll(f)))
			return nil
		}))
	}
	return devtest.Start(t, options).Nodes[0].Addr
}

// checkRulesFolders also has the counts made again from the logs alone.
func checkRulesFolders(t *testing.T, packed []byte, end time.Duration) {
	disk, m := open(t, packed)
	if m.Active < version.Third || len(m.Epochs) == 0 || len(m.Coverage.Breaks) == 0 {
		t.Errorf("the map has version %d, the epochs %v and the breaks %v", m.Active, m.Epochs, m.Coverage.Breaks)
	}
	c := start(t, disk, m, end)
	c.checkLogsHaveTheNewFormats()
	c.checkRules("at the start")
	c.importOne(purchase("middle", 401, c.time().Add(-3*day))) // which is in the window, while the payment that hides it is not
	c.recompute()
	c.checkRules("after a replay of a pruned payment")
	c.checkAudits()

	disk, m = open(t, packed)
	for _, name := range disk.Files("/") {
		if inRuns, _ := filepath.Match("/n?/shards/?/views/runs/*", name); inRuns {
			must.Succeed(t, disk.Remove(name))
		}
	}
	start(t, disk, m, end).checkRules("without the runs")
}

// checkLogsHaveTheNewFormats makes sure that the counts rest on them.
func (c *testCluster) checkLogsHaveTheNewFormats() {
	seen := map[string]bool{}
	email, _ := c.nodes[0].Map().Features.FieldNumber("email")
	c.eachReplica(func(r *replica.Replica) {
		log, view := r.Inspector().Files.Log, must.Get(r.Inspector().Open(false))
		c.must(log.Scan(log.First(), log.Last(), func(e shardlog.Entry) error {
			seen["a cut"] = seen["a cut"] || len(e.Data) > 0 && e.Data[0] == entry.Cut
			return nil
		}))
		c.must(r.Inspector().Close(view, view.Rows(func(row *event.Row) error {
			switch e, id := &row.Event, string(row.Event.ID()); {
			case e.IsCarried():
				seen["a carried row"] = true
			case id == "first-1200":
				c.t.Error("the log still has the largest payment itself")
			case id == "middle-401" && !e.Identifiers.Has(email):
				seen["a pruned row"] = true
			case id == "imported-500":
				stamp, _ := e.Stamp()
				seen["an imported row's stamp"] = stamp.Imported
			}
			return nil
		})))
	})
	for _, what := range []string{"a cut", "a carried row", "a pruned row", "an imported row's stamp"} {
		if !seen[what] {
			c.t.Errorf("the logs lack %s", what)
		}
	}
}

func (c *testCluster) checkRules(when string) {
	c.t.Helper()
	const none = "none"
	c.coordinator.SetMap(c.nodes[0].Map())
	for card, want := range map[string]map[string]any{
		"4111-busy": {
			"auths": 31, "spend": 30*31/2 + 100 - 2 + 500, "previous": 29, "familiar": 2, "largest": 1200, "pair_auths": 10, "bin_auths": 30,
		},
		"5500-once":   {"auths": 0, "spend": 0, "previous": none, "familiar": 0, "largest": 777, "pair_auths": 0, "bin_auths": 0},
		"6011-erased": {"auths": 0, "spend": 0, "previous": none, "familiar": 0, "largest": none, "pair_auths": 0, "bin_auths": 0},
	} {
		maps.Copy(want, map[string]any{"domain_auths": 30, "logins": 2, "shop_auths": answer.Unavailable})
		var request intake.Request
		c.must(request.Read(c.nodes[0].Map().Features, hasher, &intake.Query{Fields: []intake.Field{
			intake.Text("card", card), intake.Text("device", "device-0"), intake.Text("email", "ada@example.com"), intake.Text("shop", "s"),
		}}))
		call, got := c.call(&coordinator.Call{Event: request.Encoded, Groups: request.Groups}), map[string]any{}
		for f, value := range request.Answers(&call.Values, call.AsOf) {
			if got[f.Name] = int(value.Value); value.Status != answer.OK {
				got[f.Name] = value.Status
			} else if value.Empty {
				got[f.Name] = none
			}
		}
		if !maps.Equal(got, want) {
			c.t.Errorf("%s, %s reads %v, want %v", when, card, got, want)
		}
	}
}

func wallAt(after time.Duration) time.Time { return time.UnixMilli(simhost.StartWall).Add(after) }
