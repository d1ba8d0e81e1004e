package amend

import (
	"maps"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// voids are the records to take back. Doing so twice changes nothing.
type voids struct {
	keys    map[event.Hash]bool
	members map[event.Hash]membership
}

// A membership is a member's key.
type membership struct {
	key     event.Hash
	keyGoes bool
}

func newVoids() voids { return voids{map[event.Hash]bool{}, map[event.Hash]membership{}} }

func (v voids) count() int { return len(v.keys) + len(v.members) }

// keyGoes reports that an event's key in the group of a change has another hash from now on.
func (j *Job) keyGoes(c *record.Change, e *event.Event) bool {
	_, next := j.Rules.Key(c.Shape.Group.Slot, e)
	return next != c.Key
}

// hasErasedMember reports that a change's member in one feature is an identifier that has been erased anew.
func (j *Job) hasErasedMember(c *record.Change, bit uint8) bool {
	group := c.Shape.Group
	operand := group.Features[bit].Operand
	return c.Shape.OfMembers()>>bit&1 != 0 && j.Added.Times(group.Operands[operand].Field, c.Operands[operand]) != nil
}

func (j *Job) noteVoids(v voids, row *event.Row) {
	j.changes = j.formerRules.AppendChanges(j.changes[:0], row)
	for _, c := range j.changes {
		keyGoes := j.keyGoes(&c, &row.Event)
		if keyGoes {
			v.keys[c.Key] = true
		}
		for m := c.Shape.TracedLeads(c.Features); m != 0; m &= m - 1 {
			bit := uint8(bits.TrailingZeros8(m))
			if keyGoes || j.hasErasedMember(&c, bit) {
				v.members[j.Rules.Member(&c, bit)] = membership{c.Key, keyGoes}
			}
		}
	}
}

// recordsPerStep take about 100 µs to look up.
const recordsPerStep = 32

// A voidWriter makes the run of some voids.
type voidWriter struct {
	*Job
	out     *runs.Writer
	earlier *runs.Reader
	editor  record.Editor
	read    int
	// leavers has, for each key that stays, a record that takes its erased members out of their buckets.
	leavers map[event.Hash][]byte
}

func (j *Job) writeVoids(v voids) (*runs.Run, error) {
	const usualEntry = 20
	w := voidWriter{
		Job: j, out: j.RunFolder.NewWriter(j.Priority, j.info(), int64(v.count())*usualEntry),
		earlier: j.current().Base.Runs.NewReader(j.Rules, j.Horizon), leavers: map[event.Hash][]byte{},
	}
	err := w.writeMembers(v.members)
	if err == nil {
		err = w.writeKeys(v.keys)
	}
	return w.out.Finish(err)
}

// void returns the record that it has taken back, if there was one.
func (w *voidWriter) void(t runs.Table, hash event.Hash) ([]byte, error) {
	earlier, err := w.earlier.Record(t, hash)
	if earlier != nil {
		w.out.AddVoid(hash, w.Rules.ShapeOf(earlier), earlier)
	}
	w.read++
	if err == nil && w.read%recordsPerStep == 0 {
		err = w.Pace()
	}
	return earlier, err
}

func (w *voidWriter) writeMembers(members map[event.Hash]membership) error {
	w.out.Begin(runs.Members, int64(len(members)))
	for _, hash := range slices.SortedFunc(maps.Keys(members), event.Hash.Compare) {
		earlier, err := w.void(runs.Members, hash)
		if err != nil {
			return err
		}
		if m := members[hash]; earlier != nil && !m.keyGoes {
			w.leave(m, earlier)
		}
	}
	return nil
}

func (w *voidWriter) leave(m membership, member []byte) {
	shape := w.Rules.ShapeOf(member)
	for bit, bucket := range shape.LastBuckets(member, w.Horizon) {
		if bucket != 0 {
			e := record.Edit{Time: int64(bucket) * shape.Group.Features[bit].Bucket}
			e.Move(uint8(bit), record.Move{From: bucket})
			w.leavers[m.key] = w.editor.Apply(nil, w.leavers[m.key], shape.Key(), &e, w.Horizon)
		}
	}
}

func (w *voidWriter) writeKeys(gone map[event.Hash]bool) (err error) {
	all := slices.AppendSeq(slices.Collect(maps.Keys(gone)), maps.Keys(w.leavers))
	slices.SortFunc(all, event.Hash.Compare)
	w.out.Begin(runs.Keys, int64(len(all)))
	for i := 0; i < len(all) && err == nil; i++ {
		if left := w.leavers[all[i]]; left != nil {
			err = w.out.AddRecord(all[i], w.Rules.ShapeOf(left), left)
		} else {
			_, err = w.void(runs.Keys, all[i])
		}
	}
	return err
}
