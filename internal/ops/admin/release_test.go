package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/rpc"
)

func TestACallerMustSpeakTheActiveVersionUnlessItsRouteIsPublic(t *testing.T) {
	for _, c := range []struct {
		path, speaks string
		active       version.Cluster
		refused      bool
	}{
		{Prefix + "history/events?imported", "", version.Third, false},
		{Prefix + "history/events?imported", "", version.Fourth, true},
		{Prefix + "history/events?imported", "4", version.Fourth, false},
		{Prefix + "history/events", "", version.Third, true},
		{Prefix + "history/tail", "", version.Third, true},
		{Prefix + "a-route-that-is-added-later", "", version.Fourth, true},
		{localStatusPath, "", version.Fourth, true},
		{statusPath, "", version.Fourth, false},
		{statusPath, "3", version.Fourth, false},
		{erasePreviewPath, "", version.Fourth, false},
		{ExplainPath, "", version.Fourth, false},
		{NodeChange{Action: Join}.path(), "", version.Third, false},
		{NodeChange{Action: Join}.path(), "", version.Fourth, true},
		{NodeChange{Action: Join}.path(), "4", version.Fourth, false},
		{NodeChange{Action: Drain}.path(), "", version.Fourth, false},
		{nodesPath + "join?name=n4&addr=a:1&zone=", "", version.Fourth, false},
	} {
		r := httptest.NewRequest(http.MethodGet, c.path, nil)
		r.Header.Set(rpc.SpeaksHeader, c.speaks)
		if err := CheckRelease(&cluster.Map{Active: c.active}, r); (err != nil) != c.refused {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
