package tiers

import "example.com/velocity/internal/model/codec"

// AppendSummary appends all that Matches compares.
func (s Set) AppendSummary(dst []byte) []byte {
	if len(s) == 0 {
		return dst
	}
	info := s.whole()
	dst = codec.AppendUvarints(dst, info.After, info.Through, uint64(info.First), uint64(info.Last), uint64(info.Clock), uint64(info.Version))
	for _, departure := range info.Departures {
		dst = codec.AppendUvarints(dst, uint64(departure))
	}
	return codec.AppendUvarints(dst, s.digest())
}
