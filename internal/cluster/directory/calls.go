package directory

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/transport"
)

const (
	callTimeout = 3 * time.Second
	maxCalls    = 256 // served at once; every caller tries again
	maxFanOut   = 64  // calls made at once to different nodes
)

func (d *Directory) handle(from ident.Node, payload []byte, answer func([]byte)) {
	reply := func(a *pb.Answer, err error) {
		if err != nil {
			problem := asProblem(err)
			a = &pb.Answer{Code: string(problem.Code), Detail: problem.Detail}
		}
		if t := d.Table(); t != nil {
			a.Version, a.History = t.Version, uint64(t.History)
		}
		answer(codec.Encode(a))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case !d.started.Load() || d.ctx.Err() != nil:
		reply(nil, api.Errorf(api.CodeUnavailable, "%s is starting or stopping", d.Self.Name))
	case d.calls >= maxCalls:
		reply(nil, api.Errorf(api.CodeUnavailable, "%s is busy", d.Self.Name))
	default:
		d.calls++
		d.running.Go(func() {
			ctx, cancel := context.WithTimeout(d.ctx, callTimeout+d.Transport.Slack())
			defer cancel()
			reply(d.serve(ctx, from, payload))
			d.mu.Lock()
			defer d.mu.Unlock()
			d.calls--
		})
	}
}

func (d *Directory) serve(ctx context.Context, from ident.Node, payload []byte) (*pb.Answer, error) {
	var request pb.Request
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, api.Errorf(api.CodeInvalid, "malformed request to the directory: %v", err)
	}
	var a pb.Answer
	var err error
	switch r := request.Kind.(type) {
	case *pb.Request_Pull:
		if t := d.Table(); versionOf(t) > r.Pull && d.offersTable(from) {
			a.Update, a.NextPage = page(r.Pull, t, request.Page)
		}
	case *pb.Request_Nudge:
		d.Heard(from, r.Nudge)
	case *pb.Request_Reserve:
		a.MostReplicas, err = uint32(d.MostReplicas), d.reserve(ctx, ident.Cluster(r.Reserve))
	case *pb.Request_Release:
		err = d.release(ctx, ident.Cluster(r.Release))
	case *pb.Request_Count, *pb.Request_Glance: // the second is from a leader of cluster version 12
		a.Counters = d.counters()
	case *pb.Request_Keeps:
		a.Kept, err = d.keeps(mapped(r.Keeps.GetReports(), decodeReport))
	case *pb.Request_Sum:
		a.Sums = d.sums(r.Sum.GetEntries())
	case *pb.Request_Greet:
		a.Greeting, err = d.greeter.answer(ctx, from, r.Greet)
	case *pb.Request_Scrub:
		err = d.scrub(ctx)
	case *pb.Request_Survey:
		if request.Reread {
			d.surveyor.doubtDamage()
		}
		if err = d.checkSoleCoordinator(ctx, from, &request); err == nil {
			err = d.describeHoldings(ctx, &a, &request)
		}
	default:
		if c := d.controller.Load(); c != nil && d.members.InMajority() {
			err = c.serve(ctx, from, &request)
		} else if t := d.Table(); request.Relay && relayable(&request) && t != nil {
			err = d.relay(ctx, t, &request)
		} else {
			err = api.Errorf(api.CodeUnavailable, "%s does not lead the directory", d.Self.Name)
		}
	}
	return &a, err
}

// asProblem gives any error a code. One without is taken to be transient.
func asProblem(err error) *api.Error {
	if problem, ok := errors.AsType[*api.Error](err); ok {
		return problem
	}
	return api.Errorf(api.CodeUnavailable, "%v", err)
}

// transient reports whether err may go away by itself, or on another node.
func transient(err error) bool { return err != nil && asProblem(err).Code == api.CodeUnavailable }

// call returns a node's answer, with all the pages of its update.
func (d *Directory) call(ctx context.Context, to ident.Node, request *pb.Request) (*pb.Answer, error) {
	return inPages(request.Page, func(from *pb.Cursor) (*pb.Answer, error) {
		return d.callOnce(ctx, to, &pb.Request{Kind: request.Kind, Page: from, Relay: request.Relay, Reread: request.Reread, OnlyRunning: request.OnlyRunning,
			OldFolders: request.OldFolders, Founds: request.Founds})
	})
}

func (d *Directory) callOnce(ctx context.Context, to ident.Node, request *pb.Request) (*pb.Answer, error) {
	a, err := d.ask(ctx, to, request)
	if err == nil && (d.Table() == nil || ident.History(a.History) == d.History()) {
		d.Heard(to, a.Version)
	}
	return a, err
}

// ask makes one call, and does not take the answer for news of a later table.
func (d *Directory) ask(ctx context.Context, to ident.Node, request *pb.Request) (*pb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*d.Transport.Slack())
	defer cancel()
	payload, err := d.Transport.Call(ctx, to, kindOf(request), codec.Encode(request))
	if err != nil {
		return nil, err
	}
	var a pb.Answer
	if err := a.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("malformed answer from node %v: %w", to, err)
	}
	if a.Code != "" {
		return nil, api.Errorf(api.Code(a.Code), "%s", a.Detail)
	}
	return &a, nil
}

