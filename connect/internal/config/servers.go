package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Keelhaul says how to reach the cluster.
type Keelhaul struct {
	URLs  []string `yaml:"urls" need:"the HTTP addresses of some nodes"`
	CA    Path     `yaml:"ca"`
	Token Secret   `yaml:"token"`
}

// hasUser finds what may be a password among addresses, which many errors quote.
func hasUser(addresses []string) bool { return strings.Contains(strings.Join(addresses, ""), "@") }

func (k *Keelhaul) check() error {
	if hasUser(k.URLs) {
		return errors.New("has a user or a password in its urls; take that out, and give a token")
	}
	credentials, err := k.Credentials()
	for i := 0; err == nil && i < len(k.URLs); i++ {
		k.URLs[i], err = credentials.BaseURL(k.URLs[i])
	}
	if err != nil {
		return fmt.Errorf("cannot be used: %w", err)
	}
	return nil
}

// Credentials reads the token and the authority.
func (k *Keelhaul) Credentials() (c api.Credentials, err error) {
	if c.Token, err = k.Token.Read(); err == nil && k.CA != "" {
		c.TLS, err = api.Trusting(string(k.CA))
	}
	return c, err
}

// Kafka says how to reach the brokers.
type Kafka struct {
	Brokers []string `yaml:"brokers" need:"some brokers, as host:port"`
	TLS     *TLS     `yaml:"tls"`
	SASL    *SASL    `yaml:"sasl"`
	// MaxMessageBytes is the max.message.bytes of the topics that are written to.
	MaxMessageBytes int `yaml:"max_message_bytes"`
}

// SASL is a user and a password.
type SASL struct {
	Mechanism string `yaml:"mechanism" need:"scram-sha-512, scram-sha-256 or plain"`
	User      string `yaml:"user" need:"whom to log in as"`
	Password  Secret `yaml:"password" need:"as {env: NAME} or {file: PATH}"`
}

func (s *SASL) check() error {
	_, err := s.mechanism()
	return err
}

func (s *SASL) mechanism() (sasl.Mechanism, error) {
	password, err := s.Password.Read()
	switch strings.ToLower(s.Mechanism) {
	case "scram-sha-512":
		return scram.Auth{User: s.User, Pass: password}.AsSha512Mechanism(), err
	case "scram-sha-256":
		return scram.Auth{User: s.User, Pass: password}.AsSha256Mechanism(), err
	case "plain":
		return plain.Auth{User: s.User, Pass: password}.AsMechanism(), err
	}
	return nil, fmt.Errorf("has the mechanism %q, which is not scram-sha-512, scram-sha-256 or plain", s.Mechanism)
}

func (k *Kafka) check() error {
	if hasUser(k.Brokers) {
		return errors.New("has a user or a password in its brokers; give those under sasl")
	}
	for _, broker := range k.Brokers {
		host, port, _ := net.SplitHostPort(broker)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" || strings.ContainsAny(host, ", ") {
			return fmt.Errorf("has the broker %q; write a list like [one:9092, two:9092]", broker)
		}
	}
	if k.SASL != nil && strings.EqualFold(k.SASL.Mechanism, "plain") && k.TLS == nil {
		return errors.New("would send its password in the clear; add \"tls: true\", or \"tls: false\" if you mean that")
	} else if k.MaxMessageBytes != 0 && (k.MaxMessageBytes < 16<<10 || k.MaxMessageBytes > 64<<20) {
		return errors.New("must have a max_message_bytes from 16384 to 67108864")
	}
	return nil
}

// Client makes a client, which connects when it is first used.
func (k *Kafka) Client(more ...kgo.Opt) (*kgo.Client, error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(k.Brokers...), kgo.ClientID("keelhaul-connect"), kgo.DisableClientMetrics(),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ProducerBatchMaxBytes(int32(cmp.Or(k.MaxMessageBytes, 1<<20))),
		kgo.MetadataMinAge(time.Second), kgo.MetadataMaxAge(5 * time.Second), // nothing else shows a new partition, or that a leader is cut off
		// The least that brokers allow. A member that is wrongly thought dead does no harm, so none is given long.
		kgo.SessionTimeout(6 * time.Second), kgo.HeartbeatInterval(500 * time.Millisecond),
		// A partition that comes in a rebalance waits for the fetch that is under way.
		kgo.FetchMaxWait(500 * time.Millisecond),
	}
	if c, err := k.TLS.Config(); err != nil {
		return nil, err
	} else if c != nil {
		options = append(options, kgo.DialTLSConfig(c))
	}
	if k.SASL != nil {
		mechanism, err := k.SASL.mechanism()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.SASL(mechanism))
	}
	return kgo.NewClient(append(options, more...)...)
}
