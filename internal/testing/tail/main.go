// Tail says where the slow frames of a run spent their time. It reads the folder that a build with the tag timeline has filled,
// and reports on each process that sent frames. bench/README.md has the steps.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"
)

func main() {
	slow := flag.Duration("slow", 1800*time.Microsecond, "A frame is slow from this time on.")
	warmup := flag.Duration("warmup", 3*time.Second, "How much of each run to leave out.")
	least := flag.Int("least", 15_000, "Runs with fewer frames are left out.")
	stalls := flag.Int("stalls", 5, "How many of the worst tenths of a second to describe.")
	flag.Parse()
	nodes, callers, err := readFolder(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	for _, caller := range callers {
		r := newRun(caller, nodes, *warmup, *slow)
		if len(r.trips) >= max(*least, 1) {
			fmt.Print(r.describe(*stalls))
		}
	}
}
