// Scorer records one auth through the Go client. check-install.sh builds it as a module of its own.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"example.com/velocity/client"
)

func main() {
	if err := score(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func score(addr string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, client.Options{Addrs: []string{addr}})
	if err != nil {
		return err
	}
	defer c.Close()
	reply, err := c.Record(ctx, client.Event{ID: "from-go", Type: "auth", Fields: []client.Field{client.Text("card", "tok_1")}})
	if err != nil {
		return err
	}
	auths, _ := reply.Feature("card_auths_1h")
	fmt.Println(auths.Status, auths.Value)
	return nil
}
