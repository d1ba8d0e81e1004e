package traffic

import "math"

// RevisionName is that of the field which numbers revisions. An event has at most one, with the number 1.
const RevisionName = "rev"

// revisionField stands for it among a request's Fields.
const revisionField Field = math.MaxUint8

const (
	// tip is what a revision adds to an amount.
	tip = 100
	// One revision in reversalsOneIn turns a success into a failure, or the other way round.
	reversalsOneIn = 10
)

// Revision returns an event's revision. It takes that, or the first copy.
func (r *Request) Revision() Request { return r.withRevised(true) }

// Original is the inverse of Revision.
func (r *Request) Original() Request { return r.withRevised(false) }

func (r *Request) withRevised(revised bool) Request {
	other := *r
	if other.Revised = revised; revised == r.Revised {
		return other
	}
	if Scramble(r.ID+1)%reversalsOneIn == 0 {
		other.Values[Outcome] ^= 1
	}
	if revised {
		other.Values[Amount] += tip
	} else {
		other.Values[Amount] -= tip
	}
	return other
}
