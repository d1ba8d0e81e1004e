package coordinator

import (
	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

// A part is the call's business with one shard.
type part struct {
	cluster.Part
	settling bool // the answer must come from the log
	storing  bool // a strict write is in its first round
	misfit   bool // a majority has answered, but not so that their answers can be merged
	stored   bool // a majority has the event on disk
	resolved bool // its values are in
	refusal  wire.Refusal
	replies  uint16 // at least as many as are kept for it
	asked    [cluster.MaxSeats + 1]askedNode

	awaitsPieces bool  // its replies may fit once more of a hot key's tapes has come
	remerges     uint8 // how often it has tried that
}

type askedNode struct {
	node    cluster.NodeID
	waiting bool // for an answer
	wrote   bool // it was asked to store the event
	firm    bool // it has given all that was asked
	spare   bool // it was last asked as the spare
	// For a strict write:
	holds bool // it has stored the event
	lacks bool // it answered the second round without, and is to be asked to store it first
}

// node returns the record of a node. If moves have used up the records, it takes over the last.
func (p *part) node(id cluster.NodeID) *askedNode {
	for i := range p.asked {
		if a := &p.asked[i]; a.node == id || a.node == 0 {
			a.node = id
			return a
		}
	}
	p.asked[len(p.asked)-1] = askedNode{node: id}
	return &p.asked[len(p.asked)-1]
}

// askAfresh forgets who has answered.
func (p *part) askAfresh() {
	for i := range p.asked {
		p.asked[i].waiting, p.asked[i].firm = false, false
	}
}

// fallBack asks again for answers that wait for the log. Any majority of those fit together.
func (p *part) fallBack() {
	p.settling, p.misfit = true, false
	p.askAfresh()
}

// noteRefusal remembers the last refusal, except that overload outranks any other: it ends the call at once.
func (p *part) noteRefusal(refusal wire.Refusal) {
	if refusal != wire.NotRefused && p.refusal != wire.Overloaded {
		p.refusal = refusal
	}
}

func (p *part) firmAnswers() (count int) {
	for _, asked := range p.asked {
		if asked.firm {
			count++
		}
	}
	return count
}
