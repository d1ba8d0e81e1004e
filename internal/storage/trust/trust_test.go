package trust

import (
	"log/slog"
	"slices"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
)

const (
	id        = 1<<TagShift | 1
	laterID   = id + 2
	foreignID = 2<<TagShift | 1
)

type incarnations = [cluster.MaxSeats]uint64

func TestJudge(t *testing.T) {
	log, known := Log{ID: id, Seq: 5, Term: 2, Index: 9, LastTerm: 1, Held: incarnations{1: 4}}, incarnations{3, 4, 5}
	seen := func(s witness.Standing, id, seq uint64) Evidence {
		return Evidence{Log: log, Witnessed: witness.Record{Standing: s, RaftID: id, Seq: seq}}
	}
	reminded := func(s State, r Reminder) Evidence { return Evidence{Log: log, State: s, Reminder: r} }
	for _, test := range []struct {
		name string
		Evidence
		want Verdict
	}{
		{"nothing", Evidence{}, Whole},
		{"a write-ahead log after a reboot", Evidence{WAL: WAL{Start: 5, End: 9}}, Forgetful},
		{"one as it was left", Evidence{WAL: WAL{Start: 4, End: 9, WitnessedStart: 5, WitnessedEnd: 8}}, Whole},
		{"one that forgot", Evidence{WAL: WAL{Forgot: true}}, Forgetful},
		{"a short one", Evidence{WAL: WAL{End: 7, WitnessedEnd: 8}}, WALLost},
		{"a hole after a reboot", Evidence{WAL: WAL{End: 9, HoleEnd: 5}}, WALLost},
		{"a released hole", Evidence{WAL: WAL{End: 9, HoleEnd: 5, WitnessedStart: 5}}, Whole},

		{"a log as it was left", seen(witness.Proven, id, 5), Whole},
		{"an older one", seen(witness.Proven, id, 6), BehindWitness},
		{"an older one that was rejoining", seen(witness.Unproven, laterID, 6), BehindWitness},
		{"another than the proven one", seen(witness.Proven, foreignID, 1), LogLost},
		{"another than an unproven one", seen(witness.Unproven, foreignID, 6), Whole},
		{"a condemned one", Evidence{Log: log, Recorded: true}, LogLost},

		{"a true reminder", reminded(Proven, Reminder{Holder: id, Term: 2, Index: 9, Known: known}), Whole},
		{"a later index", reminded(Unproven, Reminder{Holder: laterID, Index: 10, Known: known}), BehindPeer},
		{"a later term", reminded(Unproven, Reminder{Holder: id, Term: 3, Known: known}), BehindPeer},
		{"of another log", reminded(Unproven, Reminder{Holder: foreignID, Index: 10, Known: known}), Whole},
		{"of an abandoned history", reminded(Unproven, Reminder{Holder: id, Index: 10, Known: incarnations{3, 2, 5}}), Whole},
		{"a copy has the seat", reminded(Unconfirmed, Reminder{Holder: laterID, Known: incarnations{1: 6}}), BehindPeer},
		{"a promise that it has kept", reminded(Unproven, Reminder{Promise: Promise{laterID, 2}}), Whole},
		{"a copy's promise", reminded(Unproven, Reminder{Promise: Promise{laterID, 3}}), BehindPeer},
		{"a successor's", reminded(Unconfirmed, Reminder{Promise: Promise{foreignID, 2}}), LogLost},
		{"the same, once it is condemned", reminded(Lost, Reminder{Promise: Promise{foreignID, 2}}), Whole},
		{"a predecessor's", reminded(Unproven, Reminder{Promise: Promise{foreignID, 1}}), Whole},
		{"a successor's, to a log without a seat", Evidence{Log: Log{ID: id, Term: 2}, Reminder: Reminder{Promise: Promise{foreignID, 2}}}, LogLost},
		{"a predecessor's, to one that is catching up", Evidence{Log: Log{ID: id, Term: 3}, Reminder: Reminder{Promise: Promise{foreignID, 2}}}, Whole},
		{"a stranger has it", reminded(Unconfirmed, Reminder{Holder: foreignID, Known: incarnations{1: 6}}), Whole},
		{"it is rejoining itself", reminded(Unproven, Reminder{Holder: laterID, Known: incarnations{1: 6}}), Whole},
	} {
		if got := Judge(test.Evidence); got != test.want {
			t.Errorf("%s: %q, want %q", test.name, got, test.want)
		}
	}
}

