// Package transport carries bytes between nodes. It knows nodes by identity,
// not by address, and nothing of what the bytes mean.
//
// There are three ways to reach a peer, and each has TCP connections of its
// own, so that none queues behind another:
//
//   - A post is one-way and may be lost. Raft uses it.
//   - A call gets one answer or one error. Work for actors uses it.
//   - A stream is a private connection. Snapshots use it.
//
// Posting and calling never block: they append a frame to the peer's queue,
// and one goroutine writes whatever has gathered there in one system call. The
// busier a node is, the less each frame costs.
//
// TCP is slow to admit that a peer is gone, and after a long cut may wait
// minutes before it tries again. So the end that dialled keeps watch: it pings
// a peer that owes it a sign of life, drops the connection after 1.2 s of
// silence (more on a slow network), and dials afresh. A connection on which nothing
// is owed costs no timer ticks and a few kilobytes, and is closed after a while.
//
// A peer that is alive but cannot be dialled is reached by another path: see path.go.
// A peer that must be missed sooner is watched: see liveness.go.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/transport/sealed"
)

// Kind says which handler a payload is for. The numbers are on the wire:
// append new ones, and never reuse one.
type Kind uint8

const (
	KindRaft Kind = iota + 1
	KindSnapshot
	KindChecksum
	KindActor
	KindDirectory
	_ // not in use
	KindStats
	KindDetour
	KindQuarantine
	KindFetch
	KindEcho
	KindReplay
	KindVouch
	KindHistories // the only calls that pass between histories
	KindCallRate  // from cluster version 13

	KindArchive Kind = 30
	KindStandby Kind = 31
)

// droppable reports whether a kind's calls and answers count against [Config.Memory]. The
// others' are few, or bounded by whoever asks, and must not lose their place to clients.
func (k Kind) droppable() bool { return k == KindActor || k == KindDetour }

// MaxPayload is the size of the largest post, call or answer.
const MaxPayload = limits.Frame

const (
	defaultMemory = 32 << 20
	// callCost is what is kept of a call that awaits its answer.
	callCost = 512
)

var (
	// ErrNotSent marks a call that certainly did not reach its handler. After
	// any other error the caller cannot know.
	ErrNotSent = errors.New("not sent")
	// ErrBusy accompanies ErrNotSent when too much is waiting for that peer.
	ErrBusy = errors.New("too much is queued for this peer")
	// ErrAnswerDropped means that the call was handled, and that one of the two nodes had no
	// memory for the answer.
	ErrAnswerDropped = errors.New("no memory for the answer")

	errClosed = errors.New("the transport is closed")
)

func notSent(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }

// Config is what a transport needs.
type Config struct {
	Env    env.Env
	Listen string // host:port
	Self   ident.Node
	// Cluster returns zero until this node has founded or joined one. Nodes of
	// different clusters refuse each other. It is called for every frame.
	Cluster func() ident.Cluster
	// History, unless nil, is called for every frame too. See history.go.
	History func() ident.History
	// Resolve finds a peer's transport address. It is called for every dial.
	Resolve func(ident.Node) (addr string, ok bool)
	// Dead, unless nil, is gossip's word on a peer that has not answered its dials.
	Dead func(ident.Node) bool
	// Gossip, unless nil, helps to reach a peer that cannot be dialled. See path.go.
	Gossip Gossip
	// RoundTrip, unless nil, is how far away most nodes are. See [Transport.Slack].
	RoundTrip func() time.Duration
	// Memory is for actors' answers that wait to be written, and for their large calls and answers
	// while those are read. What does not fit is dropped, and its caller told. The default is 32 MiB.
	//
	// Posts and calls that wait to be written are paid for by their senders. They are refused
	// only when one connection has as much queued as all of this.
	Memory *admission.Budget
	// AdmitsOldest, unless nil, reports whether peers of [OldestWireVersion] may take part now.
	AdmitsOldest func() bool
	// Waiting, unless nil, makes this a transport for roll calls alone. It refuses every caller, and says here who that was.
	Waiting func(ident.Node, Stage)
}

