package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/node/door"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/transport/security"
	"example.com/velocity/internal/transport/stream"
)

const (
	// fixedMemory is what a busy process takes whatever its bound: its code, and connections' and Raft's buffers.
	fixedMemory = 128 << 20
	// seatMemory is about what a replica's buffers and queues take under load, with no data.
	seatMemory = 1 << 20
	// Garbage doesn't grow with the bound, so past roomyMemory the tables get a larger share.
	roomyMemory = 1 << 30
)

// nodeMemory is the share of a bound for the node's tables and caches. The rest is for unlogged frames and garbage.
func nodeMemory(bound int64) int64 {
	return max((bound-fixedMemory)/5*3, (bound-roomyMemory)/4*3, bound/4)
}

// Config is all that a node is told.
type Config struct {
	Name         string
	Listen       string
	DataDir      string
	Map          *cluster.Map // the cluster's if it is new; in any case it has the addresses of the nodes that it names
	FeaturesFile string       // where Map's features came from, if the operator gave a file
	Join         []string     // addresses in a running cluster; with these, Map only describes this node
	JoinToken    string       // an admin's, for a node that the cluster doesn't know yet

	Secret       []byte
	Credentials  *security.Credentials // nil for no TLS and no tokens
	Insecure     bool                  // allows listening beyond loopback without Credentials
	AllowedHosts []string

	Memory int64
	// Warm, unless it is nil, closes once the heap has room for the first load. The node isn't ready before.
	Warm <-chan struct{}

	CloseAfter     time.Duration
	RecomputeEvery time.Duration
	ReplaceAfter   time.Duration
	DrainDelay     time.Duration
	// FoldersNeverCopied is the operator's word that no node ever runs from a second folder. See trust.Folder.NeverCopied.
	FoldersNeverCopied bool
	// LeavesKeys lets each replica leave a third of the keys to its peers on the request path. See serve.Config.
	LeavesKeys bool
	Doors      door.Mode

	Version string
	Log     *slog.Logger
	// DroppedLines counts the lines that Log had no room for.
	DroppedLines func() int64
}

type server struct {
	Config
	*entrance
	found     *cluster.Map // the cluster's map, if an earlier run has found that the settings guessed it wrongly
	id        cluster.NodeID
	peerTLS   *tls.Config
	view      atomic.Pointer[view]
	viewing   sync.Mutex // for changes of the view
	wasReady  atomic.Bool
	peers     *peers
	addresses *addresses
	loop      *realhost.Loop
	loopLine  *stream.Line                // in which its replies to coordinators wait
	desks     map[host.Rounds]*relay.Desk // by front thread
	witness   *witness.Witness
	node      *node.Node // the loop's
	operator  node.Operator
	pool      atomic.Pointer[pool.Pool] // for relayed, HTTP and gRPC calls; nil until the node serves

	// onOneWord says that the node has taken its id from a member's map, which the control shard has yet to confirm.
	onOneWord bool
	// joinedAnew is the cluster's map, if an earlier run has found that the node had been removed since that member's.
	joinedAnew *cluster.Map

	clockWrong atomic.Bool
	cpu        machine.CPUWatch

	routeProbedAt atomic.Pointer[time.Time]
}

// Run serves until ctx ends, and then drains.
func Run(ctx context.Context, config Config) error {
	for s := newServer(config); ; {
		var guess *maps.WrongGuessError
		var former *formerIDError
		switch err := s.run(ctx); {
		case errors.As(err, &guess):
			config.Log.Info("found the cluster, and starting over from its map", "why", guess)
			s = newServer(config)
			s.found = guess.Map
		case errors.As(err, &former):
			config.Log.Info("joined the cluster anew, and starting over", "why", former)
			s = newServer(config)
			s.joinedAnew, s.Join = former.joined, append([]string{former.through}, config.Join...)
		default:
			return err
		}
	}
}

