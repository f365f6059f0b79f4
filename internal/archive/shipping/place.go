package shipping

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// lookEvery is how often a node makes sure that it still sees the archive's mark.
const lookEvery = 10 * time.Second

// place is a node's way to the archive. A folder may be another on each node, or lose its mount,
// and the records would then name objects that no reader can find. So a node writes only where it sees the mark.
type place struct {
	openStore func(string) (objects.Store, error)

	mu     sync.Mutex // not held while the store is asked
	latest opened
}

type opened struct {
	mark    string
	archive *archive.Archive
	seenAt  time.Time
}

func (p *place) open(ctx context.Context, settings api.Archiving) (*archive.Archive, error) {
	p.mu.Lock()
	o := p.latest
	p.mu.Unlock()
	if o.mark != settings.Mark {
		store, err := p.openStore(settings.Place)
		if err != nil {
			return nil, err
		}
		o = opened{mark: settings.Mark, archive: archive.In(archive.Marked(store, settings.Mark))}
	} else if time.Since(o.seenAt) < lookEvery {
		return o.archive, nil
	}
	err := o.archive.Sees(ctx, settings.Mark)
	if err == nil {
		o.seenAt = time.Now()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = o
	return o.archive, err
}