// Transport is one node's end of all its connections.
type Transport struct {
	cfg       Config
	listener  net.Listener
	metrics   *metrics
	warnings  throttledLog
	watchdog  watchdog
	liveness  liveness
	greetings greetings
	lobby     *sealed.Lobby // without grace: a hello takes no round trip, and with keys no stranger gets this far
	peers     sync.Map      // ident.Node to *peer

	// Each holds a token for every one under way: of the connections served, of the
	// tunnels among them, and of the dials for others.
	slots, tunnels, favours chan struct{}
	questions               *rate.Limiter

	// Written only before Start.
	onPost     [256]func(ident.Node, []byte)
	onBulkCall [256]bulkHandler
	onCall     [256]func(ident.Node, []byte, func([]byte))
	onStream   [256]func(ident.Node, net.Conn)
	onPoster   func(ident.Node)
	afterPosts func()
	started    chan struct{}
	places     Places

	ctx     context.Context // ends on Close, and every connection with it
	cancel  context.CancelFunc
	spawnMu sync.Mutex // orders spawn and Close
	running sync.WaitGroup
}

// New starts to listen. Register the handlers, then call [Transport.Start].
func New(cfg Config) (*Transport, error) {
	listener, err := cfg.Env.Net.Listen(cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen for other nodes on %s: %w", cfg.Listen, err)
	}
	cfg.Memory = cmp.Or(cfg.Memory, admission.NewBudget(defaultMemory))
	t := &Transport{
		cfg:      cfg,
		listener: listener,
		metrics:  newMetrics(cfg.Env.Metrics),
		warnings: throttledLog{log: cfg.Env.Log},
		watchdog: watchdog{wake: make(chan struct{}, 1), pulse: cfg.Env.Pulse},
		liveness: liveness{wake: make(chan struct{}, 1)},
		started:  make(chan struct{}),
		lobby:    sealed.NewLobby(cfg.Env.Files.Lobby(), 0),

		slots:     make(chan struct{}, cfg.Env.Files.Lobby()+cfg.Env.Files.Peers()),
		tunnels:   make(chan struct{}, mostTunnels(cfg)),
		favours:   make(chan struct{}, mostFavours),
		questions: rate.NewLimiter(questionsPerSecond, questionsPerSecond),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.spawn(func() { t.watchdog.run(t.ctx) })
	return t, nil
}

// HandlePost registers the handler for posts of one kind. It runs on the
// connection's reader, in order, and owns the payload.
func (t *Transport) HandlePost(k Kind, h func(from ident.Node, payload []byte)) { t.onPost[k] = h }

// AfterPosts registers what a connection's reader runs once it has handled the posts that came together. It must not block.
func (t *Transport) AfterPosts(h func()) { t.afterPosts = h }

func (t *Transport) postsHandled() {
	if t.afterPosts != nil {
		t.afterPosts()
	}
}

// HandlePoster registers what runs when a peer opens a connection for posts, before the first of them.
func (t *Transport) HandlePoster(h func(from ident.Node)) { t.onPoster = h }

// HandleCall registers the handler for calls of one kind. It runs on the
// connection's reader, in order, owns the payload, and must not block. It
// calls answer once, from any goroutine; answer copies its argument and never
// blocks.
func (t *Transport) HandleCall(k Kind, h func(from ident.Node, payload []byte, answer func([]byte))) {
	t.onCall[k] = h
}

// HandleBulkCall is [Transport.HandleCall] for a handler that counts the memory of its answers itself. An
// answer's gone is called once the transport has let go of its copy, and must not block. A connection
// that takes nothing for as long as patience is broken, so that a peer cannot keep that memory.
func (t *Transport) HandleBulkCall(k Kind, patience time.Duration, h func(from ident.Node, payload []byte, answer func(b []byte, gone func()))) {
	t.onBulkCall[k] = bulkHandler{h, patience}
}

type bulkHandler struct {
	handle   func(ident.Node, []byte, func([]byte, func()))
	patience time.Duration
}

// HandleStream registers the handler for streams of one kind. Each runs on a
// goroutine of its own, and its stream is closed when it returns.
func (t *Transport) HandleStream(k Kind, h func(from ident.Node, c net.Conn)) { t.onStream[k] = h }

// Start begins to accept connections.
func (t *Transport) Start() {
	t.HandleStream(KindEcho, serveEcho)
	close(t.started)
	t.spawn(t.accept)
	t.spawn(t.watchPeers)
}

// full reports whether a connection has so much queued, or so many calls awaiting an
// answer, that it is to take no more. Until then it takes a frame of any size.
func (t *Transport) full(queue *batch, calls int) bool {
	return int64(max(queue.size(), calls*callCost)) >= t.cfg.Memory.Limit()
}

// Addr is the address that the transport listens on.
func (t *Transport) Addr() net.Addr { return t.listener.Addr() }

// Close drops every connection, fails the calls under way, and waits for the
// handlers that are running.
func (t *Transport) Close() {
	t.listener.Close() // first, so that a peer that redials is refused
	t.spawnMu.Lock()
	t.cancel()
	t.spawnMu.Unlock()
	t.running.Wait()
}

// spawn runs f on a goroutine that Close waits for, unless it is too late.
func (t *Transport) spawn(f func()) bool {
	t.spawnMu.Lock()
	defer t.spawnMu.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Go(f)
	return true
}

// Post sends a copy of the payload, which may be lost. Posts arrive in order
// for as long as a connection lasts. It reports false if it dropped the
// payload at once, because the peer is known to be down or its queue is full.
func (t *Transport) Post(to ident.Node, k Kind, payload []byte) bool {
	return t.post(t.peer(to), frame{typ: framePost, kind: k, payload: payload})
}

func (t *Transport) post(to *peer, f frame) bool {
	queued := to.post(f)
	if !queued {
		t.metrics.dropped.Inc()
	}
	return queued
}

// Go sends a copy of the payload as a call, and runs done exactly once, perhaps
// before it returns. done owns the answer and must not block. The deadline, if
// not zero, is enforced up to 100 ms late, with [context.DeadlineExceeded].
//
// Once a peer has fallen silent or refused a dial, calls to it fail at once
// with [ErrNotSent], while the transport keeps dialling it.
func (t *Transport) Go(to ident.Node, k Kind, payload []byte, deadline time.Time, done func(answer []byte, err error)) {
	if _, err := t.peer(to).calls.send(frame{typ: frameCall, kind: k, payload: payload}, call{deadline: deadline, done: done}); err != nil {
		done(nil, err)
	}
}

// Call is [Transport.Go] for a caller that waits.
func (t *Transport) Call(ctx context.Context, to ident.Node, k Kind, payload []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, notSent(err)
	}
	type outcome struct {
		answer []byte
		err    error
	}
	done := make(chan outcome, 1)
	calls := t.peer(to).calls
	id, err := calls.send(frame{typ: frameCall, kind: k, payload: payload},
		call{done: func(answer []byte, err error) { done <- outcome{answer, err} }})
	if err != nil {
		return nil, err
	}
	select {
	case o := <-done:
		return o.answer, o.err
	case <-ctx.Done():
		calls.take(id)
		return nil, ctx.Err()
	}
}

// Refused reports whether the peer's process is known to be gone: the latest
// dial was refused, or another node answered it. That is quicker and surer than
// any time-out. A broken post connection is dialled again at once, so a crash
// shows here within milliseconds.
func (t *Transport) Refused(n ident.Node) bool {
	p, ok := t.peers.Load(n)
	return ok && p.(*peer).refused.Load()
}

// farAway is the round trip from which the fixed limits, here and in Raft, are too tight.
const farAway = 300 * time.Millisecond

// Slack is what must be added to any limit on a peer's answer. It is zero unless the network is slow.
func (t *Transport) Slack() time.Duration {
	if trip := t.roundTrip(); trip >= farAway {
		return 2 * trip
	}
	return 0
}

func (t *Transport) roundTrip() time.Duration {
	if t.cfg.RoundTrip == nil {
		return 0
	}
	return t.cfg.RoundTrip()
}
