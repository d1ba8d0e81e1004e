package kafka

import (
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// reachedBrokers keeps the addresses that a consumer has connected to. Those of --brokers may be long gone.
type reachedBrokers struct {
	addrs sync.Map // by the broker's id
}

var _ kgo.HookBrokerConnect = (*reachedBrokers)(nil)

func (r *reachedBrokers) OnBrokerConnect(broker kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	if err == nil {
		r.addrs.Store(broker.NodeID, net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))))
	}
}

// after returns some seeds, and then the other addresses.
func (r *reachedBrokers) after(seeds []string) []string {
	seeds = slices.Clone(seeds)
	for id, addr := range r.addrs.Range {
		if id.(int32) >= 0 && !slices.Contains(seeds, addr.(string)) { // a seed has a negative id
			seeds = append(seeds, addr.(string))
		}
	}
	return seeds
}
