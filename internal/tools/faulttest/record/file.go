package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

const version = 1

// A line of a record file has exactly one field set. The header comes first.
type line struct {
	Header *Header `json:"header,omitempty"`
	Op     *Op     `json:"op,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Wait   *Wait   `json:"wait,omitempty"`
	Probe  *Probe  `json:"probe,omitempty"`
	Return *Return `json:"return,omitempty"`
	Final  *Final  `json:"final,omitempty"`
}

// Save writes the record as JSON Lines.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for _, l := range r.lines() {
		if err = encoder.Encode(l); err != nil {
			break
		}
	}
	return errors.Join(err, buffer.Flush(), file.Close())
}

func (r *Record) lines() []line {
	header := r.Header
	header.Version = version
	lines := []line{{Header: &header}}
	for _, f := range r.Faults {
		lines = append(lines, line{Fault: f})
	}
	for _, w := range r.Waits {
		lines = append(lines, line{Wait: w})
	}
	for _, p := range r.Probes {
		lines = append(lines, line{Probe: p})
	}
	for _, ret := range r.Returns {
		lines = append(lines, line{Return: ret})
	}
	for _, op := range r.Ops {
		lines = append(lines, line{Op: op})
	}
	if r.Final != nil {
		lines = append(lines, line{Final: r.Final})
	}
	return lines
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	data, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer data.Close()
	decoder := json.NewDecoder(bufio.NewReader(data))
	var first line
	if err := decoder.Decode(&first); err != nil || first.Header == nil || first.Header.Version != version {
		return nil, fmt.Errorf("%s is not a fault test record of version %d", path, version)
	}
	r := &Record{Header: *first.Header}
	for number := 2; ; number++ {
		var l line
		if err := decoder.Decode(&l); errors.Is(err, io.EOF) {
			return r, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, number, err)
		}
		r.add(l)
	}
}

func (r *Record) add(l line) {
	switch {
	case l.Op != nil:
		r.Ops = append(r.Ops, l.Op)
	case l.Fault != nil:
		r.Faults = append(r.Faults, l.Fault)
	case l.Wait != nil:
		r.Waits = append(r.Waits, l.Wait)
	case l.Probe != nil:
		r.Probes = append(r.Probes, l.Probe)
	case l.Return != nil:
		r.Returns = append(r.Returns, l.Return)
	case l.Final != nil:
		r.Final = l.Final
	}
}
