package client

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/transport/wire"
)

// A Call carries one asynchronous request and its reply. Reusing a Call allocates nothing.
// It must not be copied, and belongs to the client from a successful start until Done is called.
type Call struct {
	// Timeout is when the reply comes at the latest, with whatever isn't ready flagged. Zero means [DefaultTimeout].
	Timeout time.Duration
	// Waited is how much of Timeout has passed before the start, as in a queue. A call with too little left is refused.
	Waited time.Duration
	// Strict has the meaning of [Strict].
	Strict bool
	// Done is called once Reply is filled, perhaps before the start returns.
	// It runs on one of the client's goroutines and must not block. It may start the call again.
	Done func(*Call)
	// Reply is valid until the call is started again.
	Reply Reply

	started moment
	// stampedAt is when this machine made or accepted the event's stamp. Only a resend's is earlier than started.
	stampedAt moment
	isResend  bool
	vouched   bool // a resend whose stamp needs no more judging
	stamped   bool // the event came without a time, and was stamped by this machine or one before it
	answered  bool // the cluster has ended the call, and Reply has yet to be made from that
	client    *Client
	cluster   backend           // whose map the request was made under
	kept      *intake.EventCopy // for the client's resender, if it has one
	eventTime time.Time         // which Reply may lack
	hopeless  bool              // the event was refused, and no resend could succeed
	request   intake.Request
	sent      coordinator.Call
}

// ownBytes is how much of a Call comes before what the coordinator keeps.
const ownBytes = unsafe.Offsetof(Call{}.sent)

// StartRecord is [Client.Record] without the wait. It has finished with e when it returns.
// An error is an [*Error], [ErrReadOnly] or [ErrClosed]: nothing was sent, and Done won't be called.
// An undeclared name or a time out of range is known only once the cluster has confirmed it, and comes as [Reply.Mistake].
func (c *Client) StartRecord(call *Call, e *Event) error {
	if c.closed.Load() {
		return ErrClosed
	}
	if !c.connections().MayWrite() {
		return ErrReadOnly
	}
	c.begin(call)
	if c.resender != nil {
		call.keep(e)
	}
	now, theirs := call.started.wall, intake.StampClock(e)
	if call.isResend && intake.IsUndated(e) {
		now = call.stampedAt.later()
	}
	switch err := c.prepareEvent(call, call.sent.Map.Features, e, now); {
	case err != nil && !intake.NeedsRecheck(err):
		c.totals.noteRejectedEvent()
		return err
	case theirs != 0 && !wire.StampInTime(theirs, now, max(call.Waited, intake.QueuedFor(e))) && !wire.StampInTime(theirs, now, c.longestStall()+intake.QueuedFor(e)):
		go newRecheck(call, e).refuseStamp()
	case err != nil, call.mustJudgeStamp():
		newRecheck(call, e).start()
	default:
		c.submit(call, true, clusterTimeout(call.Timeout), now)
	}
	return nil
}

// longestStall is how long a request may have waited for this process. A call's Waited is only the least that it has.
// It is zero for a client that keeps no events, since nobody counts on that one to store what it has refused.
func (c *Client) longestStall() time.Duration {
	if c.resender == nil {
		return 0
	}
	return c.resender.stalls.beat(time.Now())
}

// StartCounts is [Client.Counts] without the wait, in the manner of [Client.StartRecord].
func (c *Client) StartCounts(call *Call, q *Query) error {
	if c.closed.Load() {
		return ErrClosed
	}
	c.begin(call)
	switch err := c.prepareQuery(call, call.sent.Map.Features, q, call.started.wall); {
	case err == nil && (call.request.Groups != 0 || len(q.Fields) == 0):
		c.submit(call, false, clusterTimeout(call.Timeout), 0)
	case err == nil, intake.NeedsRecheck(err):
		(&recheck{client: c, call: call, query: q.Clone()}).start()
	default:
		return err
	}
	return nil
}

// Together runs start, and sends the calls that it starts at once, in shared frames. Without it the first leaves alone,
// and the others wait for company. They are not a transaction, and start must not wait for their replies.
func (c *Client) Together(start func()) { c.connections().Together(start) }

// begin readies a call for a new request. It prefetches the call's memory, which another core used last, so that it arrives
// while the request is checked and hashed.
func (c *Client) begin(call *Call) {
	var lines prefetch.List
	lines.WriteSpan(prefetch.Head(call, ownBytes+coordinator.SendingBytes))
	lines.Issue()
	call.client, call.cluster, call.started = c, c.connections(), c.clock.now()
	if call.hopeless = false; !call.isResend {
		call.stampedAt = call.started
	}
	call.sent.Map, call.sent.Plain = call.cluster.Map(), call.sent.Plain[:0]
}

func (call *Call) keep(e *Event) {
	if call.kept == nil {
		call.kept = new(intake.EventCopy)
	}
	call.kept.Set(e)
}

func (c *Client) prepareEvent(call *Call, defs *feature.Set, e *Event, now int64) error {
	call.stamped = intake.IsUndated(e)
	err := call.request.Record(defs, call.cluster.Hasher(), e, now)
	if err == nil && len(e.Windows) > 0 {
		err = call.request.Choose(e.Windows, now)
	}
	if err == nil && !call.cluster.MayHash() {
		call.sent.Plain, err = call.request.AppendPlain(call.sent.Plain[:0], e.ID, e.Type, e.Fields)
	}
	return err
}

