package transfer

import (
	"cmp"
	"errors"
	"maps"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
)

const (
	// NoteVersion is that of the notes that most exports write. Earlier ones name none: version 1 is Counted, with a Total of
	// only ids and times, and version 0 has no Total.
	NoteVersion = 2
	// TaggedNoteVersion is the same, for an export whose carried copies release 0.6 would misread. That refuses it.
	TaggedNoteVersion = 3
)

// An ExportNote is what a cluster that is restored from an export must know besides its events.
// Its gaps list every event type that the source had declared, with 0 for a complete one.
type ExportNote struct {
	Version   int               `json:"version,omitempty"`
	ClusterID string            `json:"cluster_id,omitempty"` // of the source; older exports lack it
	AsOf      int64             `json:"as_of"`
	Kinds     map[string]string `json:"kinds"` // of the fields
	control.Note
	// DefaultIDMemory says that each of the source's features had its own id memory, whatever its feature file said.
	DefaultIDMemory bool `json:"default_id_memory,omitempty"`
	// IDMemory is the source's, if that isn't the default. Only exports with arrivals have it, and none from before 0.5.
	IDMemory int64 `json:"id_memory_ms,omitempty"`

	// Only an export's last note has these two. BeganAt is when the source was founded, if it knows.
	// Lifetimes has the Since of each lifetime feature whose carried copies are all in the export, by its RuleName.
	BeganAt   int64         `json:"began_at_ms,omitempty"`
	Lifetimes missing.Times `json:"lifetimes,omitempty"`
	// SoundLifetimes goes with Lifetimes from release 0.7 on. Release 0.6 could overstate a Since, so its word isn't taken.
	SoundLifetimes bool `json:"sound_lifetimes,omitempty"`

	// Counted promises a Total on the last row. Older exports have neither.
	Counted   bool   `json:"counted,omitempty"`
	Total     *Total `json:"total,omitempty"`
	Selection bool   `json:"selection,omitempty"` // of ids or times, so it is no backup
	// WholeUntil is in a selection's last note, from release 0.7 on. Each event that it leaves out as dated too late arrived after that.
	WholeUntil int64 `json:"whole_until_ms,omitempty"`
}

// NewExportNote describes a log at some time, by a map that HasTombstones. expired says that it has let some events go.
func NewExportNote(m *cluster.Map, asOf int64, expired bool) ExportNote {
	defs := m.Features
	gaps := missing.Gaps{Types: defs.GapsOfAll(0).Types}
	kinds := map[string]string{}
	for _, field := range defs.Fields {
		kinds[field.Name] = field.Kind()
	}
	note := ExportNote{ClusterID: m.ID, AsOf: asOf, Kinds: kinds, Note: control.Note{Gaps: gaps, Tombstones: m.Tombstones.List(0, m.Erased.Count)}, Counted: true}
	note.Version, note.DefaultIDMemory = NoteVersion, defs.HasDefaultIDMemory()
	if m.Active >= version.Fourth && (defs.HasLifetime() || m.LatestFeatures().HasLifetime()) {
		note.Version = TaggedNoteVersion
	}
	note.AddGapsOf(m, asOf, expired)
	return note
}

// AddGapsOf widens the gaps by what a cluster's log lacks at some time.
func (n *ExportNote) AddGapsOf(m *cluster.Map, now int64, expired bool) {
	for _, defs := range []*feature.Set{m.Features, m.LatestFeatures()} { // shards may let events go by the latest already
		n.Add(defs.Gaps(now, expired))
		n.Add(defs.Pruned(now))
	}
}

// AddLackOfOthers widens the gaps by what a cluster lacks of other clusters' events, since an export doesn't carry its coverage.
func (n *ExportNote) AddLackOfOthers(m *cluster.Map) {
	end := m.Coverage.GapsEnd()
	if m.Coverage.Standby != nil {
		end = n.AsOf + region.DatedAhead
	}
	n.Add(missing.Gaps{Types: m.Features.GapsOfAll(end).Types})
}

// LiveAge returns the greatest age of the source's live events, or 0 if the note doesn't say.
func (n *ExportNote) LiveAge() int64 {
	if n.DefaultIDMemory {
		return feature.Day
	}
	return n.IDMemory
}

// Alone reports that the note's row has no event, as the export had none.
func (n *ExportNote) Alone() bool { return n.Total != nil && n.Total.Rows == 0 }

// CoversContent reports whether the export's totals show any change of its rows.
func (n *ExportNote) CoversContent() bool { return n.Counted && n.Version >= 2 || n.Alone() }

// Fits refuses definitions that may be from the source's own feature file, and yet would count replays that it didn't.
func (n *ExportNote) Fits(defs *feature.Set) error {
	if n.DefaultIDMemory && defs.SetsIgnorableIDMemory() {
		return errors.New("this cluster has id_memory: 24h, but the export's source had the default, which ignores that line, " +
			"so replays that counted once there would count twice here. " +
			"Take id_memory out of the feature file, start a new cluster with it in empty folders, and import there")
	}
	return nil
}

// For returns the note for a cluster with these definitions. A name is lacking until the export if the source hadn't
// declared it, or as another kind, or if the import ignores it.
func (n *ExportNote) For(defs *feature.Set, ignores func(field string) bool) control.Note {
	gaps := defs.GapsOfAll(n.AsOf + region.DatedAhead)
	alike := func(field feature.Field) bool { return n.Kinds[field.Name] == field.Kind() }
	for _, field := range defs.Fields {
		source, _ := defs.FieldNumber(cmp.Or(field.From, field.Name)) // a prefix is a label or a hash, as its source is
		if alike(field) && alike(defs.Fields[source]) && !ignores(field.Name) {
			gaps.Fields[field.Name] = n.Fields[field.Name]
		}
	}
	maps.Copy(gaps.Types, n.Types)
	gaps.FieldsByType, gaps.Expired, gaps.Respelled, gaps.Waived = n.FieldsByType, n.Expired, n.Respelled, n.Waived
	gaps.OfLifetimes = n.OfLifetimes
	if !n.Counted { // an earlier release wrote the note, and didn't say
		gaps.Respelled = n.AsOf + region.DatedAhead
	}
	note := control.Note{Tombstones: n.Tombstones}
	note.Add(gaps) // without the complete names
	return note
}

// LifetimesFor returns the time from which the export has all that each lifetime feature of a cluster needs.
// That reaches into the export's gaps only for a feature that the source had too, since old events were carried for no other.
func (n *ExportNote) LifetimesFor(defs *feature.Set, ignores func(field string) bool) missing.Times {
	gapless := ExportNote{AsOf: n.AsOf, Kinds: n.Kinds, Counted: n.Counted}
	gapless.Types = missing.Times{}
	for name := range n.Types {
		gapless.Types[name] = 0
	}
	all, ofNames := n.For(defs, ignores).Gaps, gapless.For(defs, ignores).Gaps
	return defs.Lifetimes(func(f *feature.Feature) int64 {
		if since, carried := n.Lifetimes[f.RuleName()]; carried && n.SoundLifetimes {
			return max(since, defs.EndOfGaps(ofNames, f))
		}
		return max(n.BeganAt, defs.EndOfGaps(all, f))
	})
}
