package host

import (
	"context"
	"errors"
	"strings"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// ReadIndex gives read an index of the shard in which some slices begin. Only the first
// millisecond of that is a client's work. The rest takes the time that sends leave over.
func (h *Host) ReadIndex(ctx context.Context, x app.Index, in ident.Range, read func(*journal.IndexReader) error) error {
	sh := h.find(in.Start) // not counted, or a client that waits for a build would slow that to a busy node's pace
	if sh == nil {
		return ErrNotHost
	}
	slicer := admission.Slicer{Queue: h.Queue}
	reader, err := sh.session.ReadIndex(ctx, x.ID, in, func() error {
		slicer.Step()
		return ctx.Err()
	})
	if err == nil {
		err = read(reader)
	}
	unbuilt, building := errors.AsType[journal.Unbuilt](err)
	switch all := sh.session.Range(); {
	case err == nil:
		return nil
	case errors.Is(err, journal.ErrNoIndex):
		return api.Errorf(api.CodeUnavailable, "%s runs a build that lacks the index %s, or has another version of it; finish the deploy, and retry", h.Name, x)
	case building && unbuilt.Checking:
		return api.Errorf(api.CodeUnavailable, "the index %s is being checked by a new executable, and shard %d has done %d%%; retry", x, sh.session.Shard(), 100-100*unbuilt.Slices/int(all.End-all.Start))
	case building && unbuilt.Stuck == nil:
		return api.Errorf(api.CodeUnavailable, "the index %s is being built, and shard %d has done %d%%; retry", x, sh.session.Shard(), 100-100*unbuilt.Slices/int(all.End-all.Start))
	case building && strings.HasPrefix(unbuilt.Stuck.Actor, x.Type+"/"):
		if !api.Visible(ctx).Cover(unbuilt.Stuck.Actor[len(x.Type)+1:]) {
			return api.Errorf(api.CodeUnavailable, "the index %s cannot be built until the program can index the state of an actor that this token may not see", x)
		}
		return api.Errorf(api.CodeUnavailable, "the index %s cannot be built until the program can index the state of %s: %s", x, unbuilt.Stuck.Actor, unbuilt.Stuck.Cause)
	case building: // the caller may have no right to hear of that actor
		return api.Errorf(api.CodeUnavailable, "the index %s is being built together with one of another type, which has a state that the program cannot index; a query of that one says more", x)
	case reader != nil && ctx.Err() != nil:
		return api.Errorf(api.CodeUnavailable, "the query of %s took longer than its time-out; narrow it, or give it more in %s", x, api.HeaderTimeout)
	}
	return readError(err)
}

// ConfirmNoIndex is for a node whose program lacks an index. It fails if this one has any of that name.
// Otherwise it returns the end of the slices that it has answered for.
func (h *Host) ConfirmNoIndex(x app.Index, in ident.Range) (ident.Slice, error) {
	sh := h.find(in.Start)
	if sh == nil {
		return 0, ErrNotHost
	} else if typ := h.Types[x.Type]; typ != nil {
		if _, ok := typ.Index(x.Name); ok {
			return 0, api.Errorf(api.CodeUnavailable, "%s runs a build that has the index %s, and the node that you asked does not; finish the deploy, and retry", h.Name, x)
		}
	}
	return min(in.End, sh.session.Range().End), nil
}
