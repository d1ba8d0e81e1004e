package consume_test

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

func TestAConsumerEndsOnceItsCertificateIsRefused(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t, 1), t.TempDir()
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"kafka": {"127.0.0.1"}}, Lifetime: time.Hour}))
	ca, cert, key := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "kafka.pem"), filepath.Join(dir, "kafka.key")
	caller := must.Get(security.CallerTLS(ca))
	caller.Certificates = append(caller.Certificates, must.Get(tls.LoadX509KeyPair(cert, key)))
	var ahead atomic.Int64
	var connections sync.Map
	r.startBrokers([]kfake.Opt{kfake.TLS(&tls.Config{
		Certificates: caller.Certificates, ClientCAs: caller.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert,
		Time: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) },
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			connections.Store(hello.Conn, nil)
			return nil, nil
		},
	})}, kgo.DialTLSConfig(caller))
	r.produce(payment("first", "c", 0))
	c := r.start(topic, "g", "--kafka-ca", ca, "--kafka-cert", cert, "--kafka-key", key)
	r.awaitCommits(topic, "g")
	ahead.Store(int64(2 * time.Hour))
	for connection := range connections.Range {
		_ = connection.(net.Conn).Close() // some are closed already
	}
	r.awaitFailure(c, "expired certificate")
}
