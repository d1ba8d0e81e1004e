package pool

// mostRedialled links of a lane are dialled ten times a second while they are down. With more, as when a zone is lost, each is dialled
// once a second. Otherwise every coordinator would spend more on dialling than on its calls.
const mostRedialled = 16

func (l *lane) hasManyDown() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	down := 0
	for _, up := range l.up {
		if !up {
			down++
		}
	}
	return down > mostRedialled
}
