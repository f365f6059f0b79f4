package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// Config describes a [Client]. Only URLs is required.
type Config struct {
	// URLs are the addresses of some nodes, or of a load balancer. The Client
	// learns the rest from them, and keeps to these if it cannot reach the rest.
	URLs []string

	// Token is from "keelhaul token add", and TLS from [Trusting]; nil trusts the
	// system's authorities. Neither is for a cluster that runs with --insecure. A
	// token is only ever sent over HTTPS.
	Token string
	TLS   *tls.Config

	// Cluster is the id of the cluster to keep to. If it is empty, that is the first one that answers.
	Cluster string
	// History, if set, is the only one in which sends are applied, as "keelhaul status" shows it. After a forced recovery
	// they are retried in vain, and so none passes a message that the recovery has lost. Watch for that, and make a new Client.
	// If it is empty, it is that of the first send, and after a forced recovery sends end with [CodeWrongCluster]. See also [AnyHistory].
	History string

	// IfState has messages applied only to actors that have state. For any other a send ends with [CodeNotFound], and its id stays free.
	IfState bool

	// WaitOut has codes that would end a send, and are to be retried instead. The message then keeps
	// its place in its actor's order, as through a change of tokens with [CodeUnauthenticated].
	WaitOut []Code

	// Types are the actor types that [Send], [Ask], [Read] and [Encode] may name.
	Types []actor.Definition

	// MaxPendingBytes bounds the memory held by unanswered messages; beyond it,
	// sending blocks. The default is 64 MiB. Each host has a little room of its own, and messages for
	// shards that are not working are counted apart, so that neither can crowd out the rest. All those
	// together never exceed three times this. Beside that come the messages
	// to stuck actors that callers hold while they wait, as in [Client.Send].
	MaxPendingBytes int

	// AttemptTimeout is how long a node may stay silent before the Client turns
	// to another. The default, 1.4 s, suits a cluster up to 200 ms away. A node
	// that has been slow to answer, by distance or by its disk, gets up to three
	// times as long. So does any while nodes report waits of over a quarter of it.
	// A near one that falls silent under many requests gets four fifths of it.
	// The Client turns sooner if another node says that it has taken over.
	AttemptTimeout time.Duration

	// Dial opens a connection to a host:port, in place of TCP and of $HTTPS_PROXY.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// Transport carries the requests, in place of the Client's own, which uses
	// Dial and TLS. It should keep a few dozen idle connections to each node.
	Transport http.RoundTripper

	// Rand is the source of jitter, for tests that must repeat. It must be safe
	// for concurrent use.
	Rand *rand.Rand
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	*core
	routing *routing
	sends   *dispatcher

	names     app.Names
	outlines  outlines
	lateReads chan struct{} // a slot for each that is under way
}

// New makes a Client. It succeeds whether or not the cluster is up.
func New(config Config) (*Client, error) {
	if config.URLs = setting.List(config.URLs...); len(config.URLs) == 0 {
		return nil, errors.New("client: Config.URLs is empty; give the HTTP address of at least one node")
	}
	if config.MaxPendingBytes < 0 || config.AttemptTimeout < 0 {
		return nil, errors.New("client: Config.MaxPendingBytes and Config.AttemptTimeout must not be negative")
	} else if 0 < config.AttemptTimeout && config.AttemptTimeout < time.Millisecond {
		return nil, fmt.Errorf("client: Config.AttemptTimeout is %v; give it a unit, as in 2*time.Second", config.AttemptTimeout)
	}
	token, err := api.ParseToken(config.Token)
	if err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	c := &Client{lateReads: make(chan struct{}, maxLateReads), core: &core{
		requester: requester{
			transport:      config.Transport,
			attemptTimeout: cmp.Or(config.AttemptTimeout, 1400*time.Millisecond),
			ifState:        config.IfState,
			name:           strconv.FormatUint(rand.Uint64(), 36),
		},
		jitter: rand.Int64N,
	}}
	c.requester.identity.cluster, c.requester.identity.history = config.Cluster, config.History
	c.routing = newRouting(c.core, func() { c.sends.dispatch() })
	c.sends = &dispatcher{core: c.core, routing: c.routing, waitOut: config.WaitOut}
	c.sends.backlog = newBacklog(&c.mu, cmp.Or(config.MaxPendingBytes, 64<<20))
	credentials := api.Credentials{TLS: config.TLS, Token: token}
	c.requester.credentials.Store(&credentials)
	if config.Rand != nil {
		c.jitter = config.Rand.Int64N
	}
	if len(config.Types) > 0 {
		registry, err := actor.Registry(config.Types...)
		if err != nil {
			return nil, fmt.Errorf("client: %w", err)
		}
		c.names = registry.Names()
	}
	for _, address := range config.URLs {
		url, err := credentials.BaseURL(address)
		if err != nil {
			return nil, fmt.Errorf("client: %w", err)
		}
		seed := c.routing.node(url)
		if !seed.seed {
			c.requester.identity.seeds++
		}
		seed.up, seed.seed = true, true
		c.routing.seeds = append(c.routing.seeds, seed)
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	if c.requester.ctx = c.ctx; config.Transport == nil {
		c.requester.ownTransport, c.requester.unshared = c.requester.newTransports(config)
		c.requester.transport = c.requester.ownTransport
	}
	return c, nil
}

// Trusting returns TLS settings that trust the authorities in a cluster's ca.crt, and no others.
// A Client reads the file again for each connection, so that the keys can be rotated. It does not if you
// add to their authorities, or bring a [Config.Transport].
func Trusting(caFile string) (*tls.Config, error) {
	config, err := api.Trusting(caFile)
	if err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	return config, nil
}

// SetToken replaces the token for all later requests. Unlike a new Client, it
// keeps the order of the messages under way.
func (c *Client) SetToken(token string) {
	c.requester.credentials.Store(&api.Credentials{TLS: c.requester.credentials.Load().TLS, Token: setting.Trim(token)})
}

// Flush waits until no message is unanswered, and every done has returned. It does not
// wait for a message that is in doubt and rejected, since that is not being sent.
func (c *Client) Flush(ctx context.Context) error {
	c.sends.lock()
	defer c.mu.Unlock()
	for c.sends.backlog.moving() || c.sends.delivering > 0 {
		if err := c.sends.backlog.room.await(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close fails every unanswered message with [ErrClosed], and returns when the
// Client has stopped. Call [Client.Flush] first to let them finish.
func (c *Client) Close() {
	var results results
	c.mu.Lock()
	c.closed = true
	c.sends.emptyInbox()
	c.sends.backlog.close(&results)
	c.sends.unlockAndDeliver(results)

	c.stop()
	c.workers.Wait()
	_ = c.Flush(context.Background()) // a context that has just ended may be answering its caller
	if c.requester.ownTransport != nil {
		c.requester.ownTransport.CloseIdleConnections()
	}
}
