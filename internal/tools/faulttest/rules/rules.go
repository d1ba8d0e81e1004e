// Package rules restates what a feature file means, from the documentation alone.
//
// It repeats logic that the product has, on purpose: a checker that borrowed the product's idea of
// a window or a filter would share its mistakes.
package rules

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Default is the feature file of the clusters that the fault test starts.
//
//go:embed features.yaml
var Default []byte

// The field types that are kept as sent. All others are identifiers, which the log holds hashed.
const (
	Integer  = "integer"
	Label    = "label"
	Revision = "revision"
)

const day = 24 * time.Hour

// A Set holds the fields and features that the checker understands.
type Set struct {
	Fields   map[string]string // the type of each field
	Features []*Feature
	// RevisionField is empty if the file has none.
	RevisionField string
}

// A Feature is a count, a sum, a distinct count, an extreme or a look at the last events, over a window.
type Feature struct {
	Name      string              `yaml:"name"`
	Events    []string            `yaml:"events"`
	By        []string            `yaml:"by"`
	Window    Span                `yaml:"window"`
	Bucket    Span                `yaml:"bucket"`
	Where     map[string][]string `yaml:"where"`
	Sum       string              `yaml:"sum"`
	Distinct  string              `yaml:"distinct"`
	Max       string              `yaml:"max"`
	Min       string              `yaml:"min"`
	FirstSeen bool                `yaml:"first_seen"`
	LastSeen  bool                `yaml:"last_seen"`
	Last      string              `yaml:"last"`
	Nth       int                 `yaml:"nth"`
	Same      string              `yaml:"same"`
	OfLast    int                 `yaml:"of_last"`
	// Revisions is "latest", or empty.
	Revisions string `yaml:"revisions"`

	revisionField string
}

// A Span is a length of time in milliseconds.
type Span int64

// lifetime is a window that reaches back before every event.
const lifetime Span = 1 << 60

// UnmarshalText reads a Go duration, a number of days such as 30d, or the word lifetime.
func (s *Span) UnmarshalText(text []byte) error {
	if string(text) == "lifetime" {
		*s = lifetime
		return nil
	}
	if days, ok := strings.CutSuffix(string(text), "d"); ok {
		n, err := strconv.ParseInt(days, 10, 64)
		*s = Span(n * day.Milliseconds())
		return err
	}
	d, err := time.ParseDuration(string(text))
	*s = Span(d.Milliseconds())
	return err
}

// Parse reads a feature file. It leaves out the features that it can't judge: those with options it
// doesn't know, and those keyed by labels alone, which other traffic could reach.
func Parse(file []byte) (*Set, error) {
	var doc struct {
		Fields   map[string]yaml.Node `yaml:"fields"`
		Features []map[string]any     `yaml:"features"`
	}
	if err := yaml.Unmarshal(file, &doc); err != nil {
		return nil, fmt.Errorf("reading the feature file: %w", err)
	}
	set := &Set{Fields: map[string]string{}}
	for name, kind := range doc.Fields {
		if slices.Contains([]string{"key", "email", "ip", Integer, Label, Revision}, kind.Value) {
			set.Fields[name] = kind.Value
		}
		if kind.Value == Revision {
			set.RevisionField = name
		}
	}
	for _, options := range doc.Features {
		if f, err := decodeFeature(options); err == nil && set.canJudge(f) {
			f.revisionField = set.RevisionField
			set.Features = append(set.Features, f)
		}
	}
	if len(set.Features) == 0 {
		return nil, errors.New("the feature file has no feature that can be judged and is keyed by an identifier")
	}
	return set, nil
}

func decodeFeature(options map[string]any) (*Feature, error) {
	text, err := yaml.Marshal(options)
	if err != nil {
		return nil, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	f := new(Feature)
	err = decoder.Decode(f)
	if f.Bucket == 0 {
		f.Bucket = defaultBucket(f.Window)
	}
	return f, err
}

func defaultBucket(window Span) Span {
	for _, size := range []time.Duration{day, time.Hour, 10 * time.Minute, time.Minute, 10 * time.Second} {
		if bucket := Span(size.Milliseconds()); bucket*24 <= window {
			return bucket
		}
	}
	return Span(time.Second.Milliseconds())
}

func (s *Set) canJudge(f *Feature) bool {
	needed := append([]string{f.Number(), f.Member()}, f.By...)
	for field := range f.Where {
		needed = append(needed, field)
	}
	unknown := func(field string) bool { return field != "" && s.Fields[field] == "" }
	return slices.ContainsFunc(f.By, s.IsIdentifier) && !slices.ContainsFunc(needed, unknown)
}

// IsIdentifier reports whether the log holds a field hashed.
func (s *Set) IsIdentifier(field string) bool {
	kind := s.Fields[field]
	return kind != "" && kind != Integer && kind != Label && kind != Revision
}

// Key returns the feature's key among fields, spelled as export buckets does. It is false if a by field is absent.
func (f *Feature) Key(fields map[string]string) (string, bool) {
	parts := make([]string, len(f.By))
	for i, name := range f.By {
		parts[i] = fields[name]
		if parts[i] == "" {
			return "", false
		}
	}
	return strings.Join(parts, "|"), true
}

// Applies reports whether the reply to such an event holds the feature.
func (f *Feature) Applies(eventType string, fields map[string]string) bool {
	_, keyed := f.Key(fields)
	return keyed && slices.Contains(f.Events, eventType)
}

// Counts reports whether such an event adds to the feature.
func (f *Feature) Counts(eventType string, fields map[string]string) bool {
	for field, allowed := range f.Where {
		if !slices.Contains(allowed, fields[field]) {
			return false
		}
	}
	operand := f.Number() + f.Member()
	return f.Applies(eventType, fields) && (operand == "" || fields[operand] != "")
}

// Withdraws reports whether such an event is a revision that takes its id out of the feature, unless another copy wins.
func (f *Feature) Withdraws(eventType string, fields map[string]string) bool {
	if f.Revisions == "" || f.Rank(fields) == 0 || !f.Applies(eventType, fields) {
		return false
	}
	for field, allowed := range f.Where {
		if value := fields[field]; value != "" && !slices.Contains(allowed, value) {
			return true
		}
	}
	return false
}

// Rank orders the copies of an id that have the same time, by their revisions. The least wins.
func (f *Feature) Rank(fields map[string]string) int64 {
	revision, _ := strconv.ParseInt(fields[f.revisionField], 10, 64) // an absent one is 0
	if f.Revisions != "" {
		return -revision
	}
	return revision
}

// Number returns the integer field that the feature reads, if any.
func (f *Feature) Number() string { return f.Sum + f.Max + f.Min + f.Last }

// Member returns the field that it compares, if any.
func (f *Feature) Member() string { return f.Distinct + f.Same }

// Picks reports that its value rests on only some of the events in its window.
func (f *Feature) Picks() bool { return f.FirstSeen || f.LastSeen || f.Max+f.Min+f.Last+f.Same != "" }

// Amount returns the number that the feature takes from a counted event, or else 1.
func (f *Feature) Amount(fields map[string]string) int64 {
	if f.Number() == "" {
		return 1
	}
	amount, _ := strconv.ParseInt(fields[f.Number()], 10, 64) // the workload sends whole numbers only
	return amount
}

// BucketStart returns the start of the bucket that holds a time after 1970, in Unix milliseconds.
func (f *Feature) BucketStart(t int64) int64 { return t - t%int64(f.Bucket) }

// WindowStart returns the time of the oldest event that a read at asOf counts.
func (f *Feature) WindowStart(asOf int64) int64 { return f.BucketStart(asOf - int64(f.Window)) }
