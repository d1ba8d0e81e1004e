package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/tools/load/traffic"
	"example.com/velocity/internal/transport/security"
)

// mostDraws ends the search for tracked keys in a run that had hardly any.
const mostDraws = 1_000_000

// An auditCommand stands in for velocity audit, which would take the base for a wrong count, and repair it away.
// The keys that a run tracks are new, so the log has all their events.
type auditCommand struct {
	Addr      string        `required:"" help:"Any node."`
	CA        string        `name:"ca" help:"The authority's certificate, if the cluster uses TLS."`
	TokenFile string        `help:"The token that goes with it."`
	Cards     uint64        `required:"" help:"As the base was written with."`
	Duration  time.Duration `default:"3s" help:"How long to go on."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	var run report.Run
	if err := json.NewDecoder(os.Stdin).Decode(&run); err != nil {
		return fmt.Errorf("reading the run's report: %w", err)
	}
	client, schema, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	plan, _ := traffic.NewPlan(1, nil) // which is valid
	generator := traffic.NewGenerator(&traffic.Mix{
		Schema: schema, Plan: plan, Seed: run.Seed, Namespace: run.Namespace, Lanes: 1, Tracked: run.TrackedShare,
		Populations: []traffic.Population{traffic.WithCards(c.Cards)},
	}, 0)
	a := auditor{client: client}
	var request traffic.Request
	for draw, end := 0, time.Now().Add(c.Duration); draw < mostDraws && (a.events == 0 || time.Now().Before(end)); draw++ {
		generator.Next(&request, 0)
		for _, f := range schema.Definitions.Features {
			if err := a.recount(ctx, f, &request); err != nil {
				return err
			}
		}
	}
	if a.events == 0 {
		return errors.New("none of the run's tracked keys had an event")
	}
	fmt.Printf("Recounted %d values of new keys, from %d events, with no difference.\n", a.values, a.events)
	return nil
}

func (c *auditCommand) dial(ctx context.Context) (_ *admin.Client, _ *traffic.Schema, err error) {
	var config *tls.Config
	var token string
	if c.CA != "" {
		config, err = security.CallerTLS(c.CA)
	}
	if c.TokenFile != "" && err == nil {
		token, err = security.ReadToken(c.TokenFile)
	}
	if err != nil {
		return nil, nil, err
	}
	way, definitions, err := driver.Dial(ctx, driver.Options{Addr: c.Addr, TLS: config, Token: token, Via: "go"})
	if err != nil {
		return nil, nil, err
	}
	way.Close()
	schema, err := traffic.NewSchema(definitions)
	return admin.NewClient(c.Addr, config, token), schema, err
}

type auditor struct {
	client         *admin.Client
	values, events int
}

// recount compares a feature's value with the log, if the request has a tracked key for it.
// It passes over the hottest keys, whose events would take long to read.
func (a *auditor) recount(ctx context.Context, f *feature.Feature, q *traffic.Request) error {
	fields, tracked := admin.Fields{}, false
	for field, name := range q.Fields() {
		if slices.Contains(f.By, name) {
			fields[name] = string(q.AppendValue(nil, field))
			tracked = tracked || q.Tracked.Has(field) && q.Values[field] > 2*traffic.HottestKeys+1
		}
	}
	if !tracked || len(fields) < len(f.By) {
		return nil
	}
	found, err := a.client.Explain(ctx, admin.ExplainRequest{Feature: f.Name, Fields: fields})
	if err != nil {
		return fmt.Errorf("recounting %s of %v: %w", f.Name, fields, err)
	}
	if !found.Matches {
		return fmt.Errorf("%s of %v on %s isn't what the log gives", f.Name, fields, found.Node)
	}
	a.values, a.events = a.values+1, a.events+found.TotalEvents
	return nil
}