func (c *Client) prepareQuery(call *Call, defs *feature.Set, q *Query, now int64) error {
	err := call.request.Read(defs, call.cluster.Hasher(), q)
	if err == nil && len(q.Windows) > 0 {
		err = call.request.Choose(q.Windows, now)
	}
	if err == nil && !call.cluster.MayHash() {
		call.sent.Plain, err = call.request.AppendPlain(call.sent.Plain[:0], "", "", q.Fields)
	}
	return err
}

// submit is given the present time by the clock of any stamp.
func (c *Client) submit(call *Call, write bool, timeout time.Duration, stampClock int64) {
	sent := &call.sent
	if sent.Done == nil {
		sent.Done, sent.Upgrade = call.finish, call.upgrade
	}
	sent.Event, sent.Groups, sent.Choices, sent.Write = call.request.Encoded, call.request.Groups, call.request.Choices, write
	sent.Strict, sent.Timeout, sent.StampClock, sent.NeedsRelay = call.Strict, timeout, 0, call.isInDoubt()
	if write && call.stamped && !call.vouched {
		sent.StampClock = stampClock
	}
	sent.Waited = max(call.Waited, 0)
	if !sent.Awaited {
		sent.DoneChanges = [...]prefetch.Span{prefetch.Head(call, ownBytes), prefetch.Elements(call.Reply.Features)}
	}
	call.cluster.Submit(sent)
}

func (call *Call) isInDoubt() bool {
	clock := call.client.clock
	return !clock.trusts(call.started) || call.isResend && !clock.trusts(call.stampedAt)
}

// mustJudgeStamp reports a stamp from a clock in doubt, which might reach a node of release 0.6. Those judge none.
// A bulk sender's stamps don't come from its clock.
func (call *Call) mustJudgeStamp() bool {
	if call.sent.Map.Active >= version.Fourth || !call.stamped {
		return false
	}
	_, isBulk := call.cluster.(*pool.Batcher)
	return !isBulk && call.isInDoubt()
}

// clusterTimeout stops waiting for replicas a little early, so that the flagged reply still arrives in time.
func clusterTimeout(timeout time.Duration) time.Duration {
	return coordinator.LessWayBack(min(cmp.Or(timeout, DefaultTimeout), MaxTimeout))
}

func (call *Call) upgrade() {
	call.request.Upgrade(call.sent.Map.Features)
	call.sent.Event, call.sent.Groups, call.sent.Choices = call.request.Encoded, call.request.Groups, call.request.Choices
}

func (call *Call) finish() {
	call.answered = true
	call.end()
}

func (call *Call) fillReply() {
	sent, reply := &call.sent, &call.Reply
	*reply = Reply{
		AsOf: time.UnixMilli(sent.AsOf), Features: slices.Grow(reply.Features[:0], call.request.AnswerCount()),
		Windows: reply.Windows[:0], Warnings: call.request.Warnings,
	}
	if sent.Write {
		reply.Outcome, reply.Duplicate, reply.Time = sent.Outcome, sent.Duplicate, time.UnixMilli(call.request.Time)
		// The round trip counts from the stamp, since this process may have been held up just after it.
		call.hopeless = sent.RefusedForGood() || sent.HasWrongStamp() && wire.ProvesWrongStamp(time.Since(call.started.time))
		if sent.Outranked {
			reply.Warnings = append(reply.Warnings, intake.OutrankedWarning)
		}
	}
	call.learnFrom(sent)
	for f, v := range call.request.Answers(&sent.Values, sent.AsOf) {
		reply.Features = append(reply.Features, Feature{})
		reply.Features[len(reply.Features)-1].set(f.Name, &v)
		if f.IsLifetime && v.Status != Unavailable {
			reply.Features[len(reply.Features)-1].Since = time.UnixMilli(f.Since())
		}
	}
	for a := range call.request.WindowAnswers(&sent.Values, sent.AsOf) {
		var w WindowValue
		if w.set(a.Name, &a.Value); a.To != 0 {
			w.From = time.UnixMilli(a.From)
		}
		if a.To != 0 && a.To != feature.NoEnd {
			w.To = time.UnixMilli(a.To)
		}
		reply.Windows = append(reply.Windows, w)
	}
}

func (f *Feature) set(name string, v *answer.Value) {
	f.Name, f.Status, f.Value, f.Empty, f.Reason, f.Progress = name, v.Status, v.Value, v.Empty, v.Reason, v.Progress
	f.Age = (v.Age + time.Millisecond - 1).Truncate(time.Millisecond) // rounding down would promise too much
}

// learnFrom takes what the cluster's answer says beyond its values. Reply must be filled. A failed event's reply has no Time if
// that is a stamp from a clock in doubt, since the caller would send the event again with it.
func (call *Call) learnFrom(sent *coordinator.Call) {
	clock, reply := call.client.clock, &call.Reply
	if !sent.Unanswered() {
		clock.noteAnswer(call.started, sent.AsOf, sent.NeedsRelay)
	} else if sent.ClockDisputed() && clock.trusts(call.stampedAt) { // an old stamp from another setting says nothing of this one
		clock.doubt()
	}
	call.eventTime = reply.Time
	if call.stamped && reply.Outcome != Stored && !clock.trusts(call.stampedAt) {
		reply.Time = time.Time{}
	}
}

func (call *Call) end() {
	if !call.sent.Awaited { // a blocking call's own goroutine makes its reply
		call.complete()
	}
	call.Done(call)
}

// complete makes the reply, unless a recheck has, and counts it.
func (call *Call) complete() {
	if call.answered {
		call.answered = false
		call.fillReply()
	}
	if resender := call.client.resender; resender != nil {
		resender.note(call)
	}
	call.client.totals.noteReply(&call.Reply)
	if observe := call.client.observe; observe != nil {
		observe(&call.Reply, time.Since(call.started.time))
	}
}
