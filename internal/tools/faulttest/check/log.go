package check

import (
	"fmt"
	"maps"
	"slices"

	"example.com/velocity/internal/tools/faulttest/record"
)

// A loggedRow is a row of export events with the writes that it could have come from.
type loggedRow struct {
	*record.Event
	sources []*record.Op
}

type fieldValue struct{ field, value string }

// A dictionary pairs identifiers with their hashes. The checker has no secret to hash with, so it
// learns the pairs from the ids whose copies all carried the same value.
type dictionary struct {
	hashOf map[fieldValue]string
	taken  map[fieldValue]bool // hashes that have an identifier
}

func (e *evidence) learnHashes() dictionary {
	d := dictionary{hashOf: map[fieldValue]string{}, taken: map[fieldValue]bool{}}
	for _, row := range e.Final.Events {
		writes := e.writes[row.ID]
		if len(writes) == 0 {
			continue
		}
		for field, value := range writes[0].Fields {
			differs := func(op *record.Op) bool { return op.Fields[field] != value }
			plain, hashed := fieldValue{field, value}, fieldValue{field, row.Fields[field]}
			if e.rules.IsIdentifier(field) && hashed.value != "" && d.hashOf[plain] == "" && !d.taken[hashed] && !slices.ContainsFunc(writes, differs) {
				d.hashOf[plain], d.taken[hashed] = hashed.value, true
			}
		}
	}
	return d
}

// fits reports whether hash can be the hash of a field's value.
func (d dictionary) fits(field, value, hash string) bool {
	if value == "" || hash == "" {
		return value == hash
	}
	if known := d.hashOf[fieldValue{field, value}]; known != "" {
		return hash == known && hash != value
	}
	return !d.taken[fieldValue{field, hash}]
}

func (e *evidence) matchRows() []loggedRow {
	d := e.learnHashes()
	rows := make([]loggedRow, len(e.Final.Events))
	for i := range rows {
		row := &rows[i]
		row.Event = &e.Final.Events[i]
		for _, op := range e.writes[row.ID] {
			if e.couldBeSource(d, op, row.Event) {
				row.sources = append(row.sources, op)
			}
		}
	}
	return rows
}

func (e *evidence) couldBeSource(d dictionary, op *record.Op, row *record.Event) bool {
	losses := e.lossesOf(op)
	for field := range e.rules.Fields {
		sent, logged := op.Fields[field], row.Fields[field]
		if loss, erased := losses[field]; erased && (logged == "" || loss.by != record.Never) {
			sent = ""
		}
		if identifier := e.rules.IsIdentifier(field); identifier && !d.fits(field, sent, logged) || !identifier && sent != logged {
			return false
		}
	}
	return op.Type == row.Type && (timeOf(op) == 0 || timeOf(op) == row.Time)
}

// writesWithRows returns the writes that the kept rows could have come from.
func (e *evidence) writesWithRows(keep func(loggedRow) bool) map[*record.Op]bool {
	found := map[*record.Op]bool{}
	for _, row := range e.rows {
		if keep(row) {
			for _, op := range row.sources {
				found[op] = true
			}
		}
	}
	return found
}

func acknowledgedAreLogged(e *evidence, r *Result) {
	logged := e.writesWithRows(func(loggedRow) bool { return true })
	for _, op := range e.Ops {
		if e.Final != nil && op.Outcome == record.Stored {
			r.require(logged[op], func() string { return fmt.Sprintf("%v: stored, but export events lacks that copy", op) })
		}
	}
}

func refusedAreNotLogged(e *evidence, r *Result) {
	logged := e.writesWithRows(func(row loggedRow) bool { return !slices.ContainsFunc(row.sources, (*record.Op).MayCount) })
	for _, op := range e.Ops {
		if e.Final != nil && op.IsWrite() && !op.MayCount() {
			r.require(!logged[op], func() string { return fmt.Sprintf("%v: %s, but in export events", op, op.Outcome) })
		}
	}
}

func loggedWereSent(e *evidence, r *Result) {
	seen := map[string]bool{}
	for _, row := range e.rows {
		text := fmt.Sprint(*row.Event)
		r.require(len(row.sources) > 0 && !seen[text], func() string {
			return fmt.Sprintf("%s matches %d writes; listed before: %t", text, len(row.sources), seen[text])
		})
		seen[text] = true
	}
}

// eventsAreWhole takes the log as the truth: the final reads must count each event in it on every key, and no other.
func eventsAreWhole(e *evidence, r *Result) {
	if e.Final == nil {
		return
	}
	logged := ledger{}
	for _, row := range e.rows {
		c := knownCopy{earliest: row.Time, latest: row.Time}
		if slices.ContainsFunc(row.sources, func(op *record.Op) bool { return !maps.Equal(op.Fields, row.sources[0].Fields) }) {
			c.acknowledged = record.Never // the hashes don't tell which of these copies it is
		}
		for _, op := range row.sources {
			kept := op.Event
			kept.Fields = maps.Clone(op.Fields)
			maps.DeleteFunc(kept.Fields, func(field, _ string) bool { return row.Fields[field] == "" })
			logged.add(e.rules, &kept, c)
		}
	}
	earlier := func(op *record.Op) bool { return op.Start < e.Final.ReadsFrom }
	e.checkValues(r, logged, slices.DeleteFunc(slices.Clone(e.Ops), earlier), record.OK)
}

func auditIsClean(e *evidence, r *Result) {
	if e.Final != nil {
		r.require(e.Final.AuditError == "", func() string { return e.Final.AuditError })
	}
}
