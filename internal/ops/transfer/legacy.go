package transfer

import (
	"fmt"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/ops/rpc"
)

// legacyCoverageRoute is where release 0.5 sends and serves every control.CoverageChange.
const legacyCoverageRoute = "coverage"

// LegacyRequest returns the route under Prefix, and the body, by which a node of release 0.5 takes a change of a Direct kind.
func LegacyRequest(c control.Change) (route string, body []byte, _ error) {
	switch c := c.(type) {
	case *control.NoteHistory, *control.NoteTopics:
		return control.KindOf(c).Name, control.Encode(c), nil
	case control.CoverageChange:
		if body := control.EncodeLegacyCoverage(c); body != nil {
			return legacyCoverageRoute, body, nil
		}
	}
	return "", nil, rpc.Refuse(fmt.Errorf(`%w: this command works only after "velocity upgrade finish"`, control.ErrRefused))
}
