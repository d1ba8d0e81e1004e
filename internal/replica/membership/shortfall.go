package membership

import (
	"cmp"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/trust"
)

// A resume that turns out to have lost entries took a risk that nobody accepted. Once the log says so, the shard goes on as after one.

// A Shortfall is what the log says of such resumes.
type Shortfall struct {
	// Through is an index. No resume up to there needs to be logged any more.
	Through uint64 `json:"through"`
	// Open says that no entry.Renewal has followed. Document is then the earliest version that one of them went on from.
	Open     bool   `json:"open,omitempty"`
	Document uint64 `json:"document"`
}

// LogShortfall tries once to have the log say that a resume has lost entries. It may be called at any time.
func (m *Member) LogShortfall(r trust.Resume) {
	if s := &m.self; s.serving {
		s.Propose(entry.Encode(entry.Shortfall, r.Index, r.ID, r.Document))
	}
}

func (s *State) applyShortfall(index uint64, body *codec.Reader) (isNew bool) {
	founding, id, document := body.Uvarint(), body.Uvarint(), body.Uvarint()
	if founding <= s.Shortfall.Through {
		return false
	}
	if s.WentOnShort(document) {
		document = s.Shortfall.Document
	}
	s.Risk = cmp.Or(s.Risk, id)
	s.Shortfall = Shortfall{max(index, founding), true, document}
	return true
}

// WentOnShort reports that the Risk was taken before the log came to a version of its document, and found out only afterwards.
func (s *State) WentOnShort(document uint64) bool {
	return s.Shortfall.Open && s.Shortfall.Document < document
}
