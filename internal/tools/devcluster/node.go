package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/storage/witness"
)

const (
	stopTimeout  = 15 * time.Second
	logTailLines = 20
)

// A Node is one member's process and files. Its methods are safe for concurrent use.
type Node struct {
	Name    string
	Addr    string // on which it listens
	DataDir string
	LogFile string
	Argv    []string

	cluster *Cluster
	mu      sync.Mutex
	process *os.Process // nil before the first Start
	exited  chan struct{}
}

// Start runs the node's Argv, and doesn't wait for it to be ready.
func (n *Node) Start() error {
	if n.Running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, machine.ChildAttributes()
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread() // Linux kills the child when the thread that started it ends, so nothing else may have this one
		started <- command.Start()
		_ = command.Wait() // the log says why
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process, n.exited = command.Process, exited
	return nil
}

// WaitReady waits until the node has caught up and serves. It fails at once if the node has exited.
func (n *Node) WaitReady(ctx context.Context) error { return n.cluster.waitFor(ctx, n, []*Node{n}) }

// Exited is closed when the process of the latest Start has ended.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.exited == nil {
		n.exited = make(chan struct{})
		close(n.exited)
	}
	return n.exited
}

// Running reports whether the process of the latest Start is there, paused or not.
func (n *Node) Running() bool {
	select {
	case <-n.Exited():
		return false
	default:
		return true
	}
}

// PID returns the id of the process of the latest Start, or zero.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// Signal sends a signal to the process of the latest Start, if it is still there.
func (n *Node) Signal(signal os.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		_ = n.process.Signal(signal) // fails only if it has ended
	}
}

// Pause freezes the node.
func (n *Node) Pause() {
	n.Signal(syscall.SIGSTOP)
	AwaitPause(n.PID())
}

// AwaitPause waits for a child that was sent SIGSTOP: on a busy machine, its threads can go on answering after the signal.
func AwaitPause(pid int) {
	for deadline := time.Now().Add(stopTimeout); stopping(pid) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// Resume wakes a paused node.
func (n *Node) Resume() { n.Signal(syscall.SIGCONT) }

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() {
	n.Signal(syscall.SIGKILL)
	<-n.Exited()
}

// Stop has the node drain, and kills it if that takes too long.
func (n *Node) Stop() {
	n.Signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-n.Exited():
	case <-time.After(stopTimeout):
		n.Kill()
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		if restartedByHand := dirlock.Holder(n.DataDir); restartedByHand != 0 {
			_ = syscall.Kill(restartedByHand, signal) // it may have ended since
			n.waitUnlocked(stopTimeout)
		}
	}
}

// waitUnlocked reports whether, within the limit, no process had the node's data folder.
func (n *Node) waitUnlocked(limit time.Duration) bool {
	for deadline := time.Now().Add(limit); dirlock.Holder(n.DataDir) != 0; time.Sleep(readinessPoll) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// ForgetWitness removes what a stopped node keeps in the machine's memory, as a reboot would.
func (n *Node) ForgetWitness() error { return witness.Remove(n.DataDir) }

// LogTail returns the last lines of the node's log, or the first lines of a crash.
func (n *Node) LogTail() string {
	text, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	if crash := slices.IndexFunc(lines, isCrash); crash >= 0 {
		return strings.Join(lines[crash:min(crash+2*logTailLines, len(lines))], "\n")
	}
	return strings.Join(lines[max(len(lines)-logTailLines, 0):], "\n")
}

func isCrash(line string) bool {
	return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
}
