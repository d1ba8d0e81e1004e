package main

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"
	"unsafe"

	"example.com/velocity/internal/platform/timeline"
)

// A passage has the time at which a frame first reached each stage in one process, or zero.
type passage [timeline.Answered + 1]time.Duration

// A process is one timeline.
type process struct {
	frames map[uint64]*passage
	sent   []timeline.Mark
	writes []timeline.Mark // of the write-ahead log
	others []timeline.Mark // those of no frame
}

func (p *process) add(m timeline.Mark) {
	if m.Kind == timeline.WALWrite {
		p.writes = append(p.writes, m)
	}
	if m.Kind > timeline.Answered {
		p.others = append(p.others, m)
		return
	}
	if m.Kind == timeline.Sent {
		p.sent = append(p.sent, m)
	}
	times := p.frames[m.Subject]
	if times == nil {
		times = new(passage)
		p.frames[m.Subject] = times
	}
	times[m.Kind] = cmp.Or(times[m.Kind], m.At)
}

// writeBegan returns the start of the log's last write that had ended by some time, or zero.
func (p *process) writeBegan(synced time.Duration) time.Duration {
	if ended := sort.Search(len(p.writes), func(i int) bool { return p.writes[i].At > synced }); ended > 0 {
		return began(p.writes[ended-1])
	}
	return 0
}

// during returns the marks of a kind that overlap a stretch of time.
func (p *process) during(kind timeline.Kind, from, to time.Duration) (marks []timeline.Mark) {
	for _, m := range p.others {
		if m.Kind == kind && m.At >= from && m.At-m.Took < to {
			marks = append(marks, m)
		}
	}
	return marks
}

// readFolder returns the callers in the order in which they began. A node may be among them.
func readFolder(folder string) (nodes, callers []*process, _ error) {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		p, err := readProcess(filepath.Join(folder, file.Name()))
		if err != nil {
			return nil, nil, err
		}
		if len(p.writes) > 0 {
			nodes = append(nodes, p)
		}
		if len(p.sent) > 0 {
			callers = append(callers, p)
		}
	}
	slices.SortFunc(callers, func(a, b *process) int { return cmp.Compare(a.sent[0].At, b.sent[0].At) })
	return nodes, callers, err
}

func readProcess(path string) (*process, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // it was only read
	p, marks := &process{frames: map[uint64]*passage{}}, new([1024]timeline.Mark)
	for {
		_, err := io.ReadFull(f, unsafe.Slice((*byte)(unsafe.Pointer(marks)), unsafe.Sizeof(*marks)))
		if err == io.EOF {
			return p, nil
		} else if err != nil {
			return nil, err
		}
		for _, m := range marks {
			if m.Kind == 0 {
				return p, nil
			}
			p.add(m)
		}
	}
}
