package backtest

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// mostBatchBytes bounds a batch whose rows keep long values.
const mostBatchBytes = 32 << 20

// A reply is one row of the output.
type reply struct {
	id    []byte
	time  int64
	cells []cell // by Feature.Index, and then for each Window
	kept  []keptValue
}

type cell struct {
	value int64
	known bool
}

// A batch is the sorted items of consecutive rows.
type batch struct {
	defs    *feature.Set
	windows []Window
	items   []byte // each is a flag for a head, and a body with its length
	rows    int
}

// each visits the replies. Each is valid during its visit.
func (b *batch) each(visit func(*reply)) {
	r := reply{cells: make([]cell, len(b.defs.Features)+len(b.windows))}
	var served []byte
	var asOf int64
	for items := codec.NewReader(b.items); items.Len() > 0; {
		isHead, body := items.Bool(), items.Bytes()
		in := codec.NewReader(body)
		if !isHead {
			b.takeFigures(&r, &in, served, asOf)
			continue
		} else if r.id != nil {
			visit(&r)
		}
		r.time = in.Varint()
		asOf = r.time + in.Varint()
		served = body[len(body)-in.Len():]
		r.kept, r.id = readKept(served[servedSize(b.defs):], r.kept)
		clear(r.cells)
	}
	visit(&r)
}

func (b *batch) takeFigures(r *reply, in *codec.Reader, served []byte, asOf int64) {
	var figures wire.Figures
	figures.Read(in)
	cellOf := func(f *feature.Feature, read wire.Reading) cell {
		return cell{f.Kind.Served(read.Number, asOf), !read.Empty && !read.Overflow && !read.Unsure && served[f.Index/8]>>(f.Index%8)&1 != 0}
	}
	for _, chosen := range figures.Chosen {
		r.cells[len(b.defs.Features)+int(chosen.Label)] = cellOf(b.defs.Features[b.windows[chosen.Label].Feature], chosen.Reading)
	}
	for bit, f := range b.defs.Group(figures.Slot).Features {
		number := in.Varint()
		if !f.Hidden {
			r.cells[f.Index] = cellOf(f, figures.Reading(bit, number))
		}
	}
}

// write merges the packs into batches, which are encoded side by side and written in turn.
func (b *Backtest) write(ctx context.Context, packs *sorter, out output) error {
	m := merger{sorter: packs, progress: &b.begin("6/6 writing", packs.items).done}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(b.workers)
	turn := make(chan struct{})
	close(turn)
	next, most := &batch{defs: b.Features, windows: b.Windows}, out.cellsPerBatch()/(len(b.Features.Features)+16)+1
	send := func() {
		full, own, following := next, turn, make(chan struct{})
		next, turn = &batch{defs: b.Features, windows: b.Windows, items: make([]byte, 0, len(full.items)*9/8)}, following
		group.Go(func() error {
			defer close(following)
			commit := out.encode(full)
			<-own
			return commit()
		})
	}
	var err error
	for part := 0; part < parts && err == nil; part++ {
		err = m.each(ctx, part, func(_ order, pack []byte) error {
			next.add(pack)
			if next.rows >= most || len(next.items) >= mostBatchBytes {
				send()
			}
			return ctx.Err()
		})
	}
	if err == nil && next.rows > 0 {
		send()
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	return out.close()
}
