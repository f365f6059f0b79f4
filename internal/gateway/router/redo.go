package router

import (
	"context"
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
)

func readyForRedo(r *Router) error {
	if err := r.Ready(); err != nil {
		return err
	} else if !r.Speaks(api.RedoVersion) {
		return api.Errorf(api.CodeConflict, "turns can be searched and redone from cluster version %d on, "+
			"so upgrade every node and drop --cluster-version", api.RedoVersion)
	}
	return nil
}

// SearchTurns returns a page of the turns of all actors of a type. It fails rather than leave a shard out.
func (r *Router) SearchTurns(ctx context.Context, search api.TurnSearch, after string) (api.FoundTurns, error) {
	page := api.FoundTurns{Turns: []api.FoundTurn{}}
	if err := readyForRedo(r); err != nil {
		return page, err
	}
	from, err := parseCursor(after)
	if err != nil || from.Slice() >= ident.Slices {
		return page, err
	}
	query, _ := json.Marshal(search) // a plain struct
	request := atSlice(from.Slice())
	request.Work = &pb.Request_SearchTurns{SearchTurns: &pb.SearchTurns{Search: query, From: from}}
	var turns []api.FoundTurn
	answer, err := r.fetch(ctx, request, &turns)
	if err != nil {
		return page, err
	}
	page.Turns, page.Next = append(page.Turns, turns...), formatCursor(answer.Next)
	return page, nil
}

// Redo has the message of a refused turn applied. It may be repeated.
func (r *Router) Redo(ctx context.Context, a ident.Actor, order api.Redo) (api.Redone, error) {
	if err := readyForRedo(r); err != nil {
		return api.Redone{}, err
	} else if !order.Anyway && !r.Speaks(api.GuardedRedoVersion) {
		return api.Redone{}, api.ErrUnguardedRedo
	}
	work := &pb.Redo{Position: uint64(order.Position), Token: uint64(order.Token), Anyway: order.Anyway}
	answer, err := r.await(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_Redo{Redo: work}})
	return api.Redone{
		Position: ident.Position(answer.GetPosition()), Token: ident.Token(answer.GetToken()), Duplicate: answer.GetDuplicate(),
	}, err
}

func serveSearch(r *Router, request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	work := request.GetSearchTurns()
	var search api.TurnSearch
	if err := json.Unmarshal(work.Search, &search); err != nil {
		done(final(api.Errorf(api.CodeInvalid, "malformed search between nodes: %v", err)))
		return
	}
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		turns, next, err := host.SearchTurns(ctx, r.Host, search, work.From)
		answer := document(turns, err)
		answer.Next = next
		return answer
	})
}

func serveRedo(r *Router, request *pb.Request, done func(*pb.Answer)) {
	work := request.GetRedo()
	order := api.Redo{Position: ident.Position(work.Position), Token: ident.Token(work.Token), Anyway: work.Anyway}
	host.Redo(r.Host, actorOf(request), order, func(ack api.Ack, err error) {
		ack.Reply = nil
		done(acknowledgement(ack, err))
	})
}
