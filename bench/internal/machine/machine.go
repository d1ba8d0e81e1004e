// Package machine divides a Linux machine's cores between servers and a load generator, and measures processes on it.
package machine

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// FullServerCores is what the servers get on a machine of 32 cores or more.
const FullServerCores = 18

// Cores is a set of CPU numbers.
type Cores []int

// String is the list that taskset takes.
func (c Cores) String() string {
	texts := make([]string, len(c))
	for i, core := range c {
		texts[i] = strconv.Itoa(core)
	}
	return strings.Join(texts, ",")
}

// Part returns the i-th of n equal parts. With fewer cores than parts, the parts share.
func (c Cores) Part(i, n int) Cores {
	from := i * len(c) / n
	return c[from:max((i+1)*len(c)/n, from+1)]
}

// Command prepares a program that runs on these cores, and is killed when ctx ends or this process dies.
func (c Cores) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", c.String(), program}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// A Machine says where a benchmark runs.
type Machine struct {
	Model     string `json:"cpu"`
	Servers   Cores  `json:"server_cores"`
	Generator Cores  `json:"generator_cores"`
}

// Reserve divides the cores that this process may use, and moves it to the generator's.
// With serverCores 0, the servers get 18 of every 32, and at most 18. The generator gets some of the rest,
// and unless it has no other, not the last, which often takes the disk's interrupts.
func Reserve(ctx context.Context, serverCores, mostForGenerator int) (*Machine, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var all Cores
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, core)
		}
	}
	m, err := divide(all, serverCores, mostForGenerator)
	if err != nil {
		return nil, err
	}
	info, _ := os.ReadFile("/proc/cpuinfo") // the model is only a note
	m.Model = field(string(info), "model name")
	move := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", m.Generator.String(),
		strconv.Itoa(os.Getpid()))
	if out, err := move.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("taskset: %w: %s", err, out)
	}
	runtime.GOMAXPROCS(len(m.Generator))
	return m, nil
}

func divide(all Cores, servers, mostForGenerator int) (*Machine, error) {
	if servers == 0 {
		servers = min(FullServerCores, len(all)*FullServerCores/32)
		if servers > 3 {
			servers -= servers % 3
		}
	}
	if servers < 1 || servers >= len(all) {
		return nil, fmt.Errorf("of %d cores, the servers and the generator each need at least one", len(all))
	}
	generator := min(max(len(all)-servers-1, 1), mostForGenerator)
	return &Machine{Servers: all[:servers], Generator: all[servers:][:generator]}, nil
}

// FavouringServers gives the servers half of the generator's cores too, for work that isn't timed.
func (m *Machine) FavouringServers() *Machine {
	half := len(m.Generator) / 2
	return &Machine{Model: m.Model, Servers: slices.Concat(m.Servers, m.Generator[:half]), Generator: m.Generator[half:]}
}

// Scale shrinks figures that are meant for the full number of server cores.
func (m *Machine) Scale(full ...int) (scaled []int) {
	for _, figure := range full {
		scaled = append(scaled, max(figure*len(m.Servers)/FullServerCores, 1))
	}
	return scaled
}
