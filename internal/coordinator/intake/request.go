package intake

import (
	"iter"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/limits"
)

// MissingField is the reason given for a feature that a read names without giving its whole key, and for a same whose field a call lacks.
const MissingField answer.Reason = "missing_field"

// A Request is one checked event or read. The zero value is ready, and a reused one doesn't allocate.
// Record, Import and Read each overwrite all of it. It must not be copied.
type Request struct {
	Encoded  []byte           // as package event lays it out
	Time     int64            // an event's, in Unix milliseconds
	Revision int64            // an event's, or 0
	Groups   event.GroupMask  // the groups that a read must ask
	Choices  []feature.Choice // the chosen windows that the cluster must read
	Warnings []Warning

	defs      *feature.Set
	hasher    *event.Hasher
	invalid   event.FieldMask
	respelled event.FieldMask
	named     bool // it names its features
	addresses []address
	spellings []byte
	answers   []planned
	chosen    []chosen
	*draft

	// A usual request's slices lie in the room, so that its memory is in one piece.
	room struct {
		answers   [16]planned
		addresses [1]address
		encoded   [160]byte
		spellings [128]byte
	}
}

// A draft is what a request needs only while it is prepared. Pooled, it stays in a core's cache.
type draft struct {
	builder   event.Builder
	canonical []byte
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

func (r *Request) takeDraft() {
	r.draft = drafts.Get().(*draft)
	r.builder.Reset()
}

func (r *Request) dropDraft() {
	drafts.Put(r.draft)
	r.draft = nil
}

// planned is a feature that belongs in the reply. If the request lacks something that the feature needs, it is unavailable
// whatever the cluster says.
type planned struct {
	index uint16
	lack  lack
}

type lack uint8

const (
	noLack lack = iota
	invalidField
	missingField
	unfitWindow
	respelledField // which matters only for a while
)

var lackReasons = [...]answer.Reason{invalidField: answer.InvalidField, missingField: MissingField, unfitWindow: OutsideWindow}

func (p planned) isAsked() bool { return p.lack == noLack || p.lack == respelledField }

// Record prepares a live event. One without a time is stamped now, in Unix milliseconds.
func (r *Request) Record(defs *feature.Set, hasher *event.Hasher, e *Event, now int64) error {
	r.reset(defs, hasher)
	defer r.dropDraft()
	r.Time = now
	if !e.Time.IsZero() {
		r.Time = e.Time.UnixMilli()
	}
	if isCarried(e.ID) {
		return Errorf(InvalidID, "id", "ids that start with %s, %s or %s are the cluster's own, and can only be imported",
			event.CarriedPrefix, event.BoundPrefix, event.KeptPrefix)
	}
	if err := r.prepareEvent(e, now, false); err != nil {
		return err
	}
	return r.checkAge(e.Type, now)
}

// checkAge refuses an event that is too old to be live.
func (r *Request) checkAge(eventType string, now int64) error {
	oldest := r.defs.IDMemory
	if r.Time < now-oldest && r.Revision > 0 {
		oldest = r.defs.RevisionAge(eventType, now)
	}
	if r.Time >= now-oldest {
		return nil
	}
	return Errorf(InvalidTime, "time", "time is more than %v ago: load history with `velocity import` "+
		"(a number is Unix milliseconds, not seconds)", time.Duration(oldest)*time.Millisecond)
}

func (r *Request) prepareEvent(e *Event, now int64, hashed bool) error {
	if err := r.takeNames(e.Features); err != nil {
		return err
	}
	eventType, err := r.encodeEvent(e, now, hashed)
	if err != nil {
		return err
	}
	r.planEvent(eventType, e.Features)
	return nil
}

// takeNames checks the features that a request names.
func (r *Request) takeNames(names []string) error {
	for _, name := range names {
		if r.defs.Feature(name) == nil {
			return Errorf(UnknownFeature, name, "feature %q is not declared in the feature file", Clip(name))
		}
	}
	r.named = len(names) > 0
	return nil
}

func (r *Request) planEvent(eventType uint8, names []string) {
	absent, plainlyCounted := ^r.builder.Present(), false
	for _, f := range r.defs.Features {
		if !f.RepliesTo(eventType) || !r.keyWasSent(f) {
			continue
		}
		plainlyCounted = plainlyCounted || f.Takes(eventType) && f.Needs&absent == 0 && len(f.Where) == 0
		if !r.named || slices.Contains(names, f.Name) {
			r.plan(f, needsOf(f, eventType))
		}
	}
	if plainlyCounted && r.Revision == 0 {
		return
	} else if warning, found := r.Uncounted(); found {
		r.Warnings = append(r.Warnings, warning)
	}
}

// needsOf returns the fields on which a feature's value depends, in the reply to an event of some type.
func needsOf(f *feature.Feature, eventType uint8) event.FieldMask {
	needs := f.Group.ByMask
	if f.Takes(eventType) {
		needs = f.Needs
	}
	if f.IsResetBy(eventType) {
		needs |= f.Resets.Needs
	}
	return needs
}

// Import prepares an event from history, which must have a time and may be of any age.
// If fingerprint isn't empty, the identifiers are already hashed, under the secret that it names.
func (r *Request) Import(defs *feature.Set, hasher *event.Hasher, e *Event, fingerprint string, now int64) error {
	r.reset(defs, hasher)
	defer r.dropDraft()
	if fingerprint != "" && fingerprint != hasher.Fingerprint() {
		return Errorf(InvalidRequest, "hashed", "hashed names another secret than this cluster's, which is %s", hasher.Fingerprint())
	}
	r.Time = e.Time.UnixMilli()
	if r.Time < 0 {
		return Errorf(InvalidTime, "time", "time is required, and must be in 1970 or later")
	}
	_, err := r.encodeEvent(e, now, fingerprint != "")
	return err
}

// Read prepares a query.
func (r *Request) Read(defs *feature.Set, hasher *event.Hasher, q *Query) error {
	r.reset(defs, hasher)
	defer r.dropDraft()
	if err := r.takeNames(q.Features); err != nil {
		return err
	}
	if err := r.setFields(q.Fields, false); err != nil {
		return err
	}
	r.planRead(q.Features)
	r.Encoded = r.builder.Append(r.Encoded, hasher, event.Head{Version: defs.Version})
	return nil
}

func (r *Request) planRead(names []string) {
	for _, f := range r.defs.Features {
		switch named := slices.Contains(names, f.Name); {
		case r.keyWasSent(f) && (named || !r.named):
			r.plan(f, f.Group.ByMask)
		case named:
			r.answers = append(r.answers, planned{uint16(f.Index), missingField})
		}
	}
}

// AnswerCount returns how many features Answers yields.
func (r *Request) AnswerCount() int { return len(r.answers) }

// Answers yields the features of the reply in the order of the definitions, given the cluster's values by Feature.Index.
func (r *Request) Answers(values *answer.Values, asOf int64) iter.Seq2[*feature.Feature, answer.Value] {
	return func(yield func(*feature.Feature, answer.Value) bool) {
		for _, p := range r.answers {
			if !yield(r.defs.Features[p.index], r.valueOf(p, values, asOf)) {
				return
			}
		}
	}
}

func (r *Request) valueOf(p planned, values *answer.Values, asOf int64) answer.Value {
	switch value := values.At(int(p.index)); {
	case p.lack == respelledField:
		return r.respelledValue(r.defs.Features[p.index], value, asOf)
	case p.lack != noLack:
		return answer.Value{Status: answer.Unavailable, Reason: lackReasons[p.lack]}
	case r.defs.Respelled != 0:
		return FlagOtherSpellings(r.defs, r.defs.Features[p.index], value, asOf)
	default:
		return value
	}
}

func (r *Request) reset(defs *feature.Set, hasher *event.Hasher) {
	if r.answers == nil {
		r.Encoded, r.addresses, r.answers = r.room.encoded[:], r.room.addresses[:], r.room.answers[:]
		r.spellings = r.room.spellings[:]
	}
	r.defs, r.hasher, r.named = defs, hasher, false
	r.Encoded, r.Warnings, r.answers = r.Encoded[:0], r.Warnings[:0], r.answers[:0]
	r.Time, r.Revision, r.Groups, r.invalid, r.respelled = 0, 0, 0, 0, 0
	r.addresses, r.spellings, r.chosen, r.Choices = r.addresses[:0], r.spellings[:0], r.chosen[:0], r.Choices[:0]
	r.takeDraft()
}

func isCarried(id string) bool {
	_, carried := event.HashInCarriedID(id)
	return carried
}

func (r *Request) encodeEvent(e *Event, now int64, hashed bool) (eventType uint8, err error) {
	if e.ID == "" || len(e.ID) > MaxID && !isCarried(e.ID) || !utf8.ValidString(e.ID) {
		return 0, ErrID
	}
	if r.Time > now+limits.MaxFuture.Milliseconds() {
		return 0, Errorf(InvalidTime, "time", "time is more than %.0f s in the future", limits.MaxFuture.Seconds())
	}
	eventType, ok := r.defs.TypeNumber(e.Type)
	if !ok {
		return 0, Errorf(UnknownType, "type", "type %q is not one of the feature file's event types: %s",
			Mention(e.Type), strings.Join(r.defs.Types, ", "))
	}
	if err := r.setFields(e.Fields, hashed); err != nil {
		return 0, err
	}
	if r.Revision > 0 && IsUndated(e) {
		return 0, errUndatedRevision
	}
	r.Encoded = r.builder.Append(r.Encoded, r.hasher, event.Head{ID: e.ID, Type: eventType, Time: r.Time, Version: r.defs.Version})
	return eventType, nil
}

// keyWasSent reports whether every field of the feature's key had a value, sound or not.
func (r *Request) keyWasSent(f *feature.Feature) bool {
	return f.Group.ByMask&^(r.builder.Present()|r.invalid) == 0
}

func (r *Request) plan(f *feature.Feature, needs event.FieldMask) {
	r.answers = append(r.answers, r.planned(f, needs, r.builder.Present()))
}

// planned also adds the feature's group to those that are asked, unless a field that it needs is bad or missing.
func (r *Request) planned(f *feature.Feature, needs, present event.FieldMask) planned {
	if needs |= f.Compares(); needs&r.invalid != 0 {
		return planned{uint16(f.Index), invalidField}
	} else if f.Compares()&^present != 0 {
		return planned{uint16(f.Index), missingField}
	}
	p := planned{index: uint16(f.Index)}
	if needs&r.respelled != 0 {
		p.lack = respelledField
	}
	r.Groups |= 1 << f.Slot
	return p
}
