package backtest

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
)

const packBytes = 16 << 10

// A packer joins the heads and figures of consecutive rows into packs, so that the one goroutine which puts the output in order
// has few items to merge. A pack is the items of a batch, and their number of rows (4).
type packer struct {
	packs *inlet

	first order
	items []byte
	rows  uint32
}

func (p *packer) take(o order, body []byte) (err error) {
	isHead := o.group.Lo == 0
	if isHead && (p.rows == 0 || len(p.items) >= packBytes || o.part() != p.first.part()) { // another worker may have the parts between
		err = p.send()
		p.first, p.items, p.rows = o, p.items[:0], 0
	}
	if isHead {
		p.rows++
	}
	p.items = codec.AppendBytes(codec.AppendBool(p.items, isHead), body)
	return err
}

func (p *packer) send() error {
	if p.rows == 0 {
		return nil
	}
	return p.packs.add(p.first, binary.LittleEndian.AppendUint32(p.items, p.rows))
}

func (p *packer) finish() error {
	if err := p.send(); err != nil {
		return err
	}
	return p.packs.flush()
}

func (b *batch) add(pack []byte) {
	end := len(pack) - 4
	b.items, b.rows = append(b.items, pack[:end]...), b.rows+int(binary.LittleEndian.Uint32(pack[end:]))
}
