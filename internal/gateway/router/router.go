// Package router gets a request from any node to its actor's host.
//
// It may try as often as it likes, because every request is safe to repeat: a
// send has its id, mail has its number, and a read changes nothing. So a
// failover reaches most clients as a delay, not as an error.
//
// The router remembers one host for each shard. When that turns out wrong, the
// shard's requests queue here during a search for the new one (search.go). However
// many clients wait, and for however many shards, a peer has at most one question
// from this node, and holds it until it has news (probe.go).
package router

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// deliveryTimeout is how long a host is sought for mail before its relay backs off, and how often a slow one is doubted.
const deliveryTimeout = 5 * time.Second

// Config is what a [Router] needs.
type Config struct {
	Env       env.Env
	Self      ident.Node
	Transport *transport.Transport
	Host      *host.Host
	Queue     *admission.Queue
	Table     func() *placement.Table
	// Willing is gossip's word on whether a node would host.
	Willing func(ident.Node) bool
	// Ready says why this node answers nothing, or is nil. When it is nil, Table is not.
	Ready func() *api.Error
}

// Router is one node's way to every actor, and other nodes' way to its own.
type Router struct {
	Config
	routes  sync.Map // ident.Shard to *route
	detours sync.Map // ident.Node to *detour
	tickets sync.Map // uint64 to *receipts
	scouts  sync.Map // ident.Node to *scout
	windows windows
	singles gatherer[single]
	finder  *finder
	feeds   *host.Feeds

	takeovers takeovers
	late      *lateHosts

	extraPings atomic.Int32 // see [maxExtraPings]

	ctx    context.Context
	cancel context.CancelFunc
	mu     sync.Mutex // orders tasks against Close
	tasks  sync.WaitGroup
}

// New makes a router, and registers it with the transport.
func New(c Config) *Router {
	r := &Router{Config: c, feeds: host.NewFeeds(c.Host), late: newLateHosts(c.Transport)}
	r.finder = newFinder(r)
	r.singles.pass = func(group []single) { sortSingles(r, group) }
	r.ctx, r.cancel = context.WithCancel(context.Background())
	c.Transport.HandleCall(transport.KindActor, r.handle)
	c.Transport.HandleCall(transport.KindDetour, r.passOn)
	c.Transport.OnSilence(r.finder.suspect)
	r.spawn(r.finder.run)
	r.spawn(r.followHosting)
	return r
}

// Close fails the requests that are waiting for a host, and waits for reads.
func (r *Router) Close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.tasks.Wait()
}

// spawn runs f on a goroutine that Close waits for, unless it is too late.
func (r *Router) spawn(f func()) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.tasks.Go(f)
	return true
}

// resultOf is the inverse of [acknowledgement].
func resultOf(a *pb.Answer) api.Result {
	result := api.Result{Err: errorOf(a), Waited: waitOf(a), Host: a.Host}
	if result.Err == nil {
		result.Ack = api.Ack{Position: ident.Position(a.Position), Token: ident.Token(a.Token), Duplicate: a.Duplicate, TakenIn: a.TakenIn, Erased: a.Erased, Reply: a.Json}
	}
	return result
}

func waitOf(a *pb.Answer) time.Duration { return time.Duration(a.WaitedMs) * time.Millisecond }

func callerOf(request *pb.Request) api.Caller {
	return api.Caller{Token: request.Caller, Batch: request.Batch}
}

// HostOf is the node that a request for a slice would go to now, or 0 if none is known.
func (r *Router) HostOf(slice ident.Slice) ident.Node {
	if r.Ready() != nil {
		return 0
	}
	return r.routeOf(slice).host()
}

// Read fetches an actor's state. It never blocks, and calls done once.
func (r *Router) Read(actor ident.Actor, who api.Caller, writers *api.Writers, deadline time.Time, done func(api.ReadResult)) {
	request := &pb.Request{Type: actor.Type, Key: actor.Key, Caller: who.Token, ReaderOutline: writers.Reader(), Work: &pb.Request_Read{Read: &pb.Read{}}}
	r.start(request, deadline, func(a *pb.Answer) {
		result := api.ReadResult{Err: errorOf(a), Waited: waitOf(a), Host: a.Host}
		if result.Err == nil {
			result.State = api.State{Position: ident.Position(a.Position), State: a.Json}
			writers.Add(a.Outline)
		}
		done(result)
	})
}

// History returns a page of an actor's turns. Its errors are [*api.Error].
func (r *Router) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (h api.History, err error) {
	history := &pb.History{From: uint64(from), Limit: uint32(limit)}
	_, err = r.fetch(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_History{History: history}}, &h)
	return h, err
}

// await makes a request, and waits for its final answer.
func (r *Router) await(ctx context.Context, request *pb.Request) (*pb.Answer, error) {
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(api.DefaultTimeout)
	}
	writers := api.WritersOf(ctx)
	request.Caller, request.Visible, request.ReaderOutline = api.CallerOf(ctx).Token, api.Visible(ctx), writers.Reader()
	answered := make(chan *pb.Answer, 1)
	r.start(request, deadline, func(a *pb.Answer) {
		if len(a.Json) > 0 && !api.HasRoom(ctx, len(a.Json)) {
			a = final(admission.ErrMemory)
		}
		answered <- a
	})
	select {
	case a := <-answered:
		if err := errorOf(a); err != nil {
			return nil, err
		} else if len(a.Json) > 0 {
			writers.Add(a.Outline)
		}
		return a, nil
	case <-ctx.Done():
		return nil, errTimedOut
	}
}

// fetch is await for an answer that is a [document].
func (r *Router) fetch(ctx context.Context, request *pb.Request, into any) (*pb.Answer, error) {
	answer, err := r.await(ctx, request)
	if err == nil && json.Unmarshal(answer.Json, into) != nil {
		err = api.Errorf(api.CodeUnavailable, "the actor's host sent an answer that does not decode")
	}
	return answer, err
}

var errTimedOut = api.Errorf(api.CodeUnavailable, "the actor's host did not answer in time; retry")

func errorOf(a *pb.Answer) *api.Error {
	if a.Code == "" {
		return nil
	}
	code := api.Code(a.Code)
	err := &api.Error{Status: code.Status(), Code: code, Detail: a.Detail, Position: ident.Position(a.Position), Settled: a.Settled, ActorOnly: a.ActorOnly}
	if code == api.CodeIDUnverified {
		err.First = &api.FirstAnswer{Position: err.Position, Token: ident.Token(a.Token), Refused: a.FirstRefusal != nil, Reason: a.GetFirstRefusal(), Reply: a.Json}
		err.First.Erased, err.First.SameName = a.Erased, a.FirstSameName
	}
	return err
}
