package gossip

import (
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/storage/trust"
)

// Replicas is what Observers needs of the node's replicas.
type Replicas interface {
	// Shards returns those that the node has a replica of.
	Shards() []cluster.ShardID
	// ServesInMajority is false for a shard that has no replica here.
	ServesInMajority(cluster.ShardID) bool
	// LogShortfall has the replica of one of the Shards record that a resume has lost entries.
	LogShortfall(cluster.ShardID, trust.Resume)
	// RequestChange asks the control shard for a change of the map, once.
	RequestChange(cluster.ChangeRequest)
}

// Observers chooses a node's observers, and carries its words to and from them. It also answers the nodes that this one observes.
type Observers struct {
	config   Config
	calls    *Calls
	replicas Replicas
	folder   *trust.Folder
	teller   *observing.Teller
	observer *observing.Observer
}

// NewObservers is for a node that is starting. It takes that node's folder, and what it remembers as an observer.
func NewObservers(config Config, calls *Calls, replicas Replicas, folder *trust.Folder, observer *observing.Observer) *Observers {
	o := &Observers{config: config, calls: calls, replicas: replicas, folder: folder, observer: observer}
	o.teller = observing.NewTeller(config.Host, folder, o.tellObserver)
	config.Mail.Handle(peer.ProgressItem, wordsDecoder(o.takeProgress))
	config.Mail.Handle(peer.ObservedItem, wordsDecoder(o.teller.TakeAnswer))
	config.Mail.Handle(peer.PassedOnItem, wordsDecoder(o.judgePassedOn))
	config.Mail.Handle(peer.JudgedItem, wordsDecoder(func(_ cluster.NodeID, words []trust.Word) { observer.NoteJudged(words) }))
	config.Mail.HandleBare(peer.TellAgainItem, func(from peer.Sender) { o.teller.TellAgain(from.ID) })
	return o
}

// Tick tells the observers that are behind, and saves what this node has been told.
func (o *Observers) Tick() {
	o.teller.Tick(o.observers())
	o.observer.Tick()
}

// Review repeats what has yet to have its effect. It is called a few times a second.
func (o *Observers) Review() {
	o.passWordsOn()
	o.askToBeTold()
	o.folder.ReportShortResumes(o.reportShortResume)
}

// Unsaved returns why the file of what this node has been told is out of date, or nil.
func (o *Observers) Unsaved() error { return o.observer.Unsaved() }

// observerCount is so many that two are outside any of a node's shards, if the cluster is large enough.
func observerCount(m *cluster.Map) int { return len(m.Shard(cluster.Control).Seats) + 1 }

func (o *Observers) possibleObservers() []cluster.NodeID {
	m := o.config.Map()
	if !m.Founded || o.calls.Removed() {
		return nil
	}
	return following(m, o.config.Self, observerCount(m))
}

func (o *Observers) isOutside(id cluster.ShardID, other cluster.NodeID) bool {
	shard := o.config.Map().Shard(id)
	return shard != nil && !slices.Contains(shard.Seats, other)
}

func (o *Observers) observers() []cluster.NodeID {
	return slices.DeleteFunc(o.possibleObservers(), func(other cluster.NodeID) bool {
		return !o.folder.HasDeparted() && !slices.ContainsFunc(o.replicas.Shards(), func(id cluster.ShardID) bool { return o.isOutside(id, other) })
	})
}

// Awaited reports that a shard's resume should wait, since an observer's word may still come.
func (o *Observers) Awaited(id cluster.ShardID) bool {
	if o.config.Map().Founded && o.calls.JustStarted() { // an older copy's map may be from before they joined
		return true
	}
	return o.teller.ExpectsAnswers() && len(o.silentObservers(id)) > 0
}

// Missing returns a shard's silent observers, but for the drained ones, which an operator may have switched off.
func (o *Observers) Missing(id cluster.ShardID) []cluster.NodeID {
	m := o.config.Map()
	return slices.DeleteFunc(o.silentObservers(id), func(other cluster.NodeID) bool {
		return m.Node(other).Leaving != cluster.Staying
	})
}

// silentObservers returns the observers outside a shard, unless one of them has answered since the node started.
func (o *Observers) silentObservers(id cluster.ShardID) []cluster.NodeID {
	outside := slices.DeleteFunc(o.possibleObservers(), func(other cluster.NodeID) bool { return !o.isOutside(id, other) })
	if slices.ContainsFunc(outside, o.teller.Answered) {
		return nil
	}
	return outside
}

