package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
	"example.com/velocity/internal/ops/transfer"
)

// A rowEncoder turns rows into encoded events, through the same intake as live requests. Each worker has one.
type rowEncoder struct {
	clusterID   string
	defs        *feature.Set
	retention   int64
	hasher      *event.Hasher
	clock       current.Clock
	source      source.Options
	derived     derivedFields
	keepsAnyAge func(eventType string) bool
	keepRows    bool
	takesTags   bool // the cluster does, in the ids of carried copies
	earlier     *earlierCopies

	rows    *rowReader
	request intake.Request
}

func newRowEncoder(r *run) *rowEncoder {
	return &rowEncoder{
		clusterID: r.cluster.Map.ID, defs: r.cluster.Map.Features, hasher: r.Hasher, clock: r.cluster.Clock,
		source: r.Reading.Source, rows: newRowReader(r), retention: retentionOf(r.cluster.Map), keepsAnyAge: keepsAnyAge(r.cluster.Map),
		derived: findDerived(r.cluster.Map.Features), keepRows: r.RawRejects, earlier: r.earlier, takesTags: r.cluster.Map.Active >= version.Fourth,
	}
}

// retentionOf returns the age at which a row expires. Features that are being added need their rows already.
func retentionOf(m *cluster.Map) int64 {
	return max(m.Features.Retention(), m.LatestFeatures().Retention())
}

// keepsAnyAge returns a test for the types of event that never expire, since a lifetime feature takes them.
func keepsAnyAge(m *cluster.Map) func(eventType string) bool {
	return func(eventType string) bool {
		return m.Features.KeepsAnyAge(eventType) || m.LatestFeatures().KeepsAnyAge(eventType)
	}
}

// encodeBatch returns the job's events, and notes its totals and problems.
func (e *rowEncoder) encodeBatch(ctx context.Context, j *job, path string, rows []source.Row) (chunks []*transfer.Chunk, _ error) {
	now := e.clock.Millis()
	oldest := now - e.retention
	table := j.batch.Table
	e.rows.begin(j.batch)
	e.rows.settleBooleans(ctx, j.batch, rows)
	j.batch = source.Batch{} // it is larger than the chunk, which may wait long
	chunk, ours := transfer.NewChunk(len(rows)), e.hasher.Fingerprint()
	inquiry := e.earlier.newInquiry()
	for i := range rows {
		row := &rows[i]
		parsed, from, err := e.rows.read(row)
		fingerprint := from.Fingerprint
		err, stop := e.encodeRow(parsed, err, fingerprint, ours, now)
		if stop != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, row.Number, stop)
		}
		if from.Note != "" {
			if note, err := e.takeNote(j, from); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", path, row.Number, err)
			} else if note.Alone() && parsed.ID == "" {
				continue
			}
		}
		if err := e.watchForHeaders(j, path, table, row, err); err != nil {
			return nil, err
		}
		if fingerprint == ours {
			err = e.checkType(j, parsed, err)
			j.countExported(parsed, checksumsOf(e.defs, parsed, e.request.Warnings), err)
		}
		j.totals.Rows++
		switch {
		case errors.Is(err, errIgnoredType):
			j.totals.DroppedType++
		case err != nil:
			j.totals.Rejected++
			j.problems = append(j.problems, e.problem(path, table, row, rejected, err))
		case e.request.Time < oldest && !e.keepsAnyAge(parsed.Type):
			j.totals.Expired++
			j.gaps.AddExpired(e.defs.IDMemory, parsed.Type, e.request.Time)
		default:
			j.totals.Loaded++
			j.reach.addRow(parsed.Type, e.request.Time)
			chunk.Add(e.request.Encoded)
			if fingerprint != "" {
				e.derived.noteMissing(&j.gaps, parsed)
			} else {
				inquiry.add(i, e.request.Encoded)
				j.noteIfUncounted(&e.request)
			}
			if warnings := e.request.Warnings; len(warnings) > 0 {
				j.totals.Incomplete++
				j.problems = append(j.problems, e.problem(path, table, row, incomplete, joinWarnings(warnings)))
			}
		}
		if chunk.Size() > transfer.MaxChunk/2 {
			chunks, chunk = append(chunks, chunk), transfer.NewChunk(len(rows)-i)
		}
	}
	losers, err := inquiry.outranked(ctx)
	for _, i := range losers {
		j.totals.Outranked++
		j.problems = append(j.problems, e.problem(path, table, &rows[i], outranked, errOutranked))
	}
	slices.SortStableFunc(j.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	return append(chunks, chunk), err
}

// encodeRow takes a row as it was read, with any mistake. It returns why the row is rejected, or why the whole import must stop.
func (e *rowEncoder) encodeRow(parsed *intake.Event, mistake error, fingerprint, ours string, now int64) (rejection, stop error) {
	switch {
	case errors.Is(mistake, spelling.ErrMarks): // in a pipe, which the survey hasn't read
		return nil, mistake
	case mistake != nil:
		return mistake, nil
	case fingerprint != "" && fingerprint != ours:
		return nil, fmt.Errorf("this export comes from a cluster with another secret (this cluster's is %s), so its keys would match nothing here", ours)
	case fingerprint == "" && e.rows.arrived != "":
		return nil, fmt.Errorf("only an export's rows keep their arrival, and others arrive when they are imported; "+
			"pass --ignore %s, and give a backtest this file itself", source.ArrivedName)
	}
	if rejection = e.prepare(parsed, fingerprint, now); errors.Is(rejection, transfer.ErrUpgradeUnfinished) {
		return nil, rejection
	}
	return rejection, nil
}

