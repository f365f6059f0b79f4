package router

import (
	"bytes"
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// shardsInPage is how many shards are asked, all at once, for one page of a list.
const shardsInPage = 64

// listAll returns a page of a list that runs through all shards; ask completes the request to each.
// A shard that does not answer is named and passed over: such a list is most wanted when something is wrong.
func listAll[T any](ctx context.Context, r *Router, after string, ask func(*pb.Request, journal.Cursor)) (items []T, next string, unreachable []ident.Shard, _ error) {
	if err := r.Ready(); err != nil {
		return nil, "", nil, err
	}
	at, err := parseCursor(after)
	if err != nil {
		return nil, "", nil, err
	}

	type part struct {
		shard     ident.Shard
		end, next journal.Cursor
		items     []T
		err       error
	}
	var (
		parts []*part
		asked sync.WaitGroup
	)
	for from := at; from.Slice() < ident.Slices && len(parts) < shardsInPage; {
		shard := r.Table().Locate(from.Slice())
		p := &part{shard: shard.ID, end: journal.CursorAt(shard.Range.End)}
		request := atSlice(from.Slice())
		ask(request, from)
		asked.Go(func() {
			var a *pb.Answer
			a, p.err = r.fetch(ctx, request, &p.items)
			p.next = a.GetNext()
		})
		parts, from = append(parts, p), p.end
	}
	asked.Wait()

	items = []T{}
	for _, p := range parts {
		if p.err != nil {
			unreachable, p.next = append(unreachable, p.shard), p.end
		}
		items, at = append(items, p.items...), p.next
		if !bytes.Equal(p.next, p.end) || len(items) >= api.MaxHistory {
			break // the shard has more, or is no longer as the table has it
		}
	}
	return items, formatCursor(at), unreachable, nil
}
