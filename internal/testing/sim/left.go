package sim

import "time"

// runMovedFolders has nodes go on from copies of their folders on other machines, among reboots and cut links. With Ruin they
// also return to the folders that they left, or lose their disks, but for enough nodes to have one in every majority.
func (sab *saboteur) runMovedFolders() {
	end := sab.Now() + faultsFor
	sab.traffic.sendTraffic(end)
	moveBack := map[*machine]func(){}
	for sab.Now() < end && len(sab.report.Broken) == 0 {
		sab.report.Faults++
		undo := pick[fault](sab, kill, cutPower, isolate, cutOneLink, cutOneLink, keepUnlogged)(pick(sab, sab.machines...))
		sab.Run(sab.upTo(time.Second))
		for i, m := range sab.machines {
			switch roll, exposed := sab.rng.Float64(), sab.Ruin && i >= sab.Seats/2; {
			case roll < 0.4 && exposed && moveBack[m] != nil:
				moveBack[m]()
				moveBack[m] = nil
			case roll < 0.03 && exposed:
				m.kill()
				m.wipe()
			case roll > 0.7:
				moveBack[m] = m.moveElsewhere()
			}
			if sab.chance(0.15) {
				m.cutPower()
			}
		}
		for _, m := range sab.machines {
			if sab.chance(0.8) {
				m.start()
			}
		}
		sab.traffic.readAllSoon()
		sab.Run(sab.upTo(2 * time.Second))
		undo()
	}
	for _, m := range sab.machines {
		m.start()
	}
}
