package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// refusesCertificate reports whether either side has refused the other's. Go tells a broker's alerts apart only by their text.
func refusesCertificate(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return distrustsBroker(err) || ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate")
}

func distrustsBroker(err error) bool {
	_, is := errors.AsType[*tls.CertificateVerificationError](err)
	return is
}

// A certificateWatch ends the consumer when a certificate is refused. For some requests, Kafka's client would dial again
// for ever, and return no error.
type certificateWatch struct {
	seeds int // how many addresses the client began with

	mu         sync.Mutex
	stop       context.CancelCauseFunc // nil during the first requests, which return their own errors
	distrusted map[int32]bool          // seeds
}

var _ kgo.HookBrokerConnect = (*certificateWatch)(nil)

func (w *certificateWatch) start(stop context.CancelCauseFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stop = stop
}

// OnBrokerConnect lets a seed pass while another may do, since a broker's certificate needn't have that name for it.
func (w *certificateWatch) OnBrokerConnect(broker kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stop == nil || !refusesCertificate(err) {
		delete(w.distrusted, broker.NodeID)
		return
	}
	if isSeed := broker.NodeID < 0; isSeed && distrustsBroker(err) {
		if w.distrusted[broker.NodeID] = true; len(w.distrusted) < w.seeds {
			return
		}
	}
	w.stop(fmt.Errorf("connecting to the broker %s: %w", broker.Host, err))
}
