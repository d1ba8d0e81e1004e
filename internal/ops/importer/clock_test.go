package importer

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
)

// This machine's clock stands for those of the tool, and of the nodes that it sends to.
func TestAnImportGoesByTheAgreedTime(t *testing.T) {
	for _, ahead := range []time.Duration{-90 * 24 * time.Hour, 90 * 24 * time.Hour} {
		c := historytest.Start(t, "secret")
		c.Ahead = ahead
		now := time.Now().Add(ahead).UnixMilli()
		report, err := Run(t.Context(), optionsFor(t, c, fmt.Sprintf("id,type,time,card\nfresh,auth,%d,c\n", now)))
		if err != nil || report.Loaded != 1 {
			t.Errorf("with the cluster %v ahead, a fresh event gives %+v, %v", ahead, report, err)
		}
	}
}

func TestARestoresGapEndsAtTheAgreedTime(t *testing.T) {
	backup := backUp(t, historytest.Start(t, "secret"), export.JSONLines)
	restored := historytest.Start(t, "secret")
	restored.Ahead = 2 * time.Hour
	now := time.Now().Add(restored.Ahead).UnixMilli()
	if _, err := Run(t.Context(), optionsFor(t, restored, backup)); err != nil {
		t.Fatal(err)
	}
	if f := restored.Map.Features.Feature("card_auths_1h"); f.WholeFrom < now {
		t.Errorf("the gap ends %d ms early", now-f.WholeFrom)
	}
}