type testReplica struct {
	*Disk
	log  Log
	open bool
}

func (r *testReplica) SavedLog() (Log, bool)                { return r.log, r.open }
func (*testReplica) RemindersFor(cluster.NodeID) []Reminder { return nil }
func (*testReplica) History() History                       { return History{} }
func (*testReplica) Distrusted(Verdict)                     {}

func (r *testReplica) openLog(id uint64) {
	r.log, r.open = Log{ID: id, Seq: 5}, true
	r.Opened(false)
	r.Tried()
}

type testNode []*testReplica

func start(files vfs.FS, w *witness.Witness) (n testNode) {
	folder := must.Get(Open(simhost.New(1).NewHost(), files, "/", w, slog.New(slog.DiscardHandler)))
	for shard := range cluster.ShardID(4) {
		r := new(testReplica)
		r.Disk = folder.Add(shard, r)
		r.Opening()
		n = append(n, r)
	}
	return n
}

func (n testNode) open(ids ...uint64) testNode {
	for i, id := range ids {
		n[i].openLog(id)
	}
	return n
}

func (n testNode) expect(t *testing.T, want ...State) {
	t.Helper()
	var got []State
	for _, r := range n {
		got = append(got, r.State())
	}
	if !slices.Equal(got, want) {
		t.Errorf("the disks are %v, want %v", got, want)
	}
}

func TestAPeersWordCondemnsAllThatHaveNotServedUntilTheyHaveNewTags(t *testing.T) {
	files := simfs.New(1)
	n := start(files, witness.InMemory()).open(id, id, id)
	n[2].Note(id, 5, true)
	n[0].Folder().Heed([]Reminder{{Holder: id, Index: 1}})
	n.expect(t, Lost, Lost, Proven, Lost)

	files.Crash()
	start(files, witness.InMemory()).open(foreignID, id, id, id).expect(t, Unproven, Lost, Unproven, Lost)
	files.Crash()
	start(files, witness.InMemory()).open(foreignID, foreignID, id, foreignID).expect(t, Unproven, Unproven, Unproven, Unproven)
}

func TestALogBehindItsWitnessCondemnsThoseThatTheWitnessCannotJudge(t *testing.T) {
	w := witness.InMemory()
	w.SetShard(cluster.Slot(0), witness.Record{Standing: witness.Proven, RaftID: id, Seq: 5})
	w.SetShard(cluster.Slot(2), witness.Record{Standing: witness.Proven, RaftID: id, Seq: 6})
	start(simfs.New(1), w).open(id, id, id, id).expect(t, Unconfirmed, Lost, Lost, Lost)
}

func TestADamagedRecordCondemnsEveryLog(t *testing.T) {
	files := simfs.New(1)
	must.Succeed(t, must.Get(files.Create("/"+File)).Close())
	start(files, witness.InMemory()).open(id, id, id, id).expect(t, Lost, Lost, Lost, Lost)
}

func TestNoReplicaSpeaksUntilEveryLogHasBeenTried(t *testing.T) {
	n, speaks := start(simfs.New(1), witness.InMemory()).open(id, id), false
	n[0].WhenJudged(func() { speaks = true })
	n[2].Tried()
	if speaks {
		t.Error("it speaks while a log is being opened")
	}
	n[3].Remove()
	if !speaks {
		t.Error("it waits for a replica that has gone")
	}
}
