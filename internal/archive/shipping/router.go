package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// The routes are tested after a request has failed, or has lasted for suspectAfter. Each has testTimeout to answer.
	suspectAfter, testTimeout = 2 * time.Second, 2 * time.Second
	// testEvery is the least pause between tests, and retestEvery that of a node which gets by through a peer.
	testEvery, retestEvery = time.Second, 30 * time.Second
	peersTested            = 3
	// relaysAtOnce bounds the objects that a node holds in memory for its peers.
	relaysAtOnce = 8
)

// router sends a node's requests to the store through a peer while its own link, key or mount fails.
// One such node would otherwise stop every cut. It takes only a route by which a small write has just worked,
// so nothing changes while the store is away for all.
type router struct {
	Config
	ctx    context.Context
	own    *link
	call   func(context.Context, ident.Node, request) (answer, error)
	relays chan struct{}

	mu       sync.Mutex
	route    *route
	testing  bool
	testedAt time.Time
}

// route is a way to the store, until it is left for another.
type route struct {
	through ident.Node
	why     string // the node's own link has failed
	left    context.Context
	leave   context.CancelFunc
}

func newRoute(through ident.Node, why string) *route {
	r := &route{through: through, why: why}
	r.left, r.leave = context.WithCancel(context.Background())
	return r
}

func newRouter(ctx context.Context, c Config, own *link,
	call func(context.Context, ident.Node, request) (answer, error)) *router {
	return &router{
		Config: c, ctx: ctx, own: own, call: call, relays: make(chan struct{}, relaysAtOnce), route: newRoute(c.Self, ""),
	}
}

func (r *router) current() *route {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.route
}

// do repeats a request that a better route has overtaken. The first may yet land: it has the same name and bytes.
func (r *router) do(ctx context.Context, ask storeRequest) (storeAnswer, error) {
	for {
		route := r.current()
		if route.through != r.Self {
			r.test(retestEvery)
		}
		got, err := r.try(ctx, route, ask)
		if err == nil || ctx.Err() != nil || route.left.Err() == nil {
			return got, err
		}
	}
}

func (r *router) try(ctx context.Context, route *route, ask storeRequest) (storeAnswer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if route.through == r.Self { // one that a peer is making may go on
		defer context.AfterFunc(route.left, cancel)()
	}
	suspicion := time.AfterFunc(suspectAfter, func() { r.test(testEvery) })
	defer suspicion.Stop()
	got, err := r.send(ctx, route.through, ask)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		r.test(testEvery)
	}
	return got, err
}

func (r *router) send(ctx context.Context, through ident.Node, ask storeRequest) (storeAnswer, error) {
	if through == r.Self {
		return r.own.do(ctx, ask)
	}
	ask.WithinMs = storeTimeout.Milliseconds()
	if deadline, ok := ctx.Deadline(); ok {
		ask.WithinMs = time.Until(deadline).Milliseconds()
	}
	got, err := r.call(ctx, through, request{Mark: r.own.mark, Store: &ask})
	if err == nil && got.Store != nil {
		return *got.Store, nil
	} else if err == nil { // a node of cluster version 13 knows no such request
		err = errors.New(cmp.Or(got.Trouble, "it has not made the request"))
	}
	return storeAnswer{}, fmt.Errorf("through node %s: %w", r.nameOf(through), err)
}

// relay makes a peer's request, and passes it on to no other.
func (r *router) relay(ask storeRequest) (answer, error) {
	select {
	case r.relays <- struct{}{}:
		defer func() { <-r.relays }()
	default:
		return answer{}, errors.New("it is busy with other nodes' requests")
	}
	ctx, cancel := context.WithTimeout(r.ctx, time.Duration(ask.WithinMs)*time.Millisecond)
	defer cancel()
	got, err := r.own.do(ctx, ask)
	return answer{Store: &got}, err
}

// test chooses the route anew in the background, unless that has been done within a time.
func (r *router) test(unlessWithin time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.testing || time.Since(r.testedAt) < unlessWithin || r.ctx.Err() != nil {
		return
	}
	r.testing = true
	go func() {
		through, why := r.choose()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.testing, r.testedAt = false, time.Now()
		if through == r.route.through {
			return
		} else if through == r.Self {
			r.Env.Log.Info("this node asks the archive's store itself again")
		} else {
			r.Env.Log.Warn("this node reaches the archive only through another", "through", r.nameOf(through), "why", why)
		}
		r.route.leave()
		r.route = newRoute(through, why)
	}()
}

// choose prefers the node's own link, also if no route works, since its failure is what the operator should see.
func (r *router) choose() (through ident.Node, why string) {
	failure := r.write(r.Self)
	if failure == nil || r.own.unshared(failure) {
		return r.Self, ""
	}
	peers := slices.DeleteFunc(slices.Clone(r.Table().Members), func(m placement.Member) bool {
		return m.ID == r.Self || !r.Alive(m.ID)
	})
	r.Env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	inUse := r.current().through
	if i := slices.IndexFunc(peers, func(m placement.Member) bool { return m.ID == inUse }); i >= 0 {
		peers[0], peers[i] = peers[i], peers[0]
	}
	for _, m := range peers[:min(len(peers), peersTested)] {
		if r.write(m.ID) == nil {
			return m.ID, failure.Error()
		}
	}
	return r.Self, ""
}

func (r *router) write(through ident.Node) error {
	ctx, cancel := context.WithTimeout(r.ctx, testTimeout+r.Transport.Slack())
	defer cancel()
	_, err := r.send(ctx, through, storeRequest{Verb: verbPut, Name: archive.WriteProbe, Data: []byte("\n")})
	return err
}

func (r *router) nameOf(node ident.Node) string {
	if m := r.Table().Member(node); m != nil {
		return m.Name
	}
	return fmt.Sprint(node)
}
