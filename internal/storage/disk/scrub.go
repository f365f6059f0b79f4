package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// scrubHolds is for how long a scrub counts, besides twice the time that it took. So there
// comes a moment at which those of all nodes count, although they end at different times.
const scrubHolds = 10 * time.Minute

// Scrub returns once every file of the store has been read lately, and found sound. Damage fails the disk,
// as it would at any other read. If ctx ends first the reading goes on, and a later call waits for the same.
func (d *Disk) Scrub(ctx context.Context) error {
	select {
	case <-d.maintenance.scrubber.latest():
		return d.Err()
	case <-d.failed:
		return d.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scrubber reads all of a store, when it is asked to.
type scrubber struct {
	tree        *tree
	checkpoints *checkpointer
	failure     *failure
	files       vfs.FS
	dir         string
	wake        chan struct{}

	mu      sync.Mutex
	done    chan struct{} // nil until the first is asked for
	expires time.Time     // zero until done is closed
}

func (s *scrubber) latest() (done <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.done == nil || !s.expires.IsZero() && time.Now().After(s.expires) {
		s.done, s.expires = make(chan struct{}), time.Time{}
		wake.Up(s.wake)
	}
	return s.done
}

// run returns when ctx ends, which only the disk's closing or failure may do.
func (s *scrubber) run(ctx context.Context) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		_, err := s.checkpoints.checkpoint() // which reads all that is still needed of the log
		if err == nil {
			err = s.tree.verify(ctx, s.files, s.dir)
		}
		if ctx.Err() != nil {
			return
		}
		s.failure.failStore(err)
		s.mu.Lock()
		s.expires = time.Now().Add(scrubHolds + 2*time.Since(began))
		close(s.done)
		s.mu.Unlock()
	}
}

// verify checks the files that the tree has now. It keeps none of them from being
// replaced meanwhile, since whatever replaces a file has checked the rows that it took.
func (t *tree) verify(ctx context.Context, files vfs.FS, dir string) error {
	tables, err := t.tableSizes()
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		err := cmp.Or(ctx.Err(), verifyTable(files, files.PathJoin(dir, name)))
		if errors.Is(err, fs.ErrNotExist) {
			if now, failed := t.tableSizes(); failed == nil && now[name] == 0 {
				continue
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return t.runs.Verify(ctx)
}

// tableSizes gives the size of each of Pebble's tables, by its name.
func (t *tree) tableSizes() (map[string]uint64, error) {
	levels, err := t.db.SSTables()
	sizes := map[string]uint64{}
	for _, table := range slices.Concat(levels...) {
		sizes[table.BackingSSTNum.String()+".sst"] += table.Size
	}
	return sizes, err
}
