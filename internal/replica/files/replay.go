package files

import (
	"bytes"
	"errors"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
)

// replayBytes is about how much of the log one job reads.
const replayBytes = 1 << 20

// A Replay hands saved entries to the loop, in order. It ends silently if the files are closed.
type Replay struct {
	files         *Set
	from          uint64
	next, through uint64 // what has yet to be read
	apply         func(raft.Entry) bool
	done          func(error)

	task    host.Task
	read    []raft.Entry
	reading bool
}

// Replay starts on a range of entries. If apply returns false, the entry is offered again after Resume.
func (s *Set) Replay(from, through uint64, apply func(raft.Entry) bool, done func(error)) *Replay {
	p := &Replay{files: s, from: from, next: from, through: through, apply: apply, done: done}
	p.task = s.Host.NewTask(host.OnLoop, p.applyForATurn)
	p.Resume()
	return p
}

// Percent says how much of the range has been applied.
func (p *Replay) Percent() uint64 {
	return 100 * (p.next - uint64(len(p.read)) - p.from) / (max(p.through, p.from) + 1 - p.from)
}

// Resume offers the next entry soon.
func (p *Replay) Resume() { p.task.Wake() }

func (p *Replay) applyForATurn() {
	h := p.files.Host
	for turnEnds := raft.ApplyUntil(h); !p.files.closed && p.done != nil && !p.reading; {
		switch {
		case len(p.read) == 0 && p.next > p.through:
			p.end(nil)
		case len(p.read) == 0:
			p.readMore()
		case h.Now() > turnEnds:
			p.Resume()
			return
		case p.apply(p.read[0]):
			p.read = p.read[1:]
		default:
			return
		}
	}
}

func (p *Replay) end(err error) {
	done := p.done
	p.done, p.read = nil, nil
	done(err)
}

func (p *Replay) readMore() {
	var read []raft.Entry
	log, from, through, size := p.files.Log, p.next, p.through, 0
	p.reading = true
	p.files.Jobs.Run(host.Urgent, func() error {
		return log.Scan(from, through, func(stored shardlog.Entry) error {
			if size >= replayBytes {
				return entry.ErrEnough
			}
			stored.Data, size = bytes.Clone(stored.Data), size+len(stored.Data)
			e, err := raft.DecodeEntry(stored)
			read = append(read, e)
			return err
		})
	}, func(err error) {
		switch p.reading = false; {
		case p.files.closed:
		case err != nil && !errors.Is(err, entry.ErrEnough):
			p.end(err)
		default:
			p.read, p.next = read, from+uint64(len(read))
			p.Resume()
		}
	})
}
