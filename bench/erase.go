package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/velocity/bench/internal/velocity"
)

// Each erased card has so many events of the last hour, on a device of its own. The load's checker knows nothing of them.
const erasedCards, eventsOfACard = 100_000, 5

// erase has a long list erased beside the peak. Its amendment and its sweep go on for the rest of the run.
func (s bulkRunner) erase(ctx context.Context) error {
	t, history, list := s.newTrial("erase", s.peak), filepath.Join(s.scratch, "erased.csv"), filepath.Join(s.scratch, "list.csv")
	if err := cmp.Or(s.prepare(ctx, t.setup, t.events()), writeErased(history, list)); err != nil {
		return err
	}
	if _, err := s.cluster.Report(ctx, "import", history); err != nil {
		return err
	}
	t.actions = []velocity.Action{{Second: 2, Do: func(mark func(string)) error {
		mark("erase begins")
		defer mark("in effect")
		_, err := s.cluster.Report(ctx, "erase", "--from", list, "--yes")
		return err
	}}}
	return s.measurePrepared(ctx, t)
}

func writeErased(history, list string) error {
	rows, cards, now := []byte("id,type,time,card,device,merchant,amount\n"), []byte("card\n"), time.Now().UnixMilli()
	for card := range int64(erasedCards) {
		cards = fmt.Appendf(cards, "erased-%d\n", card)
		for i := range int64(eventsOfACard) {
			rows = fmt.Appendf(rows, "erased-%d-%d,auth,%d,erased-%[1]d,its-device-%[1]d,its-merchant-%[2]d,1299\n", card, i, now-i*10*60_000)
		}
	}
	return errors.Join(os.WriteFile(history, rows, 0o600), os.WriteFile(list, cards, 0o600))
}
