package consensus

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/host"
)

const catchUpRetry = 500 * time.Millisecond

var errMessageFull = errors.New("message is full")

// sendFromDisk sends each member that needs entries older than the tail the append that Raft itself would have sent,
// had it been able to wait for the disk. One append is in flight for each member, which paces a rebuild.
func (g *Group) sendFromDisk() {
	if !g.Leading() {
		return
	}
	now, term := g.Host.Now(), g.Term()
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		sentAt, inFlight := g.catchUp[id]
		if progress.Next > g.tail.before || inFlight && now-sentAt < catchUpRetry {
			return
		}
		g.catchUp[id] = now
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(g.id), To: new(id), Term: new(term)}
		through := g.tail.before
		g.Host.Go(host.Stream, func() { g.readAndSend(m, progress.Next, through) })
	})
}

func (g *Group) readAndSend(m *raftpb.Message, next, through uint64) {
	from := max(next, g.Log.First())
	previousTerm, _ := g.Log.Term(from - 1)
	var err error
	if size := 0; from <= through {
		err = g.Log.Scan(from, through, func(e shardlog.Entry) error {
			m.Entries = append(m.Entries, fromDisk(e))
			size += len(e.Data)
			if size >= maxMessageBytes {
				return errMessageFull
			}
			return nil
		})
	}
	m.Index, m.LogTerm, m.Commit = new(from-1), new(previousTerm), new(through)

	g.Lock.Lock()
	defer g.Lock.Unlock()
	switch {
	case g.stopped || from < g.Log.First(): // the entries expired meanwhile
	case err != nil && !errors.Is(err, errMessageFull):
		g.fail(err)
	case g.id == m.GetFrom() && g.Leading() && g.Term() == m.GetTerm():
		if from > next {
			g.Machine.SendRebase(m.GetTo(), from-1, previousTerm)
		}
		g.send(m)
	}
}
