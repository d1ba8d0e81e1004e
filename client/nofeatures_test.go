package client_test

import (
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

const tillUnused = "fields: {card: key, till: key}\nfeatures:\n- {name: by_card, events: auth, by: card, window: 1m}\n"

func TestAReadWithNoFeaturesLearnsOfLaterOnes(t *testing.T) {
	later := must.Get(featurefile.Parse("later", []byte(tillUnused+"- {name: by_till, events: auth, by: till, window: 1m}")))
	replicas := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if call.Groups != 0 { // or it reaches no replica
			call.Map = &cluster.Map{Version: 2, Features: later}
		}
		call.Done()
	}}
	c := replicas.Client()
	replicas.Define(must.Get(featurefile.Parse("former", []byte(tillUnused))))
	reply, err := c.Counts(t.Context(), client.Query{Fields: []client.Field{client.Text("till", "1")}})
	if f, _ := reply.Feature("by_till"); err != nil || f.Status != client.OK {
		t.Errorf("got %+v, %v", reply, err)
	}
}

func TestAnEmptyReadThatNobodyConfirmsSaysSo(t *testing.T) {
	replicas := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		call.Begin(stillHost{})
		call.Refuse(client.NoMajority)
	}}
	c := replicas.Client()
	replicas.Define(must.Get(featurefile.Parse("former", []byte(tillUnused))))
	for _, field := range []string{"till", "undeclared"} {
		reply, err := c.Counts(t.Context(), client.Query{Fields: []client.Field{client.Text(field, "1")}})
		if err != nil || len(reply.Warnings) != 1 || reply.Warnings[0].Field != "features" || !strings.Contains(reply.Warnings[0].Message, "no_majority") {
			t.Errorf("%s got %+v, %v", field, reply, err)
		}
	}
}

func TestAReadOfABadValueSaysSoInAnOutage(t *testing.T) {
	replicas := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		call.Begin(stillHost{})
		call.Refuse(client.NoMajority)
	}}
	reply, err := replicas.Client().Counts(t.Context(), client.Query{Fields: []client.Field{client.Text("ip", "none")}})
	if err != nil || len(reply.Warnings) != 1 || reply.Features[0].Reason != client.InvalidField {
		t.Errorf("got %+v, %v", reply, err)
	}
}
