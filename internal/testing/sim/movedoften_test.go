package sim

import (
	"testing"
	"time"
)

func TestManyMovesWhileTheThirdNodeIsDownCondemnNothing(t *testing.T) {
	s := newStageOfThree(t)
	move := func() {
		for _, m := range s.followers {
			m.moveElsewhere()
			m.start()
		}
		s.Run(time.Second)
	}
	move()
	s.awaitHealth("after the first move")
	s.Run(time.Second)
	s.leader.kill()
	for range 20 {
		move()
	}
	s.awaitHealth("after the last")
}

func TestAMovedFolderServesWithOnlyItsLogsAndItsMap(t *testing.T) {
	s := newStageOfThree(t)
	m := s.followers[0]
	m.moveElsewhere()
	s.awaitHealth("after the move")
	s.Run(time.Second)
	m.cutPower()
	m.remove(t, dataDir+"/[^m]*")
	s.awaitHealth("without its other files")
}
