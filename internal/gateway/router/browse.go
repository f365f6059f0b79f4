package router

import (
	"context"
	"encoding/base64"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Await returns an actor's position once it has reached want, or a lower one
// shortly before the deadline. For want 0 it is a read.
func (r *Router) Await(ctx context.Context, a ident.Actor, want ident.Position) (ident.Position, error) {
	answer, err := r.await(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_Await{Await: &pb.Await{Position: uint64(want)}}})
	return ident.Position(answer.GetPosition()), err
}

// lookBackVersion brought a [Router.Peek] into the past.
const lookBackVersion = 13

// Peek returns the position that an actor had so long ago, which may be no time.
func (r *Router) Peek(ctx context.Context, a ident.Actor, ago time.Duration) (api.Peek, error) {
	work := &pb.Await{Peek: true}
	if ago > 0 && !r.Speaks(lookBackVersion) {
		return api.Peek{}, api.Errorf(api.CodeUnavailable, "no host can say where %s was until all nodes are upgraded", a)
	} else if ago > 0 {
		work.AgoMs = uint32(min(max(ago.Milliseconds(), 1), math.MaxUint32))
	}
	answer, err := r.await(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_Await{Await: work}})
	if err != nil {
		return api.Peek{}, err
	}
	peek := api.Peek{Position: ident.Position(answer.Position)}
	if answer.AgeMs != nil {
		peek.Age = new(time.Duration(*answer.AgeMs) * time.Millisecond)
	}
	return peek, nil
}

func answerOfPeek(peek api.Peek, err error) *pb.Answer {
	answer := &pb.Answer{Position: uint64(peek.Position)}
	if peek.Age != nil {
		answer.AgeMs = new(uint32(min(max(peek.Age.Milliseconds(), 0), math.MaxUint32)))
	}
	return answerOf(answer, err)
}

func (r *Router) serveAwait(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	actor, work := actorOf(request), request.GetAwait()
	then := time.Now().Add(-time.Duration(work.AgoMs) * time.Millisecond)
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		if work.AgoMs > 0 {
			return answerOfPeek(r.Host.PeekAt(ctx, actor, then))
		} else if work.Peek {
			return answerOfPeek(r.Host.Peek(ctx, actor))
		}
		patience := time.Until(deadline) * 3 / 4 // the rest is for the way back
		position, err := r.Host.Await(ctx, actor, ident.Position(work.Position), patience)
		return answerOf(&pb.Answer{Position: uint64(position)}, err)
	})
}

// ListActors returns a page of a type's actors whose keys have a prefix.
//
// The cursor is a place in the key space, not in a shard, and each host says for
// itself where its range ends. So shards may split and move between two pages, or
// within one, and no actor is missed or listed twice.
func (r *Router) ListActors(ctx context.Context, typ, prefix, after string, limit int) (api.ActorList, error) {
	at, err := parseCursor(after)
	if err != nil {
		return api.ActorList{}, err
	}
	list := api.ActorList{Actors: []api.ListedActor{}}
	for progress := false; at.Slice() < ident.Slices && len(list.Actors) < limit; progress = true {
		request := atSlice(at.Slice())
		request.Type, request.Key = typ, prefix
		request.Work = &pb.Request_ListActors{ListActors: &pb.ListActors{From: at, Limit: uint32(limit - len(list.Actors))}}
		var page []api.ListedActor
		answer, err := r.fetch(ctx, request, &page)
		if err != nil && progress {
			break // most likely time is up; if not, the next page will say
		} else if err != nil {
			return api.ActorList{}, err
		}
		list.Actors, at = append(list.Actors, page...), answer.Next
	}
	list.Next = formatCursor(at)
	return list, nil
}

func (r *Router) serveActors(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	like, work := actorOf(request), request.GetListActors()
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		page, next, err := r.Host.Actors(ctx, like, work.From, int(min(work.Limit, api.MaxListed)))
		answer := document(page, err)
		answer.Next = next
		return answer
	})
}

// Pending returns an actor's timers and outbox.
func (r *Router) Pending(ctx context.Context, a ident.Actor) (p api.Pending, err error) {
	_, err = r.fetch(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_Pending{Pending: &pb.Pending{}}}, &p)
	return p, err
}

// Items returns a page of one of an actor's collections.
func (r *Router) Items(ctx context.Context, a ident.Actor, collection, after string, limit int) (page api.Items, err error) {
	items := &pb.Items{Collection: collection, After: []byte(after), Limit: uint32(limit)}
	_, err = r.fetch(ctx, &pb.Request{Type: a.Type, Key: a.Key, Work: &pb.Request_Items{Items: items}}, &page)
	return page, err
}

func (r *Router) serveItems(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	actor, work := actorOf(request), request.GetItems()
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		return document(r.Host.Items(ctx, actor, work.Collection, string(work.After), int(min(work.Limit, api.MaxListed))))
	})
}

func parseCursor(after string) (journal.Cursor, error) {
	if after == "" {
		return journal.CursorAt(0), nil
	}
	at, err := base64.RawURLEncoding.DecodeString(after)
	if err != nil || journal.Cursor(at).Slice() >= ident.Slices {
		return nil, api.Errorf(api.CodeInvalid, `"after" must be the "next" of an earlier page`)
	}
	return at, nil
}

// formatCursor is empty at the end of the key space.
func formatCursor(at journal.Cursor) string {
	if at.Slice() >= ident.Slices {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(at)
}
