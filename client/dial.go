package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// rememberedSessions is for how many nodes a handshake can skip the certificate.
const rememberedSessions = 1024

// dialError is a failure to connect, so nothing was sent.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// dialer opens a Client's connections.
type dialer struct {
	life context.Context // the Client's: net/http lets a dial outlive its request
	dial func(ctx context.Context, address string) (net.Conn, error)
	tls  *tls.Config

	connectWithin, greetWithin time.Duration
}

func (c *Client) newTransport(config Config) *http.Transport {
	d := &dialer{life: c.ctx, dial: config.Dial, tls: config.TLS.Clone(), connectWithin: c.attemptTimeout, greetWithin: c.mostPatience()}
	if d.dial == nil {
		d.dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	if d.tls == nil {
		d.tls = new(tls.Config)
	}
	if d.tls.ClientSessionCache == nil {
		d.tls.ClientSessionCache = tls.NewLRUClientSessionCache(rememberedSessions)
	}
	return &http.Transport{
		DialContext:         forTransport(d.plain),
		DialTLSContext:      forTransport(d.secure),
		MaxIdleConnsPerHost: 4 * maxRequests,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
}

// forTransport makes a dial function for net/http.
func forTransport(open func(address string) (net.Conn, error)) func(context.Context, string, string) (net.Conn, error) {
	return func(_ context.Context, _, address string) (net.Conn, error) {
		conn, err := open(address)
		if err != nil {
			return nil, dialError{err}
		}
		return conn, nil
	}
}

func (d *dialer) plain(address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(d.life, d.connectWithin)
	defer cancel()
	return d.dial(ctx, address)
}

// secure is patient, since the next request can use what comes too late for this one.
func (d *dialer) secure(address string) (net.Conn, error) {
	raw, err := d.plain(address)
	if err != nil {
		return nil, err
	}
	config := d.tls.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // net/http has joined them
	}
	ctx, cancel := context.WithTimeout(d.life, d.greetWithin)
	defer cancel()
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}
