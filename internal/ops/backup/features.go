package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

// definitions returns the source's.
func (m *manifest) definitions() (*feature.Set, error) {
	if m.Definitions == nil {
		return m.definitionsOfFile()
	}
	defs := new(feature.Set)
	return defs, json.Unmarshal(m.Definitions, defs)
}

// readDefinitions decodes the source's only if they have changed.
func (p *pass) readDefinitions() error {
	if text := p.backup.Features + string(p.backup.Definitions); text != p.decodedText {
		defs, err := p.backup.definitions()
		if err != nil {
			return refuse("the backup's features: %w", err)
		}
		p.decoded, p.decodedText = defs, text
	}
	p.wanted = p.backup.withZoneRules(p.decoded, p.view.Map)
	return nil
}

// followFeatures gives a standby its source's features. It waits for them only if events would be left out without them.
func (p *pass) followFeatures(ctx context.Context) (err error) {
	if m := p.view.Map; !m.Coverage.IsBlank() && !m.Coverage.TakesFeaturesOf(m.ID, p.source) {
		return nil
	}
	for m := p.view.Map; err == nil && m.Coverage.Standby != nil; m = p.view.Map {
		canLoad, has := !m.Coverage.IsBlank() && keepsAll(m.Features, p.wanted), control.HasFeaturesOf(m, p.wanted)
		// Rows that are loaded before a lifetime is in force are left to its backfill, which may take revisions for orphans.
		mayLeaveOut := m.Upcoming != nil && m.Upcoming.AddsLifetime() && m.Upcoming.RevisionField() != nil
		switch {
		case has && (canLoad && !mayLeaveOut || m.Upcoming == nil):
			return nil
		case canLoad && m.LatestFeatures().Resharding():
			p.warn("this standby's keys are moving, so it has yet to take its source's features, and can't be promoted until it has")
			return nil
		case m.Upcoming != nil || m.Features.Resharding():
			p.view, err = p.await(ctx, "a change of features or a move of keys to end", func(m *cluster.Map) bool {
				return m.Upcoming == nil && (has || !m.Features.Resharding())
			})
		default:
			err = p.announceFeatures(ctx)
		}
	}
	return err
}

func (p *pass) announceFeatures(ctx context.Context) error {
	before := p.view.Map
	if _, err := control.FollowFeatures(before, p.wanted, p.view.Clock.Millis()); errors.Is(err, control.ErrRefused) {
		if before.Features.HasSpareGroups() {
			p.view, err = p.await(ctx, "a backfill to end, which frees room for the source's features", func(m *cluster.Map) bool {
				return m.Features.Version != before.Features.Version
			})
			return err
		}
		return refuse("this standby can't take its source's features: %w", err)
	}
	after, err := p.Cluster.Change(ctx, before, &control.TakeFeatures{Definitions: p.wanted, Replaces: before.LatestFeatures().Version})
	if err != nil {
		return err
	} else if after.LatestFeatures().Version == before.LatestFeatures().Version {
		return errors.New("this standby hasn't taken its source's features")
	}
	p.view.Map = after
	return nil
}

// ErrOtherFeatures says that a promotion would undo a change of features.
var ErrOtherFeatures = errors.New(`this standby's features are not those of its source's backup; "velocity restore" takes them, unless keys are moving between its shards`)

func (m *manifest) checkFeatures(standby *cluster.Map) error {
	wanted, err := m.definitions()
	if err == nil && m.ClusterID != standby.ID && !standby.Features.Matches(m.withZoneRules(wanted, standby)) {
		err = ErrOtherFeatures
	}
	return err
}

// keepsAll reports whether a cluster with some definitions would keep all that others need of an event.
func keepsAll(defs, other *feature.Set) bool {
	needed := int64(0)
	for _, f := range other.Features { // and not the hidden ones, which a standby never gets
		needed = max(needed, f.Window+f.Bucket+f.IDMemory)
	}
	return defs.Retention() >= min(needed, other.Retention()) && (defs.HasLifetime() || !other.HasLifetime()) &&
		hasAll(defs.Types, other.Types) && hasAll(defs.Fields, other.Fields)
}

func digestOf(defs *feature.Set) string { return hashOf(fmt.Append(nil, defs.File(), defs.Types))[:16] }

func retentionOf(m *cluster.Map) int64 {
	return max(m.Features.Retention(), m.LatestFeatures().Retention())
}
