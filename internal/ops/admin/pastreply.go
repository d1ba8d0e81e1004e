package admin

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

// A pastReply may say why no other replica need be asked.
// It is written and read a copy at a time, since its whole text would take several times the copies' memory.
type pastReply struct {
	explain.Past
	Refusal string

	admit    func(weight int) error // is called for each further copy that is kept
	admitted int                    // also from a reply that broke off
	err      error
}

const copiesMember = "Copies"

// otherMembers returns where the rest of its JSON belongs.
func (p *pastReply) otherMembers() map[string]any {
	return map[string]any{
		"Later": &p.Later, "Unsought": &p.Unsought, "Expired": &p.Expired, "KeptFrom": &p.KeptFrom,
		"Current": &p.Current, "Evidence": &p.Evidence, "Refusal": &p.Refusal,
	}
}

func (p *pastReply) writeJSON(w io.Writer) error {
	out := bufio.NewWriter(w) // which keeps its first error
	values := json.NewEncoder(out)
	fmt.Fprint(out, "{")
	for name, value := range p.otherMembers() {
		fmt.Fprintf(out, "%q:", name)
		if err := values.Encode(value); err != nil {
			return err
		}
		fmt.Fprint(out, ",")
	}
	fmt.Fprintf(out, "%q:[", copiesMember)
	for i := range p.Copies {
		if i > 0 {
			fmt.Fprint(out, ",")
		}
		if err := values.Encode(&p.Copies[i]); err != nil {
			return err
		}
	}
	fmt.Fprint(out, "]}")
	return out.Flush()
}

// readJSON stops at a copy that isn't admitted, and keeps that error in the reply.
func (p *pastReply) readJSON(r io.Reader) error {
	p.Past = explain.Past{}
	in, members := json.NewDecoder(r), p.otherMembers()
	for {
		token, err := in.Token()
		switch name, isName := token.(string); {
		case token == json.Delim('}'):
			return nil
		case name == copiesMember:
			err = p.readCopies(in)
		case isName:
			err = in.Decode(cmp.Or[any](members[name], new(json.RawMessage)))
		}
		if err != nil || p.err != nil {
			return err
		}
	}
}

func (p *pastReply) readCopies(in *json.Decoder) error {
	if opening, err := in.Token(); opening == nil { // or there are none
		return err
	}
	for in.More() {
		var c explain.Copy
		if err := in.Decode(&c); err != nil {
			return err
		}
		if p.Copies = append(p.Copies, c); len(p.Copies) > p.admitted {
			if p.admitted, p.err = len(p.Copies), p.admit(inspect.PastWeight); p.err != nil {
				return nil //nolint:nilerr // no other replica need be asked
			}
		}
	}
	_, err := in.Token()
	return err
}
