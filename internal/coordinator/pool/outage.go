package pool

// mostRedialled links of a lane are dialled several times a second while they are down. With more, as when a zone is lost, each is dialled
// once a second. Otherwise every coordinator would spend more on dialling than on its calls. A relay needs only one link, and so has fewer.
const mostRedialled, relayRedialled = 16, 4

func (l *lane) linksDown() (down int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, up := range l.up {
		if !up {
			down++
		}
	}
	return down
}
