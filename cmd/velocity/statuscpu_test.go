package main

import (
	"strings"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/platform/machine"
)

func TestStatusNamesThrottlingAndNoticeableSteal(t *testing.T) {
	for cpu, want := range map[machine.CPUShortage]string{
		{Quota: 4, StolenCores: 0.02}: "",
		{Quota: 2.5, Throttles: 12}:   "quota of 2.5 cores stopped it 12 times",
		{StolenCores: 1.42}:           "withheld 1.4 cores",
	} {
		got := strings.Join(cpuShortages(admin.NodeStatus{Totals: admin.Totals{CPU: cpu}}), "\n")
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("%+v gave %q", cpu, got)
		}
	}
}
