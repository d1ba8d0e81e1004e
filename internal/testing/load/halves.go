package load

import (
	"fmt"
	"os"
	"time"

	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/testing/load/report"
	"example.com/velocity/internal/testing/load/traffic"
)

func (l *lane) noteHalf(s *report.Sample) {
	at, class := l.clock.unixMilli(s.Due), 0
	if s.Class == traffic.Read {
		class = 1
	}
	if s.Due > 0 && at%250 > 30 && at%250 < 248 {
		l.halves[class][at/250%2][min((s.Done-s.Due)/(20*time.Microsecond), 1999)]++
	}
}

func printHalves(lanes []*lane) {
	text := ""
	for i, name := range []string{"on", "off", "rd-on", "rd-off"} {
		var sum [2000]int32
		var total, seen int32
		for _, l := range lanes {
			for b, n := range l.halves[i/2][i%2] {
				sum[b] += n
				total += n
			}
		}
		if total > 0 {
			text += " " + name
		}
		for b, n := range sum {
			for _, q := range []float64{.5, .9, .99} {
				if at := q * float64(total); float64(seen) < at && float64(seen+n) >= at {
					text += fmt.Sprintf(" %.2f", float64(b+1)/50)
				}
			}
			seen += n
		}
	}
	if timeline.X('a') {
		_ = os.WriteFile("halves", []byte(text+"\n"), 0o600)
	}
}
