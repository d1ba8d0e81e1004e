package cluster

import "testing"

func TestTheMapKeepsTheLatestTopicOfItsLatestReaders(t *testing.T) {
	var topics Topics
	for reader := range uint32(mostTopics) {
		topics = topics.With(Topics{{reader, 1}})
	}
	later := topics.With(Topics{{0, 2}, {mostTopics, 1}})
	if len(later) != mostTopics || later.IDFor(0) != 2 || later.IDFor(1) != 0 || later.IDFor(2) != 1 || topics.IDFor(0) != 1 {
		t.Errorf("%v became %v", topics, later)
	}
}
