package membership

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// An Owner is what a Member needs of its replica, besides the core.Core.
type Owner interface {
	DiskHealthy() bool
	// KnownNew reports that the cluster is still being founded, so that a shard may start from empty disks.
	KnownNew() bool
	// AwaitsObservers reports that the node has just started, and that nodes outside the shard may be about to say how far
	// they knew the disk to be. It ends by itself. Even a resume whose risk is accepted waits for that.
	AwaitsObservers() bool
	// MissingObservers returns the nodes outside the shard of which one must say so, unless an operator accepts the risk.
	MissingObservers() []cluster.NodeID
	// DocumentVersion is that of the definitions, or of the map, in the log.
	DocumentVersion() uint64
	// Condition returns what peers are told of the replica's files and memory.
	Condition() Condition
	// BeganServing reports that the replica has a seat, and has drained.
	BeganServing()
	// GroupRestarted reports that Raft has forgotten whatever was proposed and isn't in the log.
	GroupRestarted()
	// Diverged reports that the log isn't the shard's, and must be set aside. With waived, an accepted risk is known to cover that.
	Diverged(waived bool)
}

// A Condition is how a replica's files and memory are.
type Condition struct {
	LogSetAside   bool // it started afresh, and hasn't served since
	LogDamaged    bool // its log is damaged, and is about to be set aside
	ShortOfMemory bool // it has no room for an import
	StoresNothing bool // its disk is nearly full, hangs or fails
	GivesNoValues bool // it may store writes, but peers can't leave keys to it
	LogIsLate     bool // its oldest write has waited longer than a shard that keeps up takes to log one
	Overworked    bool // its loop or its workers are far behind
	// Shed is the share of all writes that it has no room for, in 255ths. The lowest level, 1, only warns callers.
	Shed uint8
}

// self is what all the parts of a Member know of this replica.
type self struct {
	*core.Core
	owner Owner
	state *State

	id       uint64 // in Raft; see raftid.go
	seat     int    // noSeat unless the log names this id as a seat's holder
	serving  bool
	disk     *trust.Disk
	joinedAt time.Duration

	// foundingAt is the founding entry that this replica appended and has yet to apply. Its members are in effect already.
	foundingAt uint64
	founders   []uint64 // those members
	// acceptedWith are the nodes that the shard could have resumed from when an operator accepted the risk; see risk.go.
	acceptedWith []cluster.NodeID
}

const noSeat = -1

func (s *self) isVoter() bool { return s.foundingAt != 0 || s.state.votes(s.id) }

func (s *self) unconfirmed() bool { return s.disk.State() == trust.Unconfirmed }
func (s *self) hasProof() bool    { return s.unconfirmed() || s.disk.State() == trust.Proven }

// A Member is one replica's part in its shard. Unless they say otherwise, its methods are for the time from Join to Leave.
type Member struct {
	self      self
	peers     peers
	clock     clock
	lag       lag
	proofs    proofs
	elections elections
	role      role
	beats     beats
	seating   seating
	markers   markers
	resume    resume
}

// New returns a member that has yet to join. The owner loads and saves the state, and only the member changes it.
func New(c *core.Core, state *State, folder *trust.Folder, owner Owner) *Member {
	m := &Member{self: self{Core: c, owner: owner, state: state, seat: noSeat}}
	s := &m.self
	m.peers = peers{self: s, stampOrigin: c.Host.Rand() >> 2}
	m.clock = clock{self: s, peers: &m.peers}
	m.lag = lag{self: s, peers: &m.peers}
	m.proofs = proofs{self: s, peers: &m.peers}
	m.elections = elections{self: s, peers: &m.peers, lag: &m.lag, clock: &m.clock}
	m.role = role{self: s, peers: &m.peers, proofs: &m.proofs, elections: &m.elections, announce: m.announceServing}
	m.beats = beats{self: s, peers: &m.peers, elections: &m.elections}
	m.seating = seating{self: s, peers: &m.peers, elections: &m.elections, announce: m.announce}
	m.markers = markers{self: s}
	m.resume = resume{self: s, peers: &m.peers, elections: &m.elections, role: &m.role, beats: &m.beats}
	s.disk = folder.Add(c.Shard, diskUser{&m.role})
	return m
}