// kindOf lets only these pass between histories: a greeting, the fetch of a table, and what a plan asks of an ancestor's nodes. None changes a replica.
func kindOf(request *pb.Request) transport.Kind {
	if request.GetGreet() != nil || request.Page != nil || request.GetSum() != nil {
		return transport.KindHistories
	}
	return transport.KindDirectory
}

// Answers reports whether a node can be called.
func (d *Directory) Answers(ctx context.Context, n ident.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*d.Transport.Slack())
	defer cancel()
	_, err := d.Transport.Call(ctx, n, transport.KindDirectory, codec.Encode(&pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}}))
	return err == nil
}

// An outcome is one node's part in callAll.
type outcome struct {
	answer *pb.Answer
	err    error
}

// callAll makes the same call to many nodes. The outcomes are in their order.
func (d *Directory) callAll(ctx context.Context, nodes []ident.Node, request *pb.Request) []outcome {
	outcomes := make([]outcome, len(nodes))
	slots := make(chan struct{}, maxFanOut)
	var all sync.WaitGroup
	for i, n := range nodes {
		slots <- struct{}{}
		all.Go(func() {
			outcomes[i].answer, outcomes[i].err = d.call(ctx, n, request)
			<-slots
		})
	}
	all.Wait()
	return outcomes
}

// callLeader has the directory's leader serve a request, and returns a node that has the resulting table.
//
// The link to the leader may be cut while gossip shows both ends alive. So if some
// replica could not be called, those that could are asked to pass the request on.
func (d *Directory) callLeader(ctx context.Context, t *placement.Table, request *pb.Request) (ident.Node, error) {
	leader, relays, err := d.tryReplicas(ctx, t, request)
	if !relayable(request) {
		return leader, err
	}
	for _, n := range relays {
		if _, err := d.call(ctx, n, &pb.Request{Kind: request.Kind, Relay: true}); !transient(err) {
			return n, err
		}
	}
	return leader, err
}

// tryReplicas calls the directory's replicas once each, the likeliest first, and returns the one that answered
// as its leader. If none did, and some gave no answer at all, relays are the other nodes that gave one.
func (d *Directory) tryReplicas(ctx context.Context, t *placement.Table, request *pb.Request) (leader ident.Node, relays []ident.Node, _ error) {
	view, missed := d.members.View(), false
	candidates := slices.Concat([]ident.Node{ident.Node(d.leader.Load())}, t.Directory.Replicas, t.Directory.Target)
	for i, n := range candidates {
		if !view.Alive(n) || slices.Contains(candidates[:i], n) {
			continue
		}
		_, err := d.call(ctx, n, request)
		if !transient(err) {
			d.leader.Store(uint64(n))
			return n, nil, err
		}
		if _, answered := errors.AsType[*api.Error](err); !answered {
			missed = true
		} else if n != d.Self.ID {
			relays = append(relays, n)
		}
	}
	if !missed {
		relays = nil
	}
	return 0, relays, api.Errorf(api.CodeUnavailable, "the directory, kept by %s, has no leader that can act now", nameList(t, t.Directory.Replicas))
}

// relayable reports whether a request is one of a move, a drain, a deploy or a vouch, which mean the same whoever makes them.
func relayable(request *pb.Request) bool {
	return request.GetReport() != nil || request.GetSetState() != nil || request.GetSwapSchemas() != nil || request.GetLeapFrom() != 0
}

// relay makes another node's request of the leader. It goes only directly, so none can loop.
func (d *Directory) relay(ctx context.Context, t *placement.Table, request *pb.Request) error {
	leader, _, err := d.tryReplicas(ctx, t, &pb.Request{Kind: request.Kind})
	if err != nil {
		return err
	}
	return d.pull(ctx, leader)
}

// order has the leader change the table, and then pulls the result, so that this
// node's next status shows it. Its errors are [*api.Error].
func (d *Directory) order(ctx context.Context, t *placement.Table, request *pb.Request) error {
	leader, err := d.callLeader(ctx, t, request)
	if err == nil {
		err = d.pull(ctx, leader)
	}
	if err != nil {
		return asProblem(err)
	}
	return nil
}

// change is order for a caller that needs only the change. Once that is made it succeeds, although a
// slow disk may hold up the pull for longer than the caller waits.
func (d *Directory) change(ctx context.Context, request *pb.Request) error {
	t, err := d.enrolled()
	if err != nil {
		return err
	}
	leader, err := d.callLeader(ctx, t, request)
	if err != nil {
		return asProblem(err)
	}
	_ = d.pull(ctx, leader) // only for this node's next status
	return nil
}

// nudge tells nodes of a version without waiting. Gossip would within a second or so.
func (d *Directory) nudge(nodes []ident.Node, version uint64) {
	payload := codec.Encode(&pb.Request{Kind: &pb.Request_Nudge{Nudge: version}})
	view := d.members.View()
	for _, n := range nodes {
		if n != d.Self.ID && view.Alive(n) {
			d.Transport.Go(n, transport.KindDirectory, payload, time.Now().Add(callTimeout), func([]byte, error) {})
		}
	}
}
