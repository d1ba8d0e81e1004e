package control

import (
	"encoding/json"
	"slices"
)

// Release 0.5 has one message for every CoverageChange, with the same members as their JSON. One member says which change it is.
// A message may also have members that come later in this list.
var legacyMembers = []legacyMember{
	{"ceiling", new(LowerGaps)}, {"wrote", new(NoteBackup)}, {"followed_by", new(NoteStandby)}, {"forget_standbys", new(DropStandbys)},
	{"definitions", new(TakeFeatures)}, {"promote", new(Promote)}, {"demote", new(Demote)}, {"final_backup", new(NameFinalBackup)},
	{"yield", new(Yield)}, {"begin", new(BeginRestore)}, {"end", new(EndRestore)}, {"positions", new(AdvanceRestore)},
	{"rewind_ms", new(GoBack)}, {"regain_trust", new(RegainTrust)}, {"lost_rounds", new(NoteLostRounds)},
}

type legacyMember struct {
	name string
	of   CoverageChange
}

// EncodeLegacyCoverage returns a change's message for release 0.5, or nil if that release has none.
func EncodeLegacyCoverage(c CoverageChange) []byte {
	i := slices.IndexFunc(legacyMembers, func(l legacyMember) bool { return KindOf(l.of).Name == KindOf(c).Name })
	if i < 0 {
		return nil
	}
	var members map[string]json.RawMessage
	_ = json.Unmarshal(Encode(c), &members) // it has just been encoded
	switch c.(type) {
	case *Demote, *Promote, *DropStandbys, *RegainTrust: // their member is a flag
		members[legacyMembers[i].name] = json.RawMessage("true")
	}
	text, _ := json.Marshal(members) // likewise
	return text
}

// DecodeLegacyCoverage reads such a message. One with none of the members changes nothing.
func DecodeLegacyCoverage(text []byte) (Change, error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return nil, err
	}
	for _, l := range legacyMembers {
		if members[l.name] != nil {
			return KindOf(l.of).Decode(text)
		}
	}
	return KindOf(new(NoteLostRounds)).Decode(text)
}