// Disk returns the replica's part of its node's folder. It may be called at any time.
func (m *Member) Disk() *trust.Disk { return m.self.disk }

// Join starts taking part in the shard, once the core has its group.
func (m *Member) Join() {
	m.role.join()
	m.announce()
}

// Leave stops taking part in the shard, once the replica's files have been closed.
func (m *Member) Leave() {
	m.resume.ballots = ballots{}
	m.role.leaveSeat()
}

// Tick beats and stands for election, if either is due. Act should follow.
func (m *Member) Tick() {
	if m.beats.due() {
		m.proofs.prove()
		m.announce()
	}
	m.updateLiveness()
	m.proofs.update()
	m.lag.update()
	m.role.reviewRetirement()
	m.role.yieldToOtherHistory()
	m.elections.checkLeader()
}

// Act takes the next step toward a full set of serving replicas.
func (m *Member) Act() {
	if m.self.Raft.Leading() {
		m.seating.manageSeats()
	}
	m.markers.write()
	m.resume.resumeIfStuck()
}

// UpdateRole works out again whether the replica holds a seat and may serve. Call it after each change of the state, and each
// write of the log.
func (m *Member) UpdateRole() { m.role.update() }

func (m *Member) updateLiveness() {
	m.peers.updateMajority()
	m.clock.update()
}

func (m *Member) announce() { m.beats.announce(m.resume.unplaced, m.seating.canRelease) }

func (m *Member) announceServing() {
	m.updateLiveness()
	m.announce()
}

// AcceptRisk lets this replica resume the shard from the replicas that are present, which may lack acknowledged events.
// It must be called on each of them, and may come at any time.
func (m *Member) AcceptRisk() error { return m.resume.acceptRisk() }

// ForgetAcceptedRisk ends an operator's acceptance of risk, when data that the operator counted on has been lost since.
func (m *Member) ForgetAcceptedRisk() { m.self.acceptedWith = nil }

// YieldLead has a leader pass the lead to a peer that knows of no damage. Failing that it picks any at random, if told to.
func (m *Member) YieldLead(toAny bool) {
	if !m.self.Raft.Leading() || !m.elections.canCommit() {
		return
	}
	m.elections.yieldLeadTo(func(p *peer) bool { return !p.damaged })
	if others := m.peers.list; toAny && len(others) > 0 {
		heir := others[m.self.Host.Rand()%uint64(len(others))]
		m.elections.yieldLeadTo(func(p *peer) bool { return p == heir })
	}
}

// ProposeInTurn has a leader propose a change of the state. Changing reports true until that is applied.
func (m *Member) ProposeInTurn(data []byte) (proposed bool) {
	_, proposed = m.self.Raft.Propose(data)
	m.seating.proposed()
	return proposed
}

// Changing reports that the state may yet change by something that this leader, or an earlier one, has proposed.
func (m *Member) Changing() bool { return m.seating.awaiting() }

// WhenComplete calls done once the saved log holds every event acknowledged before now, or reports that it can't.
// It gives up silently after patience, and may be called at any time.
func (m *Member) WhenComplete(patience time.Duration, done func()) (possible bool) {
	s, now := &m.self, m.self.Host.Now()
	if !s.serving || !m.peers.inMajority(now-aliveFor) && now-s.joinedAt > aliveFor {
		return false
	}
	m.beats.askForProofs()
	m.proofs.update() // a lone replica needs none
	s.Waiters.Add(func() bool { return m.proofs.completeAt >= now }, now+patience, func() { s.WhenDrained(true, now+patience, done) })
	return true
}

// CheckInvariants may be called at any time.
func (m *Member) CheckInvariants() {
	s := &m.self
	invariant.Check(s.seat == noSeat || s.IsRunning() && s.state.Seats[s.seat].Holder == s.id, "shard %d sits in another's seat", s.Shard)
	invariant.Check(!s.serving || s.seat != noSeat && s.disk.State() == trust.Proven && s.SavedID == s.id, "shard %d serves without proof", s.Shard)
}

// View returns what the member knows, for the replica's other parts.
func (m *Member) View() View { return View{m} }
