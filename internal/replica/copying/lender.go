package copying

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/tombstones"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// A copy is worth it for a replica that lacks so many of the log's files, and this share of it.
	// Counting an entry takes about that many times longer than copying it.
	leastFiles, worthShare = 4, 8
	// A loan ends once its borrower has been silent for keptFor.
	keptFor = 10 * time.Second
)

// An Owner is what copying needs of its replica, besides the core.Core.
type Owner interface {
	// Sound reports that the replica knows of nothing that may be wrong with its files.
	Sound() bool
	// Tombstones returns those of the log, and Swept the record of the last sweep.
	Tombstones() event.Sequence
	Swept() []byte
	// Install opens the replica's files again, with those of a copy.
	Install(*files.Copy)
}

// A Lender lets a replica's peers copy its files.
type Lender struct {
	*core.Core
	member membership.View
	owner  Owner
	read   readFunc
	loans  []*loan // one at most for each peer
}

// A readFunc fills a buffer from a file, as fast as requests allow. It blocks.
type readFunc = func(file vfs.File, data []byte, offset int64) error

type loan struct {
	head
	to         cluster.NodeID
	heardAt    time.Duration
	counters   *counters.Loan
	files      *files.Copy // nil until the log's are listed
	tombstones event.Sequence
}

// NewLender returns one without loans.
func NewLender(c *core.Core, member membership.View, owner Owner, read readFunc) *Lender {
	return &Lender{Core: c, member: member, owner: owner, read: read}
}

// Tick ends the loans that nobody uses.
func (l *Lender) Tick() {
	now, sound := l.Host.Now(), len(l.loans) == 0 || l.owner.Sound()
	l.end(func(n *loan) bool { return now-n.heardAt > keptFor || !sound })
}

// Closed follows the closing of the files.
func (l *Lender) Closed() { l.end(func(*loan) bool { return true }) }

func (l *Lender) end(which func(*loan) bool) {
	l.loans = slices.DeleteFunc(l.loans, func(n *loan) bool {
		ends := which(n)
		if ends {
			n.counters.Release()
		}
		return ends
	})
}

// Needs returns the first entry that mustn't expire.
func (l *Lender) Needs() uint64 {
	if slices.ContainsFunc(l.loans, func(n *loan) bool { return n.files == nil }) { // its runs may end anywhere
		return 0
	}
	return entry.NoIndex
}

func (l *Lender) find(to cluster.NodeID, h head) *loan {
	for _, n := range l.loans {
		if n.to == to && n.head == h {
			n.heardAt = l.Host.Now()
			return n
		}
	}
	return nil
}

// Receive takes a peer's message, and passes over a lender's.
func (l *Lender) Receive(from cluster.NodeID, m Message) {
	switch m := m.(type) {
	case ask:
		l.consider(from, m)
	case want:
		l.send(from, m)
	case complaint:
		l.check(l.find(from, m.head), m.file)
	case returned:
		l.end(func(n *loan) bool { return n.to == from && n.head == m.head })
	}
}

func (l *Lender) consider(from cluster.NodeID, m ask) {
	if n := l.find(from, m.head); n != nil {
		if n.files != nil {
			l.Send(from, offer{n.head, n.files})
		}
		return
	}
	l.end(func(n *loan) bool { return n.to == from })
	log := l.Files.Log
	term, known := log.Term(m.last)
	switch lacking := log.SizeAfter(m.last); {
	case m.last >= l.Saved || lacking < max(leastFiles*log.FileSize(), log.Size()/worthShare):
		l.Send(from, refusal{m.head, needless})
	case known && term != m.lastTerm, !l.HasCounters() || !l.owner.Sound() || !l.member.Serving() && !l.Raft.Leading():
		l.Send(from, refusal{m.head, unable})
	default:
		l.lend(from, m.head)
	}
}

