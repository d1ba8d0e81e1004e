package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
)

const (
	featuresPath = Prefix + "features"
	// ifVersionPath is followed by the version.
	ifVersionPath = featuresPath + "/if-version/"
)

// ApplyFeatures sends a feature file, and returns a map that has or announces its features. The cluster does the rest by itself.
// Without consent, a change that has Losses is refused. A refusal wraps control.ErrRefused.
func (c *Client) ApplyFeatures(ctx context.Context, file []byte, consent bool) (*cluster.Map, error) {
	m := new(cluster.Map)
	return m, c.exchange(ctx, c.addr, http.MethodPost, featuresPath+consentQuery(consent), file, m)
}

// ApplyFeaturesIf is ApplyFeatures, but is refused unless the cluster's features have the version that a Listing gave.
func (c *Client) ApplyFeaturesIf(ctx context.Context, version uint32, file []byte, consent bool) (*cluster.Map, error) {
	m := new(cluster.Map)
	return m, c.exchange(ctx, c.addr, http.MethodPost, fmt.Sprint(ifVersionPath, version, consentQuery(consent)), file, m)
}

func consentQuery(consent bool) string { return fmt.Sprint("?yes=", consent) }

func parseFeatures(r *http.Request) (control.Change, error) {
	file, err := io.ReadAll(io.LimitReader(r.Body, featurefile.MaxFileSize+1))
	if err == nil {
		_, err = featurefile.Parse("the feature file", file)
	}
	change := &control.ApplyFeatures{File: file, Consent: r.URL.Query().Get("yes") == "true"}
	if text := r.PathValue("version"); text != "" {
		version, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%q isn't a version of the features; GET %s has the present one", text, ListingPath)
		}
		change.IfVersion = new(uint32(version))
	}
	return change, err
}

// A Rollout says how far the latest change of features has come.
type Rollout struct {
	Version uint32 `json:"version"` // of the definitions that requests use
	// UnderWay says that shards are taking in the change, or backfilling.
	UnderWay bool  `json:"under_way"`
	Percent  uint8 `json:"percent"`
	// Uncovered has the features whose history starts inside their window, so that only time can complete it.
	Uncovered []Uncovered `json:"uncovered"`
	// Backfilling has the features that wait for the backfill.
	Backfilling []string `json:"backfilling"`
	// Regrouping has those that the backfill moves to new groups. They keep their answers meanwhile.
	Regrouping []string `json:"regrouping,omitempty"`
}

// An Uncovered is a feature that is flagged until its window lies within its history.
type Uncovered struct {
	Feature string    `json:"feature"`
	From    time.Time `json:"history_from"`
	OKAt    time.Time `json:"ok_at,omitzero"` // zero for a lifetime feature, which waits until the gap is closed
	// StaleSince is set if it is only stale, since all that it lacks is another cluster's events from then on.
	StaleSince time.Time `json:"stale_since,omitzero"`
	// Restoring says that both times will move on, since a restore hasn't ended.
	Restoring bool `json:"restoring,omitempty"`
}

// DescribeRollout reads a Rollout from a map.
func DescribeRollout(m *cluster.Map, now time.Time) Rollout {
	m = cmp.Or(control.Regroup(m, now.UnixMilli()), m) // which the cluster is about to announce
	r := Rollout{Version: m.Features.Version, UnderWay: m.Upcoming != nil || m.Features.Backfilling, Percent: 100}
	r.Uncovered, r.Backfilling = FindUncovered(m, now), []string{}
	filling := m.Features
	if latest := m.LatestFeatures(); latest.Backfilling {
		filling, r.Percent = latest, latest.Progress
	} else if r.UnderWay {
		r.Percent = 99
	} else if filling.Refilling {
		r.Percent = 0
	}
	for _, f := range filling.Features {
		if f.AwaitsBackfill() || f.AwaitsRefill(now.UnixMilli()) {
			r.Backfilling = append(r.Backfilling, f.Name)
		}
	}
	r.Regrouping = feature.MisfitsOf(filling).Moving()
	if len(r.Backfilling) == 0 && (m.Features.Resharding() || m.LatestFeatures().Resharding()) {
		r.UnderWay, r.Percent = false, 100
	}
	return r
}

// FindUncovered lists the backfilled features that still lack part of their window.
func FindUncovered(m *cluster.Map, now time.Time) []Uncovered {
	uncovered, defs, asOf := []Uncovered{}, m.LatestFeatures(), now.UnixMilli()
	gaps := region.Table{Gaps: m.Coverage.Gaps} // a standby's lag doesn't pass with time
	for _, f := range defs.Features {
		until, whole := gaps.HasUntil(f.VouchedFrom(asOf)), f.Whole(asOf)
		if f.AwaitsBackfill() || f.AwaitsRefill(asOf) || whole && until == region.Whole {
			continue
		}
		waiting := *f
		waiting.WholeFrom = max(f.WholeFrom, gaps.GapsEnd())
		u := Uncovered{Feature: f.Name, From: utc(waiting.WholeFrom), OKAt: utc(waiting.WholeAt()), Restoring: len(defs.Restoring) > 0 || gaps.IsRestoring()}
		if f.IsLifetime {
			u.OKAt = time.Time{}
		}
		if whole && until != 0 {
			u.StaleSince = utc(until)
		}
		uncovered = append(uncovered, u)
	}
	return uncovered
}

func utc(millis int64) time.Time { return time.UnixMilli(millis).UTC() }

// A Standby says how far a cluster that takes no events has followed the active one.
type Standby struct {
	// AsOf is a time by which it has every acknowledged event. It is zero until it has restored a backup.
	AsOf   time.Time `json:"as_of,omitzero"`
	Backup string    `json:"backup,omitempty"` // the active cluster's
	// Final says that it has a final backup, which it may be the first to claim.
	Final bool `json:"final"`
}

// describeStandby returns nil for an active cluster.
func describeStandby(m *cluster.Map) *Standby {
	s := m.Coverage.Standby
	if s == nil {
		return nil
	}
	standby := &Standby{Backup: s.Backup.URL, Final: s.Final}
	if s.AsOf != 0 {
		standby.AsOf = utc(s.AsOf)
	}
	return standby
}
