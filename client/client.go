package client

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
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

	// Types are the actor types that [Send], [Ask], [Read] and [Encode] may name.
	Types []actor.Definition

	// MaxPendingBytes bounds the memory held by unanswered messages; beyond it,
	// sending blocks. The default is 64 MiB. Messages for shards that are not
	// working are counted apart, so that they cannot crowd out the rest, and the
	// two together never exceed three times this. Beside that come the messages
	// to stuck actors that callers hold while they wait, as in [Client.Send].
	MaxPendingBytes int

	// AttemptTimeout is how long a node may stay silent before the Client turns
	// to another. The default, 1.4 s, suits a cluster up to 200 ms away. A node
	// that has been slow to answer, by distance or by its disk, gets up to three
	// times as long. So does any while nodes report waits of over a quarter of it.
	AttemptTimeout time.Duration

	// Dial opens a connection to a host:port, in place of TCP.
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
	names          app.Names
	transport      http.RoundTripper
	ownTransport   *http.Transport // nil if the caller brought one
	unshared       *http.Transport // ownTransport, with a connection for each request
	credentials    atomic.Pointer[api.Credentials]
	identity       identity
	maxPending     int
	attemptTimeout time.Duration
	jitter         jitter
	queued         delay  // in nodes' queues, by their answers
	name           string // and requests: see [api.Attempt]
	requests       atomic.Uint64
	frames         atomic.Bool   // the cluster takes batches in binary, by its routes
	lateReads      chan struct{} // a slot for each that is under way

	outlines atomic.Pointer[members.Program] // as a node last gave them, if any was asked

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	workers sync.WaitGroup

	// mu guards the rest, and every line, call, shard, sender and node. It is never held
	// across I/O, encoding or a caller's function.
	mu         sync.Mutex
	closed     bool
	ordered    map[ident.Actor]*line
	lines      map[*line]struct{} // every line that is not empty
	unsettled  map[messageID]int  // how many calls in those each message has
	doubted    doubted
	cautions   idleCautions
	pending    int              // bytes in all lines
	stalled    int              // of which, in stalled lines
	lent       int              // of which, in calls that their callers hold anyway; see [Client.noteStuck]
	held       list.List        // the calls whose callers wait in [Client.holdCaller], oldest first
	blocked    int              // lines that are; see doubt.go
	delivering int              // goroutines that are calling done functions
	room       chan struct{}    // if not nil, closed when one of those counts changes
	broken     []*shard         // those with an open breaker that something waits for
	stirred    []*sender        // those that may have something to send
	nodes      map[string]*node // by URL
	seeds      []*node
	routing    routing
}

// New makes a Client. It succeeds whether or not the cluster is up.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("client: Config.URLs is empty; give the HTTP address of at least one node")
	}
	if config.MaxPendingBytes < 0 || config.AttemptTimeout < 0 {
		return nil, errors.New("client: Config.MaxPendingBytes and Config.AttemptTimeout must not be negative")
	}
	c := &Client{
		transport:      config.Transport,
		maxPending:     cmp.Or(config.MaxPendingBytes, 64<<20),
		attemptTimeout: cmp.Or(config.AttemptTimeout, 1400*time.Millisecond),
		jitter:         rand.Int64N,
		name:           strconv.FormatUint(rand.Uint64(), 36),
		lateReads:      make(chan struct{}, maxLateReads),
		ordered:        map[ident.Actor]*line{},
		lines:          map[*line]struct{}{},
		unsettled:      map[messageID]int{},
		cautions:       idleCautions{},
		routing:        newRouting(),
		nodes:          map[string]*node{},
	}
	credentials := api.Credentials{TLS: config.TLS, Token: config.Token}
	c.credentials.Store(&credentials)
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
		seed := c.node(url)
		if !seed.seed {
			c.identity.seeds++
		}
		seed.up, seed.seed = true, true
		c.seeds = append(c.seeds, seed)
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	if c.transport == nil {
		c.ownTransport, c.unshared = c.newTransports(config)
		c.transport = c.ownTransport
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
	c.credentials.Store(&api.Credentials{TLS: c.credentials.Load().TLS, Token: token})
}

// Flush waits until no message is unanswered, and every done has returned. It does not
// wait for a message that is in doubt and rejected, since that is not being sent.
func (c *Client) Flush(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.lines) > c.blocked || c.delivering > 0 {
		if err := c.awaitRoom(ctx); err != nil {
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
	for l := range c.lines {
		for l.tail != nil {
			c.settle(l.tail, Ack{}, l.tail.failure(ErrClosed), &results)
		}
	}
	c.unlockAndDeliver(results)

	c.stop()
	c.workers.Wait()
	_ = c.Flush(context.Background()) // a context that has just ended may be answering its caller
	if c.ownTransport != nil {
		c.ownTransport.CloseIdleConnections()
	}
}

// awaitRoom releases c.mu until c.room is next closed.
func (c *Client) awaitRoom(ctx context.Context) error {
	if c.room == nil {
		c.room = make(chan struct{})
	}
	room := c.room
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-room:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) signalRoom() {
	c.releaseHeld()
	if c.room != nil {
		close(c.room)
		c.room = nil
	}
}

// after runs f under c.mu once d has passed, unless the Client is closed by then.
func (c *Client) after(d time.Duration, f func()) {
	time.AfterFunc(d, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.closed {
			f()
		}
	})
}