// lend lists the runs first, so that the log goes as far as they do.
func (l *Lender) lend(to cluster.NodeID, h head) {
	invariant.Check(!slices.ContainsFunc(l.loans, func(n *loan) bool { return n.to == to }), "a peer gets a second loan")
	n := &loan{head: h, to: to, heardAt: l.Host.Now(), counters: l.Counters.Lend()}
	l.loans = append(l.loans, n)
	open, amended, swept := l.Files, l.Amended, l.owner.Swept()
	var log *shardlog.Loan
	open.Jobs.Run(host.Urgent, func() (err error) {
		log, err = open.Log.Lend()
		return err
	}, func(err error) {
		switch {
		case err != nil:
			open.FailNow(files.LogFault, err)
		case !slices.Contains(l.loans, n):
		case l.Amended != amended: // the log may have lost identifiers that those runs still count
			l.end(func(other *loan) bool { return other == n })
		default:
			n.tombstones = tombstones.Filed(l.owner.Tombstones())
			filed := vfs.Listed{ID: n.tombstones.Place().Digest, Size: int64(n.tombstones.Len()) * event.TombstoneSize}
			n.files = (&files.Copy{Log: log, Tombstones: filed, Runs: n.counters.Manifest, Counters: n.counters.Files, Swept: swept}).Numbered()
			l.Send(to, offer{h, n.files})
		}
	})
}

func (n *loan) has(file int) bool { return n != nil && n.files != nil && file < n.files.Len() }

func (l *Lender) send(to cluster.NodeID, m want) {
	n, open := l.find(to, m.head), l.Files
	if !n.has(m.file) {
		l.Send(to, refusal{m.head, outdated})
		return
	}
	var data []byte
	open.Jobs.Run(host.Urgent, func() (err error) { // a step of the stream may have all its threads for seconds
		data, err = n.read(open, m.part, l.read)
		return err
	}, func(err error) {
		switch {
		case l.Files != open:
		case err == nil:
			l.Send(to, chunk{m.head, m.part, data})
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF):
			l.refuseMissing(n, m.file)
		default:
			l.Send(to, refusal{m.head, unable})
		}
	})
}

// refuseMissing takes a file that has gone or is too short, which is as it should be if the log has replaced it.
func (l *Lender) refuseMissing(n *loan, file int) {
	why := unable
	if listed, kind := n.files.File(file); kind == files.LogFault && !l.Files.Log.Lists(listed) || !slices.Contains(l.loans, n) {
		why = outdated
	}
	l.Send(n.to, refusal{n.head, why})
}

// read blocks.
func (n *loan) read(open *files.Set, p part, read readFunc) ([]byte, error) {
	if listed, _ := n.files.File(p.file); p.offset+p.size > listed.Size {
		return nil, codec.ErrMalformed
	}
	data := buffers.Get(int(p.size))[:p.size]
	if n.files.IsTombstones(p.file) {
		first := p.offset / event.TombstoneSize
		list := n.tombstones.List(int(first), min(int(first+p.size/event.TombstoneSize+2), n.tombstones.Len()))
		copy(data, list[p.offset-first*event.TombstoneSize:])
		return data, nil
	}
	return data, vfs.With(open.LentThrough(n.files, p.file), open.LentPath(n.files, p.file), func(file vfs.File) error { return read(file, data, p.offset) })
}

// check finds out whether the damage that a borrower has met is in the lender's own file.
func (l *Lender) check(n *loan, file int) {
	if !n.has(file) {
		return
	}
	open := l.Files
	listed, kind := n.files.File(file)
	open.Jobs.Run(host.Stream, func() error { return open.Check(n.files, file, open.LentPath(n.files, file)) }, func(err error) {
		stillOwn := kind == files.LogFault && open.Log.Lists(listed) || kind == files.ViewsFault && slices.Contains(l.loans, n)
		if errors.Is(err, vfs.ErrDamaged) && stillOwn {
			open.FailNow(kind, err)
		}
	})
}
