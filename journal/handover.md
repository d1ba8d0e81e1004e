# Handing over a seat

**Problem.** A seat that moved was out of service until both other replicas had drained for the new holder, and the old holder gave up its
Raft id as soon as it stopped. So a node that failed in those milliseconds left one serving replica and no Raft majority until it returned.
On [separate machines](separate-machines.md), a reboot during a drain flagged 125 of 65,049 requests.

**Reproduced** in the simulator, at `d327fb0`, with 200 seeds each:

| scenario | seeds that failed before | after |
| --- | --- | --- |
| one of the four nodes fails for 7 s, within 200 ms of the change of holder | 52 | 0 of 300 |
| a node reboots while a move waits for it | 14 | 0 of 300 |

The second fits what the machines showed. The rebooted replica had drained but had no vote yet when the move went ahead, so one voter of three was
left, and the shard had to resume as after a power cut. The random one-fault runs missed both in 200 seeds, even when aimed at handovers, probably because most of their faults
end before a request gives up.

| option | outcome |
| --- | --- |
| Begin only when the others serve and vote, and the new holder is level | Kept. It mends the second scenario, but can't help against a fault that comes a moment later |
| Let the old holder serve again if the handover stalls | Rejected on paper: without a Raft majority it can't know that its successor never will |
| Let the old holder's marker count as one of a majority | Safe, but more than is needed |
| Let the old holder's marker suffice, and keep its vote until its successor has one | Chosen |

The old holder stops, applies and saves all that it has pending, and only then writes its marker. Every reply that it ever gave is then covered by the log,
so the successor is that same replica as far as any quorum can tell. The save also keeps it from serving again after a restart.
The successor becomes a fourth voter before the old one is removed: removing first leaves two voters, both needed. When the old voter
is dead, as after a reboot, the order stays the other way round, since it is then the new one that may fail again.

## What went wrong on the way

- A leader whose seat was next only said in its beats that it couldn't lead. The election that followed split in 1 seed of 200, and requests that had to
  settle waited a second. It now transfers the lead.
- After two reboots during a handover, the old holder's vote kept a leader in office with only one replica serving. The shard then neither resumed nor let anyone
  rejoin (17 of 60 seeds of a scenario, and about one random seed in 2,000). The old holder now gives up its vote after 5 s without a serving majority.
- A leader without a seat counted itself toward the majority that an import waits for. Found by reading.

The fix wasn't run on separate machines.
