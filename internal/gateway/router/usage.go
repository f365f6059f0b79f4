package router

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
)

// Usage counts a page of the rows of every nth slice. It fails rather than leave a shard out.
func (r *Router) Usage(ctx context.Context, nth ident.Slice, after string) (api.Usage, error) {
	page := api.Usage{Types: map[string]api.TypeUsage{}}
	if err := r.Ready(); err != nil {
		return page, err
	} else if !r.Speaks(api.RetentionVersion) {
		return page, api.Errorf(api.CodeConflict, "the disk's use can be counted from cluster version %d on, "+
			"so upgrade every node and drop --cluster-version", api.RetentionVersion)
	}
	from, err := parseCursor(after)
	if err != nil || from.Slice() >= ident.Slices {
		return page, err
	}
	request := atSlice(from.Slice())
	request.Work = &pb.Request_Usage{Usage: &pb.Usage{Nth: uint32(nth), From: from}}
	answer, err := r.fetch(ctx, request, &page.Types)
	if err == nil {
		page.Next = formatCursor(answer.Next)
	}
	return page, err
}

func serveUsage(r *Router, request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	work := request.GetUsage()
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		types, next, err := host.Usage(ctx, r.Host, ident.Slice(min(max(work.Nth, 1), ident.Slices)), work.From)
		answer := document(types, err)
		answer.Next = next
		return answer
	})
}
