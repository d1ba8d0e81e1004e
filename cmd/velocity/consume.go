package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/importer"
	"example.com/velocity/internal/ops/kafka"
	"example.com/velocity/internal/transport/security"
)

type consumeCommand struct {
	Brokers        []string      `required:"" placeholder:"HOST:PORT" help:"Some of Kafka's brokers."`
	Topics         []string      `required:"" placeholder:"TOPIC" help:"The topics to read."`
	Group          string        `required:"" placeholder:"NAME" help:"The consumer group. A new one starts from the oldest records."`
	DeadLetters    string        `placeholder:"TOPIC" help:"Where bad records go. The default is GROUP.dead-letters."`
	SkipDeleted    bool          `env:"-" help:"Go on with the records that are left, if Kafka has deleted some that the group may not have consumed. Pass it once."`
	SessionTimeout time.Duration `default:"10s" help:"How long the partitions of a killed consumer wait for another."`
	metricsFlags
	kafkaFlags
	clusterFlags
	logFlags
}

// kafkaFlags are the credentials for the brokers.
type kafkaFlags struct {
	KafkaTLS         bool   `group:"Kafka's security" help:"Use TLS. The next three flags imply it."`
	KafkaCA          string `group:"Kafka's security" type:"existingfile" placeholder:"FILE" help:"Trust this certificate authority, in place of the system's."`
	KafkaCert        string `group:"Kafka's security" type:"existingfile" placeholder:"FILE" and:"certificate" help:"This consumer's certificate."`
	KafkaKey         string `group:"Kafka's security" type:"existingfile" placeholder:"FILE" and:"certificate" help:"Its private key."`
	SASL             string `group:"Kafka's security" placeholder:"MECHANISM" help:"PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512."`
	SASLUser         string `group:"Kafka's security" placeholder:"NAME" help:"The user for --sasl."`
	SASLPassword     string `group:"Kafka's security" help:"The password. Other users can see flags, so prefer the variable or --sasl-password-file."`
	SASLPasswordFile string `group:"Kafka's security" type:"existingfile" placeholder:"FILE" help:"Read the password from a file."`
}

func (*consumeCommand) Help() string {
	return `A record's value is a body of POST /v1/events. Its offset is committed once the event is acknowledged, and an event that comes twice counts once. Run several with one group to share the partitions.

Examples:

	velocity consume --brokers k1:9092,k2:9092 --topics payments --group velocity
	velocity consume --brokers k1:9093 --topics payments --group velocity --kafka-tls --sasl SCRAM-SHA-512 --sasl-user velocity --sasl-password-file password`
}

// consumePatience is how long a consumer waits for the cluster at its start, and later before it logs that old events aren't stored.
const consumePatience = 15 * time.Second

func (c *consumeCommand) Run(ctx context.Context) (err error) {
	log, queue := c.openLog()
	defer queue.Close()
	registry, err := c.serveMetrics()
	if err != nil {
		return err
	}
	o := kafka.Options{Log: log, Metrics: kafka.NewMetrics(registry), Kafka: kafka.Kafka{
		Brokers: c.Brokers, Topics: c.Topics, Group: c.Group, DeadLetters: cmp.Or(c.DeadLetters, kafka.UsualDeadLetters(c.Group)),
		SkipDeleted: c.SkipDeleted, SessionTimeout: c.SessionTimeout,
	}}
	if o.TLS, err = c.brokersTLS(); err != nil {
		return err
	}
	if o.SASL, err = c.mechanism(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if err := c.consume(ctx, o); !errors.Is(err, errMapAbandoned) {
			return err
		}
		log.Warn("starting afresh", "cause", errMapAbandoned)
	}
	return nil
}

// errMapAbandoned needs no operator. If the cluster has lost events, its breaks take the group back.
var errMapAbandoned = errors.New("the cluster no longer knows this consumer's map: it has had many since, or has gone back to older folders")

// consume goes on for as long as the cluster's maps descend from the one that it begins with.
func (c *consumeCommand) consume(ctx context.Context, o kafka.Options) error {
	history, view, err := c.historyClient(ctx, current.ToRead, consumePatience)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	connections, err := c.dialPool(ctx, history.Addr, pool.Options{Abandoned: func() { stop(errMapAbandoned) }})
	if err != nil {
		return err
	}
	o.Live, o.Old = connections, importer.NewLoader(history, connections.Hasher(), connections.Map)
	defer connections.Close()
	o.LiveFor = time.Duration(view.Map.Features.IDMemory) * time.Millisecond
	if err = kafka.Run(ctx, o); errors.Is(context.Cause(ctx), errMapAbandoned) {
		return errMapAbandoned
	}
	return err
}

func (f *kafkaFlags) brokersTLS() (*tls.Config, error) {
	if !f.KafkaTLS && f.KafkaCA == "" && f.KafkaCert == "" {
		return nil, nil
	}
	config := new(tls.Config)
	if f.KafkaCA != "" {
		roots, err := security.ReadAuthorities(f.KafkaCA)
		if err != nil {
			return nil, fmt.Errorf("--kafka-ca: %w", err)
		}
		config.RootCAs = roots
	}
	if f.KafkaCert != "" {
		certificate, err := security.ReadPair(f.KafkaCert, f.KafkaKey)
		if err != nil {
			return nil, fmt.Errorf("--kafka-cert and --kafka-key: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

func (f *kafkaFlags) mechanism() (sasl.Mechanism, error) {
	user, password := f.SASLUser, f.SASLPassword
	if f.SASLPasswordFile != "" {
		text, err := os.ReadFile(f.SASLPasswordFile)
		if err != nil {
			return nil, err
		}
		password = strings.Trim(string(text), "\uFEFF\r\n")
	}
	switch name := strings.ToUpper(f.SASL); {
	case name == "" && user == "" && password == "":
		return nil, nil
	case user == "" || password == "":
		return nil, errors.New("--sasl, --sasl-user and a password go together")
	case name == "PLAIN":
		return plain.Auth{User: user, Pass: password}.AsMechanism(), nil
	case name == "SCRAM-SHA-256":
		return scram.Auth{User: user, Pass: password}.AsSha256Mechanism(), nil
	case name == "SCRAM-SHA-512":
		return scram.Auth{User: user, Pass: password}.AsSha512Mechanism(), nil
	}
	return nil, errors.New("--sasl must be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512")
}
