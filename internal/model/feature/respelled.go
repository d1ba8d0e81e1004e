package feature

// The first release hashed some emails and networks in other spellings than later ones do. A hash can't be respelled,
// so the value of such a key lacks the events from before Set.Respelled. Definitions that were stored without that time may be
// the first release's, or those of a cluster that took over its events. Until EndRespelling, every window reaches back before it.

// EndRespelling returns the same version of the definitions, with an upgrade that is over by now.
func (s *Set) EndRespelling(now int64) *Set {
	dated := *s
	dated.Respelled = s.respelledBy(now)
	return dated.clone()
}

// ForRespelledKey returns a feature as it is for a key that the first release hashed otherwise.
func (s *Set) ForRespelledKey(f *Feature) *Feature {
	if f.IsLifetime { // its backfill dates it from then on
		return f
	}
	shorter := *f
	shorter.WholeFrom = max(f.WholeFrom, s.Respelled)
	return &shorter
}

// MayLackOtherSpellings reports that a feature reads an email or a network, and that its window may have events of the first release.
// That kept an email's unusual spellings apart, and put an IPv4 host behind a translator into the translator's network.
// No request shows which keys had such events.
func (s *Set) MayLackOtherSpellings(f *Feature, asOf int64) bool {
	if f.WindowStart(asOf) >= s.Respelled {
		return false
	}
	for number := range uint8(len(s.Fields)) {
		if kind := s.Fields[number].Type; f.Needs.Has(number) && (kind == Email || kind == Network) {
			return true
		}
	}
	return false
}
