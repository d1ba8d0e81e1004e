// Package loopback drops packets on the loopback interface of a network namespace that was made for the benchmark.
// It needs only ip, tc and ss, from iproute2.
package loopback

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
)

// Dropped packets are sent to an interface that is down.
const (
	filter = "filter add dev lo ingress protocol ip u32 match %s action mirred egress redirect dev sink\n"
	// A link's first bytes follow 20 bytes of IP header and 32 of TCP header. docs/formats/link.md has them.
	preamble = "u32 0xa7564c4b 0xffffffff at 52 match u16 %#x 0xffff at 58"
)

var errShared = errors.New("dropping packets needs a network namespace of its own: run this under `unshare -rn`")

// Reserve brings up the loopback interface of a fresh namespace, and refuses any namespace that is in use.
func Reserve(ctx context.Context) error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, each := range interfaces {
		if each.Flags&net.FlagUp != 0 {
			return errShared
		}
	}
	if err := batch(ctx, "ip", "link set lo up\nlink add sink type veth peer name sink-peer\n"); err != nil {
		return err
	}
	return batch(ctx, "tc", "qdisc add dev lo clsact\n")
}

func batch(ctx context.Context, program, commands string) error {
	cmd := exec.CommandContext(ctx, program, "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

// CutOff drops the packets of every socket that a node has, and the first of any link that it dials later.
func CutOff(ctx context.Context, pid int, id uint8) error {
	sockets, err := exec.CommandContext(ctx, "ss", "--tcp", "--all", "--numeric", "--processes").Output()
	if err != nil {
		return fmt.Errorf("ss: %w", err)
	}
	var commands strings.Builder
	fmt.Fprintf(&commands, filter, fmt.Sprintf(preamble, int(id)<<8))
	seen := map[string]bool{}
	for _, socket := range regexp.MustCompile(fmt.Sprintf(`(?m)^[^:\n]*:(\d+) .*pid=%d,`, pid)).FindAllStringSubmatch(string(sockets), -1) {
		if port := socket[1]; !seen[port] {
			seen[port] = true
			fmt.Fprintf(&commands, filter+filter, "ip sport "+port+" 0xffff", "ip dport "+port+" 0xffff")
		}
	}
	return batch(ctx, "tc", commands.String())
}

// Lose drops one packet in 1,024: those whose IP id, which a connection counts up, ends in a certain ten bits.
func Lose(ctx context.Context) error {
	return batch(ctx, "tc", fmt.Sprintf(filter, "u16 1 0x3ff at 4"))
}

// Mend stops dropping packets.
func Mend(ctx context.Context) error { return batch(ctx, "tc", "filter del dev lo ingress\n") }
