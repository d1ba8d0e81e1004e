package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"example.com/velocity/bench/internal/floor"
)

type floorNodeCommand struct {
	Listen string `arg:"" help:"The address to listen on. It has no TLS, and anyone who connects can write to the journal."`
	Dir    string `arg:"" type:"existingdir" help:"A folder on the disk that Velocity uses."`
}

func (c *floorNodeCommand) Run() error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	return floor.Serve(context.Background(), listener, c.Dir)
}

type floorCommand struct {
	Nodes    []string      `arg:"" help:"The addresses of three nodes of the floor."`
	Rate     uint16        `default:"2000" help:"Writes a second."`
	Duration time.Duration `default:"5s" help:"How long to measure."`
}

func (c *floorCommand) Run() error {
	if len(c.Nodes) != 3 || c.Rate < 100 || c.Duration < time.Second {
		return errors.New("the floor needs three nodes, 100 writes a second and one second at least")
	}
	var conns []net.Conn
	for _, addr := range c.Nodes {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	run, err := floor.Offer(context.Background(), conns, nil, int(c.Rate), c.Duration)
	if err != nil {
		return err
	}
	fmt.Printf("the floor at %d a second: p50 %.1f ms, p99 %.1f ms, %.1f%% answered\n", c.Rate, run.P50, run.P99, 100*run.OKShare)
	return nil
}
