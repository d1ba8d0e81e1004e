package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestAPromotionThatLacksOnlyErasuresAdvisesARestore(t *testing.T) {
	t.Parallel()
	source, dir, place := devtest.Start(t, devcluster.Options{Nodes: 1}), t.TempDir(), t.TempDir()
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "credentials"), 0o700))
	must.Succeed(t, os.Link(source.CredentialsFile(security.SecretFile), filepath.Join(dir, "credentials", security.SecretFile)))
	standby := devtest.Start(t, devcluster.Options{Nodes: 1, Dir: dir, Standby: true})
	call(t, source, source.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", `{"id":"a","type":"auth","fields":{"card":"c"}}`)
	expectOutput(t, source, "demote", 0)
	expectOutput(t, source, "backup "+place, 0)
	expectOutput(t, standby, "restore "+place, 0)
	expectOutput(t, source, "erase card=c --yes", 1, "in effect on this standby")
	expectOutput(t, source, "backup "+place, 0)

	files := filepath.Join(place, "files")
	must.Succeed(t, os.Rename(files, files+".away"))
	expectOutput(t, standby, "promote", 1, "last erasures", `"velocity restore"`)
	must.Succeed(t, os.Rename(files+".away", files))
	expectOutput(t, standby, "restore "+place, 0)
	expectOutput(t, standby, "promote", 0, "none was lost")
}
