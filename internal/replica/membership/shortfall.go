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

// LogShortfall tries once to have the log say that a resume has lost entries, and reports whether it does. It may be called at any time.
func (m *Member) LogShortfall(r trust.Resume) (logged bool) {
	s := &m.self
	if !s.serving {
		return false
	}
	if logged = r.Index <= s.state.Shortfall.Through; !logged {
		s.Propose(entry.Encode(entry.Shortfall, r.Index, r.ID, r.Document))
	}
	return logged
}

func (s *State) applyShortfall(index uint64, body *codec.Reader) {
	founding, id, document := body.Uvarint(), body.Uvarint(), body.Uvarint()
	if founding <= s.Shortfall.Through {
		return
	}
	if s.WentOnShort(document) {
		document = s.Shortfall.Document
	}
	s.Risk = cmp.Or(s.Risk, id)
	s.Shortfall = Shortfall{max(index, founding), true, document}
}

// WentOnShort reports that the Risk was taken before the log came to a version of its document, and found out only afterwards.
func (s *State) WentOnShort(document uint64) bool {
	return s.Shortfall.Open && s.Shortfall.Document < document
}
