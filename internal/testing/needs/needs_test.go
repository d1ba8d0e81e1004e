package needs

import "testing"

type outcome struct{ skipped, failed bool }

func (*outcome) Helper()        {}
func (o *outcome) Skip(...any)  { o.skipped = true }
func (o *outcome) Fatal(...any) { o.failed = true }

func TestAMissingProgramFailsATestOnlyWhereEverythingMustRun(t *testing.T) {
	FullRun(t)
	for setting, want := range map[string]outcome{"": {skipped: true}, "1": {failed: true}} {
		t.Setenv(Everything, setting)
		var missing, found outcome
		Program(&missing, "no such program")
		if path := Program(&found, "no such program", "sh"); missing != want || found != (outcome{}) || path == "" {
			t.Errorf("with %q, a missing program gave %+v, and one at %q %+v", setting, missing, path, found)
		}
	}
}
