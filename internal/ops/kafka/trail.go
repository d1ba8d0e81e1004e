package kafka

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/region"
)

// A trail says how far a group had come in one partition at some past times. A record's timestamp can't tell that,
// since a consumer may lag. After a break, the group goes back along the trail to records that the cluster surely has.
type trail struct {
	lastBreak int64  // the end of the last break that the group has gone back for
	furthest  int64  // the highest offset that it has committed. The records before it are a replay
	steps     []step // in order of their offsets
	// lacksEpoch says that release 0.6 committed it during a replay, and so with the epoch of the last record that was replayed.
	lacksEpoch bool

	// The rest isn't in its text.
	epoch  int32 // the leader epoch of the record before furthest, or -1. The commits of a replay have it as theirs
	since  int64 // the cluster may lack what the group had stored from then on, until the replay has ended
	warned bool  // that the replay lacks some records
}

// A step says that all records before an offset were acknowledged by some time on the cluster's clock.
type step struct {
	second int64 // since 1970
	offset int64
}

// beforeStart is the offset of a first step which says that the group had consumed records that no offset leads back to.
const beforeStart = -1

// never is the second of a last step, at furthest, which marks the text of a replay whose commit has the trail's epoch.
// Release 0.6 never goes back to that step, and drops it from its own commits like any other that is beyond their offset.
const never = 1 << 34

func (t *trail) isInReplay() bool {
	return len(t.steps) > 0 && t.steps[len(t.steps)-1].offset < t.furthest
}

// restart forgets the past, when the group goes on from an offset although records that it had consumed are gone.
func (t *trail) restart(now, offset int64) {
	if t.steps = nil; offset == 0 {
		t.steps = []step{{now/1000 + 1, beforeStart}}
	}
}

// reach notes a commit, which may also go back.
func (t *trail) reach(now, offset int64, epoch int32) {
	if offset >= t.furthest {
		t.furthest, t.epoch = offset, epoch
	}
	t.steps = slices.DeleteFunc(t.steps, func(s step) bool { return s.offset > offset })
	if last := len(t.steps) - 1; last < 0 || t.steps[last].offset < offset {
		t.steps = append(t.steps, step{now/1000 + 1, offset})
		t.thin()
	}
}

// thin drops each step whose neighbours are no further apart than they are old.
// That leaves a few dozen for a year, and a replay is at most twice as long as it needs to be.
func (t *trail) thin() {
	now := t.steps[len(t.steps)-1].second
	for i := len(t.steps) - 2; i > 0; i-- {
		if before, after := t.steps[i-1].second, t.steps[i+1].second; after-before <= now-after {
			t.steps = slices.Delete(t.steps, i, i+1)
		}
	}
}

// firstInDoubt returns the first offset that may have been acknowledged after some time.
// It isn't sure of that if the trail begins later, and not with the first record that the group consumed.
func (t *trail) firstInDoubt(since int64) (offset int64, sure bool) {
	for _, s := range slices.Backward(t.steps) {
		if s.second*1000+region.ClocksAgree <= since {
			return max(s.offset, 0), true
		}
	}
	return max(t.steps[0].offset, 0), t.steps[0].offset == 0
}

func (t *trail) String() string {
	data := binary.AppendVarint(binary.AppendVarint(nil, t.lastBreak), t.furthest)
	steps := t.steps
	if t.isInReplay() {
		steps = append(slices.Clip(steps), step{never, t.furthest})
	}
	var before step
	for _, s := range steps {
		data, before = binary.AppendVarint(binary.AppendVarint(data, s.second-before.second), s.offset-before.offset), s
	}
	return base64.RawStdEncoding.EncodeToString(data)
}

// parseTrail returns nil for text that holds no trail.
func parseTrail(text string) *trail {
	data, err := base64.RawStdEncoding.DecodeString(text)
	r := codec.NewReader(data)
	t := &trail{lastBreak: r.Varint(), furthest: r.Varint()}
	for s := (step{}); r.Len() > 0 && r.Err() == nil; {
		s = step{s.second + r.Varint(), s.offset + r.Varint()}
		t.steps = append(t.steps, s)
	}
	t.lacksEpoch = t.isInReplay()
	t.steps = slices.DeleteFunc(t.steps, func(s step) bool { return s.second == never })
	if err != nil || r.Err() != nil || len(t.steps) == 0 {
		return nil
	}
	return t
}
