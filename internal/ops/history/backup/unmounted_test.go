package backup

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestAFollowingBackupWaitsForAMountThatGoesAway(t *testing.T) {
	s := newSite(t)
	o := s.options(s.Cluster)
	o.Patience = 0
	w := must.Get(Open(t.Context(), o))
	must.Get(w.CatchUp(t.Context()))
	s.record(3, 0)
	must.Succeed(t, os.Rename(s.dir, s.dir+".away"))
	_, err := w.step(t.Context())
	if _, left := os.Stat(s.dir); err == nil || isRefusal(err) || !errors.Is(left, fs.ErrNotExist) {
		t.Fatalf("the round ended with %v, and looking for its folder with %v", err, left)
	}
	must.Succeed(t, os.Rename(s.dir+".away", s.dir))
	if report := must.Get(w.CatchUp(t.Context())); report.Events != 3 {
		t.Errorf("got %+v", report)
	}
}
