package machine

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/thread"
)

// A trial: a signal starts a collection, in the way that a file names.
func init() {
	if path := os.Getenv("TRIAL_GC"); path != "" {
		c := make(chan os.Signal, 1)
		signal.Notify(c, syscall.SIGUSR1)
		go func() {
			for range c {
				way, _ := os.ReadFile(path)
				thread.CollectAs(string(way))
			}
		}()
	}
}

// Or the nodes n1 to n3 take turns, in the middle of each second.
func init() {
	ways := strings.Split(os.Getenv("TRIAL_WAYS"), ",")
	at := slices.Index(os.Args, "--name")
	if len(ways) < 2 || at < 0 {
		return
	}
	go func() {
		for {
			second := time.Now().Unix() + 1
			time.Sleep(time.Until(time.Unix(second, 5e8)))
			if os.Args[at+1] == fmt.Sprint("n", 1+second%3) {
				way := ways[int(second/3)%len(ways)]
				fmt.Fprintln(os.Stderr, "TRIAL", second, way)
				thread.CollectAs(way)
			}
		}
	}()
}
