package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Take backs a running cluster up. It carries on while any replica that took a
// shard's cut is in reach. If it fails, it has written no manifest.
func Take(ctx context.Context, c *Cluster, store Store, o Options) (*Manifest, error) {
	if err := vacant(ctx, store, manifestName); errors.Is(err, fs.ErrExist) {
		return nil, errOccupied
	} else if err != nil {
		return nil, err
	}
	if err := store.Probe(ctx); err != nil {
		return nil, err
	}
	m := &Manifest{Began: time.Now().UTC()}
	if err := retry(ctx, func() error { return c.learnRoutes(ctx) }); err != nil {
		return nil, err
	}
	// Another backup may take the epoch that this one is about to choose, and be done before this one holds it.
	h := &holders{cluster: c, name: randomName()}
	h.poll(ctx, false)
	// Only an epoch that no shard has reached is sure to be cut after Began.
	latest, err := c.mark(ctx, 0, o.begin("Surveying", ident.Slices, "slices"))
	if err != nil {
		return nil, err
	}

	h.epoch = latest.Epoch + 1
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer cancel()
	keeping.Go(func() { h.keep(ctx) })
	cut, err := c.mark(ctx, h.epoch, o.begin("Cutting", ident.Slices, "slices"))
	if err != nil {
		return nil, err
	}
	if err := retry(ctx, func() error {
		h.poll(ctx, false)
		var newest api.Held
		if m.Shards, newest = h.shards(); !covers(m.Shards) {
			return errors.Join(errors.New("some shard's cut is on no node in reach, or the shard was recovered by force; take the backup again"), c.relearnRoutes(ctx))
		} else if newest.Table != 0 && newest.Table < cut.Table {
			return errors.New("every node in reach that has a cut lacks the cluster's latest settings; take the backup again")
		}
		m.Origin = newest.Origin
		return nil
	}); err != nil {
		return nil, err
	}
	m.Format = formatOf(m.Origin)
	// An epoch is not unique: two commands may take the same, and a forced recovery may set it back.
	m.ID = fmt.Sprintf("%s-%d-%s", m.Cluster, h.epoch, h.name)

	k := &copier{holders: h, Manifest: m, store: store, nodeRate: cmp.Or(o.NodeRate, DefaultNodeRate), meter: o.begin("Copying", len(m.Shards), "shards")}
	all, copying := errgroup.WithContext(ctx)
	all.SetLimit(o.parallel())
	for i := range m.Shards {
		all.Go(func() error { return k.copy(copying, &m.Shards[i], i) })
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	if err := m.finish(ctx, store); err != nil {
		return nil, err
	}
	return m, nil
}

var errOccupied = errors.New("there is a backup in that place already; give each a place of its own")

// finish writes the manifest, unless another is there.
func (m *Manifest) finish(ctx context.Context, store Store) error {
	if err := store.Create(ctx, manifestName, m.encode()); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another backup has finished in that place meanwhile, and stays; "+
			"this one is given up, and its files under %s/ may be deleted", m.ID)
	} else if err != nil {
		return fmt.Errorf("cannot write %s: %w", manifestName, err)
	}
	return nil
}

func randomName() string { return rand.Text()[:12] }

// mark moves every shard into an epoch, and returns the latest epoch and table that any host has.
func (c *Cluster) mark(ctx context.Context, epoch uint64, progress *meter) (latest api.Marked, err error) {
	var mu sync.Mutex
	err = c.everyShard(ctx, func(ctx context.Context, url string, at ident.Slice) (ident.Slice, error) {
		var marked api.Marked
		if err := c.post(ctx, fmt.Sprintf("%s/v1/backup/mark?lineage=true&origin=%d", url, api.UnconfirmedSettingsVersion), api.Mark{Slice: at, Epoch: epoch}, &marked); err != nil {
			return 0, err
		}
		progress.add(int(marked.End-at), 0)
		mu.Lock()
		defer mu.Unlock()
		latest.Epoch, latest.Table = max(latest.Epoch, marked.Epoch), max(latest.Table, marked.Table)
		return marked.End, nil
	})
	return latest, err
}

// copier moves cuts from their holders to the store.
type copier struct {
	*holders
	*Manifest
	store    Store
	meter    *meter
	nodeRate int
	paces    sync.Map // a node's URL to its *rate.Limiter
}

// copy reads a cut a page at a time, and writes its parts. A page is asked for by the
// key that it follows, which means the same on every replica, so any page may come
// from any holder. It begins with the given one, and takes the next after a failure.
func (k *copier) copy(ctx context.Context, s *Shard, holder int) error {
	slowPages := 0
	return k.writeShard(ctx, k.store, s, k.meter, func(after []byte) (page api.Rows, err error) {
		request := api.CutPage{Epoch: k.epoch, Cut: s.Cut, After: after}
		err = retry(ctx, func() (err error) {
			for slow := true; slow; {
				if page, slow, err = k.fetch(ctx, request, holder, slowPages); err != nil {
					holder++
				}
				if slow {
					slowPages++
				}
			}
			return err
		})
		return page, err
	})
}

// writeShard reads a cut's pages, each by the key that it follows, and writes its parts.
func (m *Manifest) writeShard(ctx context.Context, store Store, s *Shard, progress *meter,
	read func(after []byte) (api.Rows, error)) error {
	var part api.Rows
	var rows int64
	var after []byte
	for more := true; more; {
		page, err := read(after)
		if err != nil {
			return fmt.Errorf("cannot copy slices %d to %d: %w", s.Start, s.End-1, err)
		}
		count, last, ok := survey(page, s.Cut)
		if !ok {
			return fmt.Errorf("a node sent malformed rows for slices %d to %d", s.Start, s.End-1)
		}
		progress.add(0, len(page))
		part, rows = append(part, page...), rows+count
		after, more = last, count > 0
		if len(part) >= partBytes || !more && rows > 0 {
			if err := m.writePart(ctx, store, s, part, rows); err != nil {
				return err
			}
			part, rows = part[:0], 0
		}
	}
	progress.add(1, 0)
	return nil
}

// fetch reads one page, and then waits for as long as the limit on that node's rate requires.
// Its time doubles whenever as many pages have been slow as there are holders, since only one's link may be bad.
func (k *copier) fetch(ctx context.Context, request api.CutPage, holder, slowPages int) (page api.Rows, slow bool, err error) {
	urls := k.of(request.Cut)
	if len(urls) == 0 {
		return nil, false, errors.New("every node that took the cut is out of reach, has restarted, or has given it up since its disk is nearly full; take the backup again")
	}
	url := urls[holder%len(urls)]
	if slow, err := k.cluster.postRows(ctx, slowPages/len(urls), url+"/v1/backup/rows", request, &page); err != nil {
		return nil, slow, err
	}
	pace, _ := k.paces.LoadOrStore(url, rate.NewLimiter(rate.Limit(k.nodeRate), limits.PageFull))
	for owed := len(page); owed > 0 && err == nil; owed -= limits.PageFull {
		err = pace.(*rate.Limiter).WaitN(ctx, min(owed, limits.PageFull))
	}
	return page, false, err
}
