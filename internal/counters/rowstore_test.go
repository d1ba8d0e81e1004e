package counters

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
)

func TestRowsAreReusedOnlyOnceEveryReaderHasFinished(t *testing.T) {
	const applied, entry = 4, 7
	for reader, hold := range map[string]func(*rowStore, *Batch) (through uint64, finish func()){
		"whoever needs their entry": func(*rowStore, *Batch) (uint64, func()) { return entry - 1, func() {} },
		"a job":                     func(r *rowStore, _ *Batch) (uint64, func()) { return entry, r.lend() },
		"a command": func(r *rowStore, b *Batch) (uint64, func()) {
			cmd := new(inline.Command)
			r.noteRead(b, cmd)
			return entry, func() { cmd.Finish(nil) }
		},
	} {
		r := new(rowStore)
		b := r.newBatch([]byte("rows"), applied)
		b.Follows = applied
		b.chunk.logged(entry)
		r.closeChunk()
		through, finish := hold(r, b)
		if r.recycle(through); string(b.Rows) != "rows" {
			t.Errorf("they were reused while %s read them", reader)
		}
		finish()
		if r.recycle(entry); string(b.Rows) == "rows" {
			t.Errorf("they weren't reused once %s had finished", reader)
		}
	}
}

func TestRowsThatAreAbandonedOrUnloggedHoldUpNoOthers(t *testing.T) {
	r := new(rowStore)
	abandoned := r.newBatch([]byte("rows"), 0)
	r.abandon()
	unlogged, later := r.newBatch([]byte("rows"), 0), r.newBatch([]byte("rows"), 0)
	abandoned.chunk.logged(1)
	later.chunk.logged(1)
	r.closeChunk()
	if r.recycle(1); string(abandoned.Rows) != "rows" || string(unlogged.Rows) != "rows" || string(later.Rows) == "rows" {
		t.Errorf("the rows are %q, %q and %q", abandoned.Rows, unlogged.Rows, later.Rows)
	}
}

func TestAReaderThatNeverEndsKeepsNoLaterRows(t *testing.T) {
	for reader, hold := range map[string]func(*rowStore, *Batch){
		"a job":     func(r *rowStore, _ *Batch) { r.lend() },
		"a command": func(r *rowStore, b *Batch) { r.noteRead(b, new(inline.Command)) },
	} {
		r := new(rowStore)
		first := r.newBatch([]byte("rows"), 0)
		hold(r, first)
		for second := range uint64(600) {
			r.newBatch([]byte("more"), second).chunk.logged(second + 1)
			r.endPeriodIfDue(time.Duration(second) * time.Second)
			r.recycle(second + 1)
		}
		if r.chunks.Len() > 2*int(longestLoan.Seconds()) || string(first.Rows) != "rows" {
			t.Errorf("%s keeps %d chunks, and reads %q", reader, r.chunks.Len(), first.Rows)
		}
	}
}
