package shardlog

import "slices"

// Span returns the entries of one of the Files.
func (n *Loan) Span(i int) Span { return Span{From: n.full[i].first, To: n.end(i) - 1} }

// Locate returns the one of the Files that has an entry, or their number if that comes after them all.
func (n *Loan) Locate(index uint64) int { return n.locate(index) }

// Spliced returns the loan with another replica's files in place of its own from i to before j, and which of the other's those are.
// It returns nil unless that one has the same entries. Replicas end their files at different entries, so the first and the last
// may have more than is needed. Such a file is loose, and the log that adopts it writes it again without them.
func (n *Loan) Spliced(i, j int, other *Loan) (spliced *Loan, from, to int) {
	first, last := n.full[i].first, n.end(j-1)-1
	own, _ := n.term(last)
	if theirs, known := other.term(last); !known || theirs != own || other.first() > first {
		return nil, 0, 0
	}
	if first <= last {
		from, to = other.locate(first), other.locate(last)+1
	}
	taken := slices.Clone(other.full[from:to])
	if len(taken) > 0 { // or else its own have no entries
		head, tail := &taken[0], &taken[len(taken)-1]
		head.loose, head.first = head.loose || head.first < first, first
		tail.loose, tail.time = tail.loose || other.end(to-1) > last+1, min(tail.time, n.full[j-1].time)
	}
	spliced = &Loan{n.view}
	spliced.full = slices.Concat(n.full[:i], taken, n.full[j:])
	spliced.survey()
	return spliced, from, to
}