func (o *Observers) sendWords(kind byte, to cluster.NodeID, words []trust.Word) {
	o.config.Mail.Send(to, func(dst []byte) []byte {
		if dst = append(dst, kind); len(words) == 0 {
			return dst
		}
		text, _ := json.Marshal(words) // numbers always encode
		return append(dst, text...)
	})
}

func (o *Observers) tellObserver(to cluster.NodeID, progress []trust.Word) {
	o.sendWords(peer.ProgressItem, to, progress)
}

// askToBeTold is for the nodes that this one observes, and that have told it nothing since it started.
// An idle shard has nothing new to tell, so it wouldn't learn that its observer now knows more, or less.
func (o *Observers) askToBeTold() {
	m, self := o.config.Map(), o.config.Self
	if !m.Founded || o.calls.Removed() {
		return
	}
	for _, other := range preceding(m, self, observerCount(m)) {
		if !o.observer.HasHeard(other) && hasShardWithout(m, other, self) {
			o.sendWords(peer.TellAgainItem, other, nil)
		}
	}
}

func hasShardWithout(m *cluster.Map, holder, outsider cluster.NodeID) bool {
	for _, shard := range m.AllShards() {
		if slices.Contains(shard.Seats, holder) && !slices.Contains(shard.Seats, outsider) {
			return true
		}
	}
	return false
}

// preceding returns the nodes that have one among the count that follow them.
func preceding(m *cluster.Map, self cluster.NodeID, count int) []cluster.NodeID {
	others := following(m, self, len(m.Nodes))
	return others[max(len(others)-count, 0):]
}

func wordsDecoder(take func(from cluster.NodeID, words []trust.Word)) peer.Decoder {
	return func(from peer.Sender, item codec.Reader) (_ func(), err error) {
		var words []trust.Word
		if text := item.Rest(); len(text) > 0 {
			err = json.Unmarshal(text, &words)
		}
		return func() { take(from.ID, words) }, err
	}
}

func (o *Observers) takeProgress(from cluster.NodeID, progress []trust.Word) {
	o.sendWords(peer.ObservedItem, from, o.observer.Take(o.config.Map(), from, progress))
}

func (o *Observers) passWordsOn() {
	m := o.config.Map()
	if !m.Founded || o.calls.Removed() {
		return
	}
	for _, w := range o.observer.ToPassOn(m) {
		for _, seat := range m.Shard(w.Shard).Seats {
			o.sendWords(peer.PassedOnItem, seat, []trust.Word{w})
		}
	}
}

func (o *Observers) judgePassedOn(observer cluster.NodeID, words []trust.Word) {
	for _, w := range words {
		if !o.replicas.ServesInMajority(w.Shard) {
			continue
		}
		r, short := o.folder.ShownShortBy(w)
		if request := cluster.RequestID(w.Shard, 0, r.ID); short && !o.config.Map().Losses.Answer(request, uint32(r.Document)) {
			o.requestLossOfAll(request) // as the former node would, so that both make one record
		} else {
			o.sendWords(peer.JudgedItem, observer, []trust.Word{w})
		}
	}
}

// reportShortResume has the shard's log record the loss. If that has left the node, the map does.
func (o *Observers) reportShortResume(id cluster.ShardID, r trust.Resume) (recorded bool) {
	m, here, request := o.config.Map(), slices.Contains(o.replicas.Shards(), id), cluster.RequestID(id, 0, r.ID)
	switch {
	case id != cluster.Control && m.Losses.Answer(request, uint32(r.Document)):
		return true
	case here && !slices.Contains(m.Shard(id).Nodes(), o.config.Self): // the shard's own nodes may have all the entries
	case here:
		o.replicas.LogShortfall(id, r)
	case id == cluster.Control:
		return true
	default:
		o.requestLossOfAll(request)
	}
	return false
}

// requestLossOfAll asks once for a loss of every key, and of any age.
func (o *Observers) requestLossOfAll(request uint64) {
	account := &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}
	o.replicas.RequestChange(cluster.ChangeRequest{Version: o.config.Map().LatestFeatures().Version, ID: request, Account: account})
}
