package admin

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"example.com/velocity/internal/ops/explain"
)

// A pastReply may say why no other replica need be asked.
// It is written and read a copy at a time, since its whole text would take several times the copies' memory.
type pastReply struct {
	explain.Past
	Refusal string

	admit func() error // is called before each copy is read
	err   error
}

func (p pastReply) writeJSON(w io.Writer) error {
	copies := p.Copies
	p.Copies = nil
	rest, err := json.Marshal(p)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w) // which keeps its first error
	encoder := json.NewEncoder(out)
	_, _ = out.WriteString(`{"Copies":[`)
	for i := range copies {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		if err := encoder.Encode(&copies[i]); err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]," + string(rest[1:]))
	return out.Flush()
}

// readJSON stops at a copy that isn't admitted, and keeps that error in the reply. Every release writes the copies first.
func (p *pastReply) readJSON(r io.Reader) error {
	in := json.NewDecoder(r)
	p.Past = explain.Past{}
	var opening [3]json.Token
	for i := range opening {
		var err error
		if opening[i], err = in.Token(); err != nil {
			return err
		}
	}
	if opening[1] != "Copies" {
		return errors.New("the reply lacks its copies")
	}
	if opening[2] != nil {
		for in.More() {
			if p.err = p.admit(); p.err != nil {
				return nil
			}
			p.Copies = append(p.Copies, explain.Copy{})
			if err := in.Decode(&p.Copies[len(p.Copies)-1]); err != nil {
				return err
			}
		}
		if _, err := in.Token(); err != nil {
			return err
		}
	}
	return json.NewDecoder(io.MultiReader(strings.NewReader(`{"":0`), in.Buffered(), r)).Decode(p) // the other members, as an object
}
