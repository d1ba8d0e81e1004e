package kafka_test

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

// startAndExpire returns a consumer whose certificate has just expired, and the brokers' connections, which are still open.
func startAndExpire(t *testing.T) (_ *rig, _ consumer, connections *sync.Map, transactions *kgo.Client) {
	t.Helper()
	r, dir := newRig(t, 1), t.TempDir()
	for name, lifetime := range map[string]time.Duration{"kafka": 3 * time.Hour, "consumer": time.Hour} {
		must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{name: {"127.0.0.1"}}, Lifetime: lifetime}))
	}
	ca, cert, key := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "kafka.pem"), filepath.Join(dir, "kafka.key")
	caller := must.Get(security.CallerTLS(ca))
	caller.Certificates = append(caller.Certificates, must.Get(tls.LoadX509KeyPair(cert, key)))
	var ahead atomic.Int64
	connections = new(sync.Map)
	r.startBrokers([]kfake.Opt{kfake.TLS(&tls.Config{
		Certificates: caller.Certificates, ClientCAs: caller.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert,
		Time: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) },
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			connections.Store(hello.Conn, nil)
			return nil, nil
		},
	})}, kgo.DialTLSConfig(caller))
	r.produce(payment("first", "c", 0))
	c := r.start(topic, "g", "--kafka-ca", ca, "--kafka-cert", filepath.Join(dir, "consumer.pem"), "--kafka-key", filepath.Join(dir, "consumer.key"))
	r.awaitCommits(topic, "g")
	transactions = r.kafkaClient(kgo.DialTLSConfig(caller), kgo.TransactionalID("t"))
	ahead.Store(int64(2 * time.Hour))
	return r, c, connections, transactions
}

func TestAConsumerEndsOnceItsCertificateIsRefused(t *testing.T) {
	t.Parallel()
	r, c, connections, _ := startAndExpire(t)
	for connection := range connections.Range {
		_ = connection.(net.Conn).Close() // some are closed already
	}
	r.awaitFailure(c, "expired certificate")
}

func TestAConsumerEndsIfOnlyItsConnectionForDeadLettersIsRefused(t *testing.T) {
	t.Parallel()
	r, c, _, _ := startAndExpire(t)
	r.produce(kgo.StringRecord("not JSON"))
	r.awaitFailure(c, "expired certificate")
}

func TestAConsumerEndsIfOnlyItsLookAtAnAbortedTransactionIsRefused(t *testing.T) {
	t.Parallel()
	r, c, _, transactions := startAndExpire(t)
	must.Succeed(t, transactions.BeginTransaction())
	must.Succeed(t, transactions.ProduceSync(t.Context(), payment("second", "c", 0)).FirstErr())
	must.Succeed(t, transactions.EndTransaction(t.Context(), kgo.TryAbort))
	r.produce(payment("second", "c", 0))
	r.awaitFailure(c, "expired certificate")
}