func newServer(config Config) *server {
	s := &server{Config: config, addresses: newAddresses(&config)}
	s.entrance = newEntrance(config.Credentials, config.AllowedHosts, config.Memory, config.Version, config.Log)
	s.members = func() *cluster.Map { return s.view.Load().Map }
	return s
}

func (s *server) run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if s.Credentials != nil {
		s.peerTLS = s.refusingRemoved(s.Credentials.PeerTLS())
		s.metrics.WatchCertificate(s.Credentials.Expiry)
	}
	if err := vfs.OS.MkdirAll(s.DataDir); err != nil { // durably, or a power cut could take the whole folder
		return err
	}
	lock, err := dirlock.Acquire(s.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := s.syncExistingFiles(); err != nil {
		return fmt.Errorf("%s: %w", s.DataDir, err)
	}
	if s.Credentials != nil {
		stop, err := s.followCredentials(ctx)
		if err != nil {
			return err
		}
		defer stop()
	}
	first, err := s.join(ctx)
	if err != nil {
		return err
	}
	knowsRevocations := s.learnRevocations(ctx, first)
	listener, err := s.listen()
	if err != nil {
		return err
	}
	defer listener.Close()

	if err := s.openWitness(first); err != nil {
		return err
	}
	defer s.witness.Close()
	if s.loop, err = realhost.NewLoop(); err != nil {
		return err
	}
	defer s.loop.Close()
	s.loopLine = stream.NewLine(s.loop)
	defer s.loopLine.Close()
	if s.fronts, err = realhost.StartFronts(); err != nil {
		return err
	}
	defer s.fronts.Close()
	s.peers = newPeers(s.loop, s.dialPeer, s.Log)
	defer s.peers.close()
	sending, stopSending := context.WithCancel(context.Background())
	defer stopSending()
	var halted error // the loop's
	halt := func(err error) {
		halted = cmp.Or(halted, err)
		stop()
	}
	if err := s.openNode(first, startSender(sending, s.peers.send), halt); err != nil {
		return err
	}
	if !knowsRevocations {
		go s.learnRevocationsLater(ctx)
	}
	if s.onOneWord {
		go s.confirmID(ctx, func(err error) { s.loop.After(0, func() { halt(err) }) })
	}
	s.serve(ctx, listener)
	if err := s.operator.Close(); err != nil {
		return err
	}
	return host.Await(s.loop, func() error { return halted })
}

// syncExistingFiles syncs the data folder's file system. The folder may just have been copied into place, and a power cut
// could otherwise still tear it.
func (s *server) syncExistingFiles() error {
	const onlyTheLock = 1
	if entries, err := os.ReadDir(s.DataDir); err != nil || len(entries) <= onlyTheLock {
		return err
	}
	return vfs.SyncFileSystem(s.DataDir)
}

var errUnsecured = errors.New(`listening beyond loopback needs TLS: run "velocity certs" and give --tls-dir, or accept the risk with --insecure`)

func (s *server) listen() (net.Listener, error) {
	addr, err := s.resolve(s.Listen, s.Insecure, errUnsecured)
	if err != nil {
		return nil, err
	}
	return listen(addr)
}

// openWitness takes the cluster's id from the folder if no peer has told it.
func (s *server) openWitness(first *cluster.Map) error {
	stored, err := node.StoredMap(vfs.OS, s.DataDir)
	if err != nil {
		return err
	}
	dirlock.Outwait(func() bool {
		s.witness, err = witness.Open(s.DataDir, witness.MemberOf(cmp.Or(first.ID, cmp.Or(stored, first).ID), s.id))
		return errors.Is(err, witness.ErrRunning)
	})
	if err == nil || errors.Is(err, witness.ErrRunning) {
		return err
	}
	s.Log.Warn("there is no witness, so a shard that loses its majority resumes only with all its replicas", "error", err)
	s.witness = witness.InMemory()
	return nil
}

