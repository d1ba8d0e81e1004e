package admin

import "testing"

func TestAClusterIsNotHealthyWhileANodeRefusesCalls(t *testing.T) {
	client, fakes := startFakes(t)
	m := fakes[0].m
	locals, errs := AskAll[LocalStatus](t.Context(), client, m, 0, localStatusPath, nil)
	if !Summarize(m, locals, errs).Healthy {
		t.Fatal("it isn't healthy to begin with")
	}
	locals[1].Status.Problem = "its clock is a second or more off, so it refuses calls"
	if Summarize(m, locals, errs).Healthy {
		t.Error("it is still healthy")
	}
}
