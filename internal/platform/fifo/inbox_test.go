package fifo

import (
	"sync"
	"testing"
)

func TestAnInboxKeepsEachSendersOrder(t *testing.T) {
	const senders, each = 4, 10_000
	type letter struct {
		link           Link[letter]
		sender, number int
	}
	var inbox Inbox[letter]
	var group sync.WaitGroup
	defer group.Wait()
	for sender := range senders {
		group.Go(func() {
			for number := range each {
				l := &letter{sender: sender, number: number}
				inbox.Add(l, &l.link)
			}
		})
	}
	var next [senders]int
	for taken := 0; taken < senders*each; {
		inbox.Drain(func(l *letter) {
			if l.number != next[l.sender] {
				t.Fatalf("sender %d's letter %d came in place of %d", l.sender, l.number, next[l.sender])
			}
			next[l.sender]++
			taken++
		})
	}
	if inbox.Filled() {
		t.Error("the inbox has more than was added")
	}
}
