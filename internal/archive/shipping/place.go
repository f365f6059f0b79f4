package shipping

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// place is a node's one way to the archive. Every request that passes it ends with its context,
// is made only where the mark is (see [link]), and does not depend on the node's own link (see [router]).
type place struct {
	Config
	ctx  context.Context
	call func(context.Context, ident.Node, request) (answer, error)

	mu      sync.Mutex
	router  *router
	archive *archive.Archive
}

// at asks nothing of the store.
func (p *place) at(settings api.Archiving) *archive.Archive {
	_, a := p.of(settings)
	return a
}

func (p *place) of(settings api.Archiving) (*router, *archive.Archive) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.router == nil || p.router.own.mark != settings.Mark {
		own := &link{openStore: p.OpenStore, place: settings.Place, mark: settings.Mark}
		p.router = newRouter(p.ctx, p.Config, own, p.call)
		p.archive = archive.In(routedStore{p.router})
	}
	return p.router, p.archive
}

// lookEvery is how often a node makes sure that a bucket has not been emptied. A folder is checked by each request.
const lookEvery = 10 * time.Second

// link is a node's own way to the store. That may be another on each node, or lose its mount,
// and the records would then name objects that no reader can find. So it makes requests only where it sees the mark.
type link struct {
	openStore   func(string) (objects.Store, error)
	place, mark string
	seenAt      atomic.Pointer[time.Time] // nil until it has seen the mark

	mu      sync.Mutex
	opening *opening
}

type opening struct {
	done  chan struct{}
	store objects.Store
	err   error
}

func (l *link) do(ctx context.Context, r storeRequest) (storeAnswer, error) {
	store, err := l.store(ctx)
	if err != nil {
		return storeAnswer{}, err
	}
	if seenAt := l.seenAt.Load(); seenAt == nil || time.Since(*seenAt) >= lookEvery {
		if err := archive.Sees(ctx, store, l.mark); err != nil {
			return storeAnswer{}, err
		}
		l.seenAt.Store(new(time.Now()))
	}
	return r.makeOn(ctx, store)
}

// store opens it in the background, since the credentials may take longer to come than any request may wait.
func (l *link) store(ctx context.Context) (objects.Store, error) {
	l.mu.Lock()
	o := l.opening
	if o == nil {
		o = &opening{done: make(chan struct{})}
		l.opening = o
		go l.open(o)
	}
	l.mu.Unlock()
	select {
	case <-o.done:
		return o.store, o.err
	case <-ctx.Done():
		return nil, fmt.Errorf("the store's credentials have not come: %w", context.Cause(ctx))
	}
}

func (l *link) open(o *opening) {
	defer close(o.done)
	if o.store, o.err = l.openStore(l.place); o.err == nil {
		o.store = archive.Marked(o.store, l.mark)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.opening = nil
}

// unshared reports whether a failure shows that the place has never been the same here as where the archive was started.
// That may be one node's own disk, so the operator is told, and no peer stands in.
func (l *link) unshared(failure error) bool {
	return errors.Is(failure, archive.ErrNoMark) && l.seenAt.Load() == nil
}
