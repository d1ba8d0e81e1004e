package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/needs"
)

// An absent node's seat counts as lost, so with five seats, one more loss during the resume makes three.
func TestRuleAnAcceptanceCountsAnAbsentSeatAsLost(t *testing.T) {
	s := newStage(t, 5)
	holder, emptied, gone, other := s.followers[0], s.followers[1], s.followers[2], s.followers[3]
	behind := s.network.hinderKind(hindrance{to: holder, kind: raftMessage})
	s.logNothing(s.leader)
	s.storeOn(t, holder, emptied, gone)
	gone.cutPower()
	for _, m := range []*machine{s.leader, holder, other} {
		cutPower(m)()
	}
	emptied.loseDisk()
	behind()
	s.Run(3 * time.Second)
	s.operator.acceptRisk(t, s.leader, holder, emptied, other)
	s.loseTheLastHolder(holder)
}

// An older disk whose loss was accepted may still hold the last copy of an event.
func TestRuleAnAcceptanceDoesNotCoverEmptyingAnOlderDisk(t *testing.T) {
	s := newStage(t, 5)
	holder, emptied := s.followers[0], s.followers[1:3]
	s.storeOn(t, s.followers[:3]...)
	older := holder.disk.Clone()
	s.logNothing(s.leader)
	holder.kill()
	holder.disk = older
	for _, m := range emptied {
		m.kill()
	}
	holder.start()
	s.saboteur.loseDisks(emptied...)
	s.network.hinderKind(hindrance{from: s.followers[3], kind: proposalMessage}) // its markers are late
	s.operator.acceptRisk(t, s.leader, holder, emptied[0], emptied[1], s.followers[3])
	s.loseTheLastHolder(holder)
}

// loseTheLastHolder empties the one disk that has the event, during a resume. Reads must be flagged until a new acceptance.
func (s *stage) loseTheLastHolder(holder *machine) {
	s.Run(time.Second)
	holder.loseDisk()
	s.network.hindered = nil
	s.Run(15 * time.Second)
	s.readFrom(200*time.Millisecond, s.machines...)
	s.Run(7 * time.Second)
	s.event.group.forfeit()
	for _, m := range s.machines {
		if !m.up() {
			m.wipe()
			m.start()
		}
	}
	s.operator.acceptRiskWhenAsked()
}

// acceptRiskWhenAsked plays an operator who does what status says, until the cluster is whole.
func (op *operator) acceptRiskWhenAsked() {
	asks := func(m *machine) bool {
		for _, s := range m.node.Status().Shards {
			if strings.Contains(s.WaitingFor, "accept-risk") {
				return true
			}
		}
		return false
	}
	for round := 0; round < 15 && !op.everyMachine((*machine).whole); round++ {
		if op.Run(4 * time.Second); slices.ContainsFunc(op.machines, asks) {
			op.acceptRiskEverywhere()
		}
	}
}

func (op *operator) acceptRiskEverywhere() {
	for _, m := range op.machines {
		m.debts = nil
		for id := range op.layout.AllShards() {
			if m.up() {
				_ = m.node.AcceptRisk(id) // not every replica waits
			}
		}
	}
}

// Two of three voters could keep a leader, which could give no seat to anyone.
func TestFiveSeatsRecoverFromARebootAfterAnAcceptanceByThree(t *testing.T) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 5, Nodes: 5, Shards: 1})
	w.gentle = false
	w.logNothing(w.machines[0])
	for _, m := range w.machines {
		m.cutPower()
	}
	for _, m := range w.machines[2:] {
		m.wipe()
	}
	for _, m := range w.machines[:3] {
		m.start()
	}
	w.Run(3 * time.Second)
	w.operator.acceptRisk(t, w.machines[:3]...)
	w.Run(1200 * time.Millisecond)
	w.machines[2].cutPower()
	for _, m := range w.machines {
		m.start()
	}
	w.operator.acceptRiskWhenAsked()
}

func TestAnOlderDiskLeavesNoSeatVacantAfterAnAcceptance(t *testing.T) {
	w := loseTheDisksOfTwoMoves(t, 3)
	for _, m := range w.machines {
		m.start()
	}
	w.operator.acceptRiskWhenAsked()
}

// Disks are lost, the risk is accepted, and two more faults strike during the resume.
func TestAnOperatorCanEndAnyOutage(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			seats := 3 + 2*int(seed%2)
			w := calmWorldOf(t, Options{Seed: seed, Seats: seats, Nodes: seats + 1, Shards: 1})
			w.gentle = false
			w.saboteur.stopAllUnderLoad(t)
			for _, g := range w.ledger.groups {
				g.forfeit()
			}
			w.ledger.addGroup()
			w.saboteur.loseDisksAndDisturbTheResume()
			w.operator.acceptRiskWhenAsked()
		})
	}
}

func (sab *saboteur) stopAllUnderLoad(t *testing.T) {
	t.Helper()
	if sab.chance(0.3) {
		sab.traffic.sendTraffic(sab.Now() + time.Second)
		sab.Run(time.Second)
		sab.age(t)
		sab.age(t)
	}
	sab.traffic.sendTraffic(sab.Now() + time.Second)
	sab.Run(time.Second)
	if sab.chance(0.5) {
		sab.operator.moveSeat(0, sab.rng.IntN(sab.Seats), sab.machines[sab.Seats].id)
		sab.Run(sab.upTo(time.Second))
	}
	for _, m := range sab.machines {
		if sab.chance(0.6) {
			m.cutPower()
		} else {
			m.kill()
		}
	}
	sab.Run(7 * time.Second)
}

func (sab *saboteur) loseDisksAndDisturbTheResume() {
	losable := sab.machines[1:]
	for _, m := range losable {
		if sab.chance(0.45) {
			m.wipe()
		}
	}
	for _, m := range sab.machines {
		if sab.chance(0.85) {
			m.start()
		}
		m.debts = nil
	}
	sab.Run(3 * time.Second)
	release := sab.network.hinderKind(hindrance{
		from: pick(sab, nil, pick(sab, sab.machines...)), kind: pick(sab, raftMessage, pushMessage, proposalMessage, grantMessage),
		delay: pick(sab, 0, 100*time.Millisecond),
	})
	sab.operator.acceptRiskEverywhere()
	for range 2 {
		sab.Run(sab.upTo(2 * time.Second))
		m := pick(sab, losable...)
		switch sab.rng.IntN(4) {
		case 0:
			m.loseDisk()
		case 1:
			cutPower(m)()
		case 2:
			kill(m)()
		}
		m.debts = nil
	}
	sab.Run(sab.upTo(3 * time.Second))
	release()
	for _, m := range sab.machines {
		m.start()
		m.debts = nil
	}
}
