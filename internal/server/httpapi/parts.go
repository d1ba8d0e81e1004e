package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/server/account"
)

// With many features, a batch's values and reply can take more than a request may be charged. Its events then go to the cluster
// in parts, one after another. The status depends on all of them, so the reply is kept until the end, compressed.

// mayNeedParts judges a request by the size of its body. Only Handler serves such a one.
func mayNeedParts(a *account.Account, route route, size int64) bool {
	return route == batchRoute && memoryOfBatch(a, size, mostEventsIn(size)) > a.MostBytes()
}

// partsOf returns a batch's events in parts, or nil if it is to be served whole, or is a mistake.
func partsOf(a *account.Account, body []byte) [][][]byte {
	events, err := new(jsonbody.Decoder).Batch(body, maxBatchEvents)
	if err != nil || len(events) == 0 || memoryOfBatch(a, int64(len(body)), len(events)) <= a.MostBytes() {
		return nil
	}
	atOnce := a.MostBytes() / 2 / a.BytesFor(1) // the other half is for the body, and for the reply so far
	return slices.Collect(slices.Chunk(events, max(int(atOnce), 1)))
}

// serveParts answers a batch. paid says that its memory was charged before it was read.
func serveParts(w http.ResponseWriter, payer *account.Account, p parameters, parts [][][]byte, paid bool) {
	began, timed := time.Now(), p.timeout != 0
	if !paid {
		waiter := exchange{account: payer}
		waiter.awaitMemory(maxBatchEvents, p.timeout)
		defer waiter.held.End()
		if waiter.mistake != nil {
			WriteError(w, http.StatusServiceUnavailable, "overloaded", ErrNoMemory.Error())
			return
		}
	}
	reply, status := newPackedReply(), http.StatusOK
	var results []byte
	var shares timeShares
	for i, part := range parts {
		own, partBegan := p, time.Now()
		own.stampAge.Duration += partBegan.Sub(began)
		if timed {
			own.timeout = shares.next(timeLeft(p.timeout, partBegan.Sub(began)), len(parts)-i)
		}
		var ownStatus int
		var stored bool
		results, ownStatus, stored = servePart(results[:0], payer, own, part)
		shares.took(time.Since(partBegan), stored)
		// If the batch states no timeout, each part has the default, until one has needed all of that.
		timed = timed || time.Since(partBegan) >= client.DefaultTimeout
		status = max(status, ownStatus)
		reply.write(joinable(results, i == 0, i == len(parts)-1))
	}
	reply.send(w, status)
}

// timeShares divides a batch's timeout among its parts, so that those which wait for a shard that is down leave time for the rest.
// A part may take half of what is left, in case of a brief stall. Once one has failed after more than an equal share, each gets
// only that. But none gets too little for what a part is known to need, or all of them would fail.
type timeShares struct {
	equal   time.Duration // the share of the latest part
	needed  time.Duration // by the slowest part that was stored whole
	overran bool
}

func (s *timeShares) next(left time.Duration, parts int) time.Duration {
	s.equal = max(left/time.Duration(parts), 1)
	least := max(s.equal, min(2*s.needed, left))
	if s.overran {
		return least
	}
	return max(least, left/2)
}

func (s *timeShares) took(d time.Duration, stored bool) {
	if stored {
		s.needed = max(s.needed, d)
	} else if d > s.equal {
		s.overran = true
	}
}

// servePart appends the reply that some events get as a batch of their own. stored says that all were, but for mistakes.
func servePart(dst []byte, payer *account.Account, p parameters, events [][]byte) (reply []byte, status int, stored bool) {
	x, answered := newExchange(), make(chan struct{})
	decoder := x.begin(payer, batchRoute, p, func() { close(answered) })
	payer.Client.Together(func() { x.startItems(decoder, events, p) })
	<-answered
	stored = !slices.ContainsFunc(x.items, func(it *item) bool {
		return it.mistake == nil && it.call.Reply.Mistake == nil && it.call.Reply.Outcome != client.Stored
	})
	reply, status, _ = x.finish(dst)
	return reply, status, stored
}

// joinable edits a part's reply, so that those of all parts make one list.
func joinable(reply []byte, first, last bool) []byte {
	if !first {
		reply = reply[len(resultsStart):]
	}
	if !last {
		reply = append(bytes.TrimSuffix(reply, []byte(resultsEnd+"\n")), ',')
	}
	return reply
}

// A packedReply keeps a reply in little more than the bytes of its values, since each result repeats the names of the one before.
// Its encoder and decoder have valid options, and use only memory, so neither can fail.
type packedReply struct {
	packed  bytes.Buffer
	encoder *zstd.Encoder
	size    int
}

func newPackedReply() *packedReply {
	const window = 256 << 10 // holds several results with the most features
	r := new(packedReply)
	r.encoder, _ = zstd.NewWriter(&r.packed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(window),
		zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	return r
}

func (r *packedReply) write(text []byte) {
	_, _ = r.encoder.Write(text)
	r.size += len(text)
}

func (r *packedReply) send(w http.ResponseWriter, status int) {
	_ = r.encoder.Close()
	text, _ := zstd.NewReader(bytes.NewReader(r.packed.Bytes()), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true))
	defer text.Close()
	writeJSONHead(w, status, r.size)
	_, _ = io.Copy(w, text) // a caller who has gone needs no answer
}