// prepare fills the request, and stamps its event if an export says when it arrived.
func (e *rowEncoder) prepare(parsed *intake.Event, fingerprint string, now int64) error {
	if err := e.request.Import(e.defs, e.hasher, parsed, fingerprint, now); err != nil || fingerprint == "" {
		return err
	}
	if tags := e.tagsInDoubt(parsed.ID); tags != "" && !e.takesTags {
		return transfer.ErrUpgradeUnfinished
	} else if tags != "" {
		tagged := *parsed
		tagged.ID += tags
		return e.prepare(&tagged, fingerprint, now)
	} else if e.rows.arrived == "" {
		return nil
	}
	arrived, err := e.rows.arrival()
	if err == nil && arrived.UnixMilli() > now+limits.MaxFuture.Milliseconds() {
		return fmt.Errorf("%s is in the future", source.ArrivedName)
	}
	imported, flagErr := e.rows.wasImported()
	stamp := event.Stamp{Arrived: arrived.UnixMilli(), Imported: imported}
	e.request.Encoded = stamp.Append(e.request.Encoded, e.request.Time)
	return cmp.Or(err, flagErr)
}

// tagsInDoubt returns what to add to the id of the request's event, if that is a copy which was carried without tags.
func (e *rowEncoder) tagsInDoubt(id string) string {
	var encoded event.Event
	if _, carried := event.HashInCarriedID(id); !carried || encoded.Decode(e.request.Encoded) != nil {
		return ""
	}
	return string(e.defs.TagsInDoubt(&encoded))
}

func (j *job) noteIfUncounted(r *intake.Request) {
	if warning, _ := r.Uncounted(); warning.Uncounted == intake.LacksField {
		j.uncounted++
	}
}

// countExported takes a row of an export. One that is rejected hasn't come, unless the user does without its type.
func (j *job) countExported(e *intake.Event, sums transfer.Checksums, rejection error) {
	j.origin = max(j.origin, unnamedExport)
	if rejection == nil || errors.Is(rejection, errIgnoredType) {
		j.tally.Read.Add(sums)
	}
	if rejection == nil {
		j.tally.LatestRow = max(j.tally.LatestRow, e.Time.UnixMilli())
	}
}

// isOfDroppedType takes an exported row and its rejection. A cluster keeps a type whose last feature is dropped, but its feature file doesn't.
func isOfDroppedType(e *intake.Event, err error) bool {
	mistake, ok := errors.AsType[*intake.Error](err)
	return ok && mistake.Code == intake.UnknownType && e.Type != ""
}

var errIgnoredType = errors.New("--ignore-type leaves the row out")

// checkType takes an exported row and its rejection, if any, in an import or a scan.
// It leaves it to the user to tell a type that the source has dropped from one that this cluster has yet to be given.
func (e *rowEncoder) checkType(j *job, parsed *intake.Event, rejection error) error {
	if !isOfDroppedType(parsed, rejection) {
		return rejection
	} else if slices.Contains(e.rows.reading.IgnoreTypes, parsed.Type) {
		return errIgnoredType
	}
	j.lackedType++
	return fmt.Errorf("no feature here names the event type %s; use a feature file that does, such as the source's, or pass --ignore-type %[1]s to do without such events", intake.Clip(parsed.Type))
}

// takeNote takes an export's note, even from a row that is rejected.
func (e *rowEncoder) takeNote(j *job, from jsonbody.Provenance) (transfer.ExportNote, error) {
	exported, err := readNote(from, e.hasher)
	if err == nil && exported.Version >= transfer.TaggedNoteVersion && !e.takesTags {
		err = transfer.ErrUpgradeUnfinished
	} else if err == nil {
		err = cmp.Or(exported.Fits(e.defs), e.checkRevisionsOf(&exported))
	}
	if err != nil {
		return exported, err
	}
	note, err := noteFor(exported, e.defs, e.source)
	if err != nil {
		return exported, err
	}
	j.notes = append(j.notes, note)
	j.gaps.Add(note.Gaps)
	if exported.Total != nil {
		j.reach.addExport(&exported, exported.LifetimesFor(e.defs, leftOut(&exported, e.source)))
	}
	by := provenanceBy(exported, e.clusterID)
	j.tally.add(tallyOf(exported, e.source))
	j.origin, j.tally.AsOf = max(j.origin, by.Origin), max(j.tally.AsOf, by.AsOf)
	return exported, nil
}

func joinWarnings(warnings []intake.Warning) error {
	messages := make([]string, len(warnings))
	for i, w := range warnings {
		messages[i] = w.Message
	}
	return errors.New(strings.Join(messages, "; "))
}
