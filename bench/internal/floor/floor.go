// Package floor measures what the network and the disk alone cost an event that three nodes sync and two must
// acknowledge. It counts nothing, so no real service can beat it by much.
package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/openloop"
	"example.com/velocity/bench/internal/results"
)

const (
	nodes     = 3
	majority  = 2
	frameSize = 128 // about one encoded event, or one reply
	tick      = 20 * time.Microsecond
)

// Measure starts three nodes that keep their journals in dir, and offers them events.
// The nodes are this program, run with nodeArgs and a folder, which must lead it to ServeNode.
func Measure(
	ctx context.Context, m *machine.Machine, nodeArgs []string, dir string, rate int, duration time.Duration,
) (*results.Run, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var pids []int
	var conns []net.Conn
	for i := range nodes {
		node := m.Servers.Part(i, nodes).Command(ctx, self, append(nodeArgs, dir)...)
		conn, err := start(node)
		if err != nil {
			return nil, err
		}
		defer func() {
			stop()
			_, _ = conn.Close(), node.Wait() // it was killed
		}()
		pids, conns = append(pids, node.Process.Pid), append(conns, conn)
	}
	return Offer(ctx, conns, pids, rate, duration)
}

// Offer sends events to nodes that run already, and times each until two have synced it. The pids are those on this machine.
func Offer(ctx context.Context, conns []net.Conn, pids []int, rate int, duration time.Duration) (*results.Run, error) {
	schedule := openloop.New(rate, duration)
	copies := make([]atomic.Int32, len(schedule.Due))
	var links []*openloop.Queue[byte]
	for _, conn := range conns {
		links = append(links, newSender(ctx, conn))
		go readFrames(conn, func(frames []byte) {
			for now := time.Now(); len(frames) > 0; frames = frames[frameSize:] {
				if event := binary.LittleEndian.Uint32(frames); copies[event].Add(1) == majority {
					schedule.Answered(int(event), now)
				}
			}
		})
	}
	var frames []byte
	run, err := schedule.Run(ctx, pids, tick, func(from, to int) {
		frames = frames[:0]
		for event := from; event < to; event++ {
			frames = append(binary.LittleEndian.AppendUint32(frames, uint32(event)), make([]byte, frameSize-4)...)
		}
		for _, link := range links {
			link.Add(frames...)
		}
	})
	if err != nil {
		return nil, err
	}
	run.System = "floor"
	return run, nil
}

// start runs a node with a loopback listener as its standard input, and returns a connection once the node is ready.
func start(node *exec.Cmd) (net.Conn, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	node.Stdin, node.Stderr = socket, os.Stderr
	ready, err := node.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := node.Start(); err != nil {
		return nil, err
	}
	if _, err := ready.Read(make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("a floor node didn't start: %w", node.Wait())
	}
	return net.Dial("tcp", listener.Addr().String())
}

// newSender returns a queue that writes together whatever was added during its previous write.
func newSender(ctx context.Context, conn net.Conn) *openloop.Queue[byte] {
	queue := openloop.NewQueue[byte]()
	go func() {
		_ = queue.Serve(ctx, func(frames []byte) error { // a failed write shows as missing answers
			_, err := conn.Write(frames)
			return err
		})
	}()
	return queue
}

// readFrames hands over whole frames, a batch at a time, until the connection ends.
func readFrames(conn io.Reader, handle func(frames []byte)) {
	for in := bufio.NewReaderSize(conn, 256<<10); ; {
		if _, err := in.Peek(frameSize); err != nil {
			return
		}
		frames, _ := in.Peek(in.Buffered() / frameSize * frameSize) // buffered, so neither call can fail
		handle(frames)
		_, _ = in.Discard(len(frames))
	}
}
