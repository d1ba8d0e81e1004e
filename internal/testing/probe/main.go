package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"bufio"
	"time"
	"runtime/debug"

	"example.com/velocity/client"
)

func main() {
	debug.SetGCPercent(-1)
	secs, _ := strconv.Atoi(os.Args[1])
	c, err := client.Dial(context.Background(), client.Options{Addrs: []string{"127.0.0.1:23100"}})
	if err != nil {
		panic(err)
	}
	const every = 250 * time.Microsecond
	n := secs * int(time.Second/every)
	at, took := make([]time.Time, n), make([]time.Duration, n)
	calls := make([]client.Call, n)
	t0 := time.Now()
	for i := range n {
		for time.Since(t0) < time.Duration(i)*every {
		}
		at[i] = time.Now()
		calls[i].Done = func(*client.Call) { took[i] = time.Since(at[i]) }
		if err := c.StartRecord(&calls[i], &client.Event{ID: "p" + strconv.Itoa(i), Type: "auth", Fields: []client.Field{client.Text("card", "p"+strconv.Itoa(i)), client.Int("amount", 1)}}); err != nil {
			panic(err)
		}
	}
	time.Sleep(time.Second)
	w := bufio.NewWriter(os.Stdout)
	for i := range n {
		fmt.Fprintln(w, at[i].UnixMicro(), took[i].Microseconds())
	}
	w.Flush()
}
