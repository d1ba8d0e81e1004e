package redis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"
	"golang.org/x/sync/errgroup"

	"example.com/velocity/bench/internal/machine"
)

const (
	replicasEach  = 2
	bytesPerEvent = 800
	// allocator keeps freed memory and uses huge pages.
	allocator = "dirty_decay_ms:-1,muzzy_decay_ms:-1,oversize_threshold:0,lg_extent_max_active_fit:63,thp:always"
)

// tuning turns off snapshots, rewrites and all else that would cost Redis its tail.
var tuning = []string{
	"--bind", "127.0.0.1", "--logfile", "log", "--save", "", "--auto-aof-rewrite-percentage", "0",
	"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
	"--latency-tracking", "no", "--activerehashing", "no", "--disable-thp", "no",
}

type server struct {
	process *exec.Cmd
	port    string
	admin   valkey.Client
}

// A fleet is standalone servers, over which the client spreads the keys.
type fleet struct {
	Options
	dir            string
	all, primaries []*server
}

// start gives each primary a core of its own, and the replicas the rest. The caller stops the fleet, also
// after an error.
func (f *fleet) start(ctx context.Context, setup Setup, events int) (err error) {
	if f.dir, err = os.MkdirTemp(f.Dir, "redis"); err != nil {
		return err
	}
	cores, primaries := f.Machine.Servers, f.Machine.Scale(setup.primaries)[0]
	spare := cores[min(primaries, len(cores)-1):]
	var args []string
	if setup.replicated() {
		args = []string{"--appendonly", "yes", "--appendfsync", setup.fsync, "--bio-cpulist", spare.String()}
	}
	for i := range primaries {
		if err := f.spawn(ctx, cores[i:i+1], args); err != nil {
			return err
		}
	}
	f.primaries = f.all
	for i := 0; setup.replicated() && i < replicasEach*primaries; i++ {
		if err := f.spawn(ctx, spare, args); err != nil {
			return err
		}
	}
	if err := f.prepare(ctx, events); err != nil || !setup.replicated() {
		return err
	}
	return f.replicate(ctx)
}

func (f *fleet) spawn(ctx context.Context, cores machine.Cores, extra []string) error {
	port, err := freePort()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(f.dir, port)
	if err != nil {
		return err
	}
	s := &server{
		port: port, process: cores.Command(ctx, f.Program, slices.Concat([]string{"--port", port, "--dir", dir}, tuning, extra)...),
	}
	s.process.Env, s.process.Stderr = append(os.Environ(), "JE_MALLOC_CONF="+allocator, "MALLOC_CONF="+allocator), os.Stderr
	if err := s.process.Start(); err != nil {
		return err
	}
	f.all = append(f.all, s)
	return until(ctx, f.Program+" to start", func() bool {
		if client, err := s.dial(); err == nil {
			s.admin = client
		}
		return s.admin != nil && s.info(ctx, "process_id") == strconv.Itoa(s.process.Process.Pid)
	})
}

// prepare loads the functions, and touches each heap so that the run doesn't time a virtual machine's first page faults.
func (f *fleet) prepare(ctx context.Context, events int) error {
	const touch = `redis.set_repl(redis.REPL_NONE) local s = string.rep('x', 1000000)
		for i = 1, ARGV[1] do redis.call('SET', i, s) end
		for i = 1, ARGV[1] do redis.call('UNLINK', i) end return 0`
	source, err := library()
	if err != nil {
		return err
	}
	megabytes := strconv.Itoa(20 + events*bytesPerEvent/len(f.primaries)/1e6)
	var group errgroup.Group
	for _, s := range f.all {
		group.Go(func() error {
			return errors.Join(s.do(ctx, "FUNCTION", "LOAD", source).Error(), s.do(ctx, "EVAL", touch, "0", megabytes).Error())
		})
	}
	return group.Wait()
}

func (f *fleet) replicate(ctx context.Context) error {
	replicas := f.all[len(f.primaries):]
	for i, r := range replicas {
		if err := r.do(ctx, "REPLICAOF", "127.0.0.1", f.primaries[i/replicasEach].port).Error(); err != nil {
			return err
		}
	}
	catchingUp := func(r *server) bool {
		return r.info(ctx, "master_link_status") != "up" ||
			r.info(ctx, "aof_rewrite_in_progress") != "0" || r.info(ctx, "aof_rewrite_scheduled") != "0"
	}
	ahead := func(p *server) bool {
		p.do(ctx, "SET", "ready", "1")
		inStep, _ := p.do(ctx, "WAIT", strconv.Itoa(replicasEach), "2000").AsInt64() // a failure gives 0
		return inStep < replicasEach
	}
	return until(ctx, "the replicas to catch up", func() bool {
		return !slices.ContainsFunc(replicas, catchingUp) && !slices.ContainsFunc(f.primaries, ahead)
	})
}

func (f *fleet) pids() (all []int) {
	for _, s := range f.all {
		all = append(all, s.process.Process.Pid)
	}
	return all
}

func (f *fleet) stop() error {
	for _, s := range f.all {
		if s.admin != nil {
			s.admin.Close()
		}
		_, _ = s.process.Process.Kill(), s.process.Wait() // both only say that it has ended
	}
	return machine.Remove(f.dir)
}

func (s *server) dial() (valkey.Client, error) {
	return valkey.NewClient(valkey.ClientOption{
		InitAddress: []string{"127.0.0.1:" + s.port}, ForceSingleClient: true, DisableCache: true, DisableRetry: true,
		PipelineMultiplex: -1, RingScaleEachConn: 4, ReadBufferEachConn: 64 << 10, WriteBufferEachConn: 64 << 10,
	})
}

func (s *server) do(ctx context.Context, command string, args ...string) valkey.ValkeyResult {
	return s.admin.Do(ctx, s.admin.B().Arbitrary(command).Args(args...).Build())
}

// info returns a field of INFO, or "" if that fails.
func (s *server) info(ctx context.Context, field string) string {
	text, _ := s.do(ctx, "INFO").ToString()
	_, rest, _ := strings.Cut(text, "\n"+field+":")
	value, _, _ := strings.Cut(rest, "\r")
	return value
}

// freePort keeps below the kernel's range for outgoing connections, any of which could take the port before its server does.
func freePort() (string, error) {
	for port := 5000 + rand.IntN(1000); port < 7000; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			return strconv.Itoa(port), listener.Close()
		}
	}
	return "", errors.New("no port is free")
}

func until(ctx context.Context, what string, done func() bool) error {
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(end) {
			return errors.Join(context.Cause(ctx), fmt.Errorf("gave up waiting for %s", what))
		}
	}
	return nil
}
