package conformance

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
)

// An outage follows one interface's card while nodes fail and return.
type outage struct {
	*session
	acknowledged   []time.Time
	unacknowledged request
}

func TestOutages(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	var outages []*outage
	for _, way := range interfaces {
		outages = append(outages, &outage{session: newSession(t, cluster, way.connect(t, cluster.Nodes[0].Addr))})
	}
	step := func(name string, check func(*outage)) {
		for i, o := range outages {
			t.Run(name+"/"+interfaces[i].name, func(t *testing.T) {
				o.T = t
				check(o)
			})
		}
	}
	step("all nodes", (*outage).anAttemptIsCounted)
	cluster.Nodes[2].Kill()
	step("one node down", (*outage).anAttemptIsCounted)
	cluster.Nodes[1].Pause()
	step("no majority", (*outage).nothingIsAcknowledgedOrOK)
	cluster.Nodes[1].Resume()
	devtest.Restart(t, cluster.Nodes[2])
	step("recovered", (*outage).theRetryCountsOnce)
}

func (o *outage) anAttemptIsCounted() {
	reply := o.send(o.auth(nil))
	o.acknowledged = append(o.acknowledged, time.Now())
	o.expect(reply, want{"auths_10m": len(o.acknowledged), "auths_1h": len(o.acknowledged)})
}

func (o *outage) nothingIsAcknowledgedOrOK() {
	o.unacknowledged = o.auth(nil)
	o.unacknowledged.timeout = 300 * time.Millisecond
	if outcome := o.flagged(o.unacknowledged).Outcome; outcome != client.Unknown && outcome != client.Refused {
		o.Errorf("the outcome is %s", outcome)
	}
	began := time.Now()
	f, _ := o.flagged(request{fields: fields{"card": o.card}, timeout: o.unacknowledged.timeout}).Feature("auths_1h")
	for i, at := range o.acknowledged {
		if f.Status == client.Stale && began.Sub(at) > f.Age && f.Value <= int64(i) {
			o.Errorf("%+v lacks attempt %d, acknowledged %v before", f, i+1, began.Sub(at))
		}
	}

	devtest.Eventually(o, func() error { // the survivor notices that it is alone
		e := o.auth(fields{"card": o.card + time.Now().String()})
		e.timeout = o.unacknowledged.timeout
		if outcome := o.flagged(e).Outcome; outcome != client.Refused {
			return fmt.Errorf("the outcome is still %s", outcome)
		}
		return nil
	})
}

func (o *outage) flagged(r request) client.Reply {
	o.Helper()
	reply, err := o.try(r)
	if err != nil || len(reply.Features) == 0 {
		o.Fatalf("got %+v, %v", reply, err)
	}
	for _, f := range reply.Features {
		if f.Status == client.OK || f.Reason == "" || f.Status == client.Stale && f.Age <= 0 {
			o.Errorf("without a majority, got %+v", f)
		}
	}
	return reply
}

func (o *outage) theRetryCountsOnce() {
	devtest.Eventually(o, func() error {
		reply, err := o.try(o.unacknowledged)
		if f, _ := reply.Feature("auths_1h"); reply.Outcome != client.Stored || f.Status != client.OK {
			return fmt.Errorf("got %+v, error %v", reply, fmt.Sprint(err))
		}
		o.expect(reply, want{"auths_1h": 3})
		return nil
	})
}