func (s *server) openNode(first *cluster.Map, parcels sender, halt func(error)) error {
	s.mapChanged(first)
	mapChanged := func(m *cluster.Map) {
		s.mapChanged(m)
		if err := s.checkMove(m); err != nil { // an empty node may have started before its peers
			s.loop.After(0, func() { halt(err) })
		}
	}
	config := node.Config{
		ID: s.id, Host: s.loop, FS: s.metrics.TimeSyncs(vfs.OS), Dir: s.DataDir, Witness: s.witness,
		Map: first, Send: parcels.add, SendPrompt: s.peers.sendPrompt, MapChanged: mapChanged, Memory: nodeMemory(s.Memory), SeatMemory: seatMemory,
		CloseAfter: s.CloseAfter, RecomputeEvery: s.RecomputeEvery, ReplaceAfter: s.ReplaceAfter, FoldersNeverCopied: s.FoldersNeverCopied,
		LeavesKeys: s.LeavesKeys, Doors: s.Doors, Log: s.Log,
		Hasher: event.NewHasher(s.Secret), Halt: halt,
	}
	if len(s.Join) == 0 {
		config.AddrOf = s.addresses.usual
	}
	err := host.Await(s.loop, func() (err error) {
		s.node, err = node.Open(config)
		return err
	})
	if err != nil {
		return fmt.Errorf("opening %s: %w", s.DataDir, err)
	}
	s.operator = s.node.Operator()
	s.mapChanged(s.node.Map())
	s.warnOfIgnoredSettings()
	s.metrics.WatchNode(s.operator, s.Memory)
	s.metrics.WatchTraffic(s.operator.Traffic)
	return nil
}

// serve answers callers and other nodes until ctx ends and the requests in progress have finished.
func (s *server) serve(ctx context.Context, listener net.Listener) {
	// Requests go through the cluster, like any caller's, so they don't depend on this node's replicas.
	ownMap := func() *cluster.Map { return s.view.Load().Map }
	coordinators := pool.New(pool.Options{
		Own: ownMap, DialOwn: s.dialMember, Heard: s.node.HearMap, From: s.id,
		Fronts: s.fronts.All(), Loop: s.loop, Serve: s.coordinatorSession(false),
		FrontsWorked: s.fronts.TakeWorked, Zone: cmp.Or(ownMap().Node(s.id), new(cluster.Node)).Zone,
	}, ownMap(), event.NewHasher(s.Secret))
	s.pool.Store(coordinators)
	coordinators.Adopt(ownMap()) // one may have come just now
	s.openDesks()
	s.trickles = newTrickles(s.fronts.All())
	s.openAccounts(
		func(caller string, front host.Rounds) *client.Client {
			share := frontShare{coordinators.ShareOf(caller), s.trickles[front]}
			return client.Over(timelyShare{share, front, &s.clockWrong}, s.metrics.ObserveReply)
		},
		func() int { return len(coordinators.Map().Features.Features) })
	others := admin.NewClient("", s.peerTLS, "")
	others.ClusterID = func() string { return ownMap().ID }
	defer clockWatch{
		prover: admin.Prover{Self: s.id, Node: shownNode{s.operator, s}, Others: others},
		wall:   s.loop.Wall, askEvery: askTimeEvery, wrong: &s.clockWrong, agreed: coordinators.NoteAgreedTime,
	}.run(ctx)()
	defer s.watchPeers(ctx)()
	defer s.logTroubles(ctx)()
	defer machine.TakeTurns(s.operator.Turn)()
	go s.cpu.Run(ctx)
	s.metrics.WatchLog(s.DroppedLines)
	s.open(listener, s.routes(others), s.routable, s.serveLinkOrDefer)
	s.Log.Info("serving", "listen", listener.Addr().String(), "version", s.Version, "tls", s.Credentials != nil)

	<-ctx.Done()
	s.drain(s.DrainDelay, coordinators.Close)
	others.Close()
	s.close() // first, since a relay resends all of a broken link's calls, and only some flagged ones
	coordinators.Close()
}
