package devtest

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// A Proxy is a process of "velocity proxy".
type Proxy struct {
	Addr    string
	Process *os.Process
}

var proxyListens = regexp.MustCompile(`msg=serving listen=(\S+)`)

// StartProxy returns a proxy that serves until the test ends. It has two front threads. Under TLS it has the token of a role.
func StartProxy(tb testing.TB, c *devcluster.Cluster, role string) Proxy {
	tb.Helper()
	return StartProxyOf(tb, Binary(tb), c, role)
}

// StartProxyOf is StartProxy with some binary.
func StartProxyOf(tb testing.TB, binary string, c *devcluster.Cluster, role string) Proxy {
	tb.Helper()
	args := []string{"proxy", "--listen", "127.0.0.1:0", "--cores", "3", "--drain-delay=0s", "--addr", strings.Join(c.Addrs(), ",")}
	if c.TLS != nil {
		args = append(args, "--ca", c.CredentialsFile(security.AuthorityFile), "--token-file", c.CredentialsFile(role+security.TokenSuffix))
	}
	command := exec.CommandContext(tb.Context(), binary, args...)
	log, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = command.Wait() }) // it was killed
	defer time.AfterFunc(Patience, func() { _ = command.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(log); lines.Scan(); tb.Log(lines.Text()) {
		if found := proxyListens.FindStringSubmatch(lines.Text()); found != nil {
			return Proxy{found[1], command.Process}
		}
	}
	tb.Fatal("the proxy has exited")
	return Proxy{}
}
