package sim

import (
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
)

// choose has some requests also ask for parts of windows: one key's spend before and after a moment among the attempts' times,
// and all the attempts of each key. It draws no random number, and so changes no seed's story.
func (r *request) choose() {
	r.Choices = nil
	if r.group == nil || r.keys[1] != 0 && r.attempt != nil && r.attempt.bit%2 != 0 {
		return
	}
	first, features := r.group.number%keyFields*featuresPerKey, r.Map.Features.Features
	ago := func(millis int64) feature.Bound { return feature.Bound{Kind: feature.BeforeAsOf, Millis: millis} }
	split := ago(features[attempts].Window / 20)
	r.Choices = []feature.Choice{
		{Feature: first + spend, From: ago(features[spend].Window), To: split},
		{Feature: first + spend, From: split},
	}
	for field := range keyFields {
		r.Choices = append(r.Choices, feature.Choice{Feature: field*featuresPerKey + attempts, From: ago(features[attempts].Window)})
	}
}

// featureValues returns a request's values without those of its chosen windows.
func (r *request) featureValues() []answer.Value {
	return r.Values.All()[:len(r.Map.Features.Features)]
}

// checkChosen holds each chosen window to the promise that its feature's status makes.
func (l *ledger) checkChosen(r *request) {
	for label, choice := range r.Choices {
		whole, got := r.Values.At(choice.Feature), r.Values.At(len(r.Map.Features.Features)+label)
		field, kind, f := choice.Feature/featuresPerKey, choice.Feature%featuresPerKey, r.Map.Features.Features[choice.Feature]
		cutoff := r.began
		switch {
		case whole.Status == answer.Unavailable, field == 0 && r.group.tombstones != nil, r.group.outranked != nil:
			continue
		case got.Status != answer.OK:
			l.broke("a chosen window is %+v, though its feature is %+v", got, whole)
		case whole.Status == answer.Stale:
			cutoff = l.Now() - whole.Age
		}
		from, to := (r.AsOf-choice.From.Millis)/f.Bucket*f.Bucket, feature.NoEnd
		if choice.To.Kind != feature.Unbounded {
			to = (r.AsOf - choice.To.Millis + f.Bucket - 1) / f.Bucket * f.Bucket
		}
		var low, high int64
		for _, a := range r.group.attempts {
			if a.keys[field] == r.keys[field] && a.earliest >= from && a.latest < to && (a == r.attempt || a.acknowledgedAt < cutoff) {
				low |= 1 << a.bit
			}
			if a.keys[field] == r.keys[field] && a.latest >= from && a.earliest < to && (a == r.attempt || a.copies > 0) {
				high |= 1 << a.bit
			}
		}
		switch {
		case kind == spend && (low&^got.Value != 0 || got.Value&^high != 0):
			l.broke("the spend from %d to %d is %#x, and must be from %#x to %#x", from, to, got.Value, low, high)
		case kind == attempts && whole.Status == answer.OK && (r.attempt == nil || r.attempt.earliest >= from) && got.Value != whole.Value:
			l.broke("a chosen window that is the whole one has %d attempts, and its feature %d", got.Value, whole.Value)
		}
	}
}
