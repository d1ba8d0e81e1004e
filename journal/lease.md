# A lease for forced promotions

## The problem

After `promote --yes`, a region that was only cut off went on storing events and saying `ok`, until one of its commands saw the promotion. So did one that had lost the mark with its backup. Neither region counted the other's events meanwhile.
A test on real processes showed it, and the seeded tests of regions had to skip every region that had yet to hear of a promotion.

Two regions can't tell a cut from a loss. Only a third party can, or time.

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| A lease in the active region's bucket | A cut leaves both on one side, so the standby can't take it |
| A lease that the standby grants | Losing the standby stops the active region |
| A lease that only flags values | The old region still stores events, so the promoted one's `ok` values lack them |
| A lease in the cluster map | A new map every 2 s for every node and client, and an outage of the control shard would stop all events |
| Nodes renew it themselves | Every node would need the store's keys |
| `backup --follow` renews a file in a third place, and nodes pass on the time | Chosen. That command has the keys and a conditional write already. The renewal travels as one more *look* in the [uptime](returning-region.md), so nodes need no new message |

It is off by default, since 15 s without that store or that command refuse all events. A cluster without it depends on neither.

## Rules

| rule | why |
| --- | --- |
| The next holder begins a second after the last one's end | Clocks agree within a second |
| A claim of a final backup doesn't wait | Its source has stopped |
| A missing file is an error once the lease is on | A folder that isn't mounted would give each region a lease of its own |
| The file is also a mark | The old region is demoted even if its backup is lost, and a standby learns of a promotion that it missed |
| A backup says when its cluster's lease ended | A third region that follows the one that is cut off would otherwise vouch for the time since |
| A cluster gets no lease if the file has a later term of its own | It has gone back to snapshots, past another region's term |

## Measured

On real processes with callers in both regions, one run each on a busy machine:

| the lease is in | forced promotion | planned promotion |
| --- | --- | --- |
| a folder | 16.4 s | 0.9 s |
| MinIO | 14.5 s | 1.2 s |

No value was wrong in either. With MinIO paused, the active region refused events and `promote --yes` exited 1. Events were stored again once it ran. The cost to requests, one map look-up for each reply, wasn't timed.

## What the seeded test found

With a lease, the test checks every region, sends events to each that would store them, and lets promotions leave no mark. It passes 300 seeds, and five planted flaws are caught.

Its first version failed 2 of 300, for a cause that has nothing to do with leases. With three regions and forced promotions in quick succession, two tables can have open gaps of different terms of the third. Joining those took the later start, so a `stale` value's age hid events of the earlier term. Now the earlier start stands, unless the other table has regained that term.

## What it leaves

- A standby that has yet to restore the lease, and can't read the backup, doesn't take it. If it can read the backup, [it does](bugs/0.6-leads-5-promotion-skips-a-lease-that-the-backup-names.md).
- A region that returns on snapshots from before the lease was turned on doesn't know of it [until its `backup` or `restore` runs](bugs/0.6-leads-6-snapshots-turn-the-lease-off.md).
