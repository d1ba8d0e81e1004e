package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/apitest"
)

// This example runs against `velocity dev`.
func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Options{Addrs: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond) // the scorer's budget
	defer cancel()
	reply, err := c.Record(ctx, client.Event{
		ID: "auth-7f3a", Type: "auth",
		Fields: []client.Field{client.Text("card", "tok_123"), client.Int("amount", 1299)},
	})
	if mistake, ok := errors.AsType[*client.Error](err); ok {
		fmt.Println("fix the field", mistake.Field)
		return
	}
	if err != nil {
		fmt.Println("send it again later, with the same id:", err)
	}

	switch attempts, _ := reply.Feature("card_auths_1m"); {
	case attempts.Status != client.OK:
		fmt.Println("score without it:", attempts.Reason)
	case attempts.Value > 5:
		fmt.Println("decline")
	default:
		fmt.Println("approve")
	}
}

func ExampleClient_Counts() {
	c := new(apitest.Cluster).Client() // stands in for client.Dial
	reply, err := c.Counts(context.Background(), client.Query{
		Fields:   []client.Field{client.Text("card", "tok_123"), client.Text("ip", "not an address")},
		Features: []string{"card_auths_1h", "ip_events_1h"},
	})
	if err != nil {
		log.Fatal(err)
	}
	for _, f := range reply.Features {
		if f.Status == client.OK {
			fmt.Println(f.Name, "is", f.Value)
		} else {
			fmt.Println(f.Name, "is", f.Status, "because of", f.Reason)
		}
	}
	// Output:
	// card_auths_1h is 1
	// ip_events_1h is unavailable because of invalid_field
}

func ExampleClient_StartRecord() {
	c := new(apitest.Cluster).Client() // stands in for client.Dial

	// The idle calls bound what is in flight, and Done always finds room for its call.
	const inFlight = 64
	idle := make(chan *client.Call, inFlight)
	var stored atomic.Int64
	for range inFlight {
		idle <- &client.Call{Done: func(call *client.Call) {
			if call.Reply.Outcome == client.Stored {
				stored.Add(1)
			}
			idle <- call
		}}
	}
	for i := range 1000 {
		login := client.Event{ID: fmt.Sprint("login-", i), Type: "login", Fields: []client.Field{client.Int("account", 42)}}
		if err := c.StartRecord(<-idle, &login); err != nil {
			log.Fatal(err)
		}
	}
	for range inFlight {
		<-idle
	}
	fmt.Println(stored.Load(), "stored")
	// Output: 1000 stored
}
