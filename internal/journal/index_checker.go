package journal

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// IndexCheckerConfig is what an [IndexChecker] needs.
type IndexCheckerConfig struct {
	DB      disk.Reader
	Queue   *admission.Queue
	Indexes []app.Index
	Program uint64 // as in [Config]
	Index   Indexer
}

// IndexChecker runs a node's surveys. It surveys a replica ahead of time while another executable hosts the shard,
// so that queries need not wait when this node takes over. A session that finds no such survey makes its own.
type IndexChecker struct {
	IndexCheckerConfig
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	places  map[string]chan struct{} // by type, so that a slow function holds up no other type

	mu       sync.Mutex
	standbys map[ident.Shard]*standby
}

// standby is a replica that has been reviewed.
type standby struct {
	opening uint64
	surveys map[string]*survey // by type; none if this executable was the last to host
}

func (b *standby) stop() {
	for _, v := range b.surveys {
		v.stop()
	}
}

// NewIndexChecker makes one that knows of no replica yet.
func NewIndexChecker(config IndexCheckerConfig) *IndexChecker {
	c := &IndexChecker{IndexCheckerConfig: config, places: map[string]chan struct{}{}, standbys: map[ident.Shard]*standby{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	for _, x := range c.Indexes {
		c.places[x.Type] = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
	}
	return c
}

// Close ends all surveys. No session may be left.
func (c *IndexChecker) Close() {
	c.mu.Lock() // so that no review begins another
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
}

// Review begins and ends surveys. It takes all of the node's replicas, as they have been since the last review.
func (c *IndexChecker) Review(replicas []replication.Status) error {
	present := map[ident.Shard]bool{}
	for _, r := range replicas {
		if r.Shard == ident.Directory {
			continue
		}
		present[r.Shard] = true
		if err := c.review(r); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard := range c.standbys {
		if !present[shard] {
			c.drop(shard)
		}
	}
	return nil
}

func (c *IndexChecker) review(r replication.Status) error {
	types, err := c.typesToCheck(r.Range.Start)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil
	} else if b := c.standbys[r.Shard]; b != nil && b.opening == r.Opening && len(b.surveys) == len(types) {
		for _, v := range b.surveys {
			if r.Applied >= r.Commit {
				v.begin(false)
			}
		}
		return nil
	}
	c.drop(r.Shard)
	b := &standby{opening: r.Opening, surveys: map[string]*survey{}}
	for _, typ := range types {
		b.surveys[typ] = c.newSurvey(typ, slicesOf(r.Range))
	}
	c.standbys[r.Shard] = b
	return nil
}

// typesToCheck lists those of which another executable keeps one of this program's indexes. One slice stands for
// its shard, since nothing but a query's wait depends on the answer.
func (c *IndexChecker) typesToCheck(slice ident.Slice) (types []string, err error) {
	var catalog pb.Catalog
	if _, err := get(c.DB, sliceRowKey(kindSweep, slice, catalogName), &catalog); err != nil || catalog.Program == c.Program {
		return nil, err
	}
	for _, x := range c.Indexes {
		if keeps(&catalog, x.ID) && !slices.Contains(types, x.Type) {
			types = append(types, x.Type)
		}
	}
	return types, nil
}

func slicesOf(r ident.Range) (all []ident.Slice) {
	for slice := r.Start; slice < r.End; slice++ {
		all = append(all, slice)
	}
	return all
}

// drop needs the lock.
func (c *IndexChecker) drop(shard ident.Shard) {
	if b := c.standbys[shard]; b != nil {
		b.stop()
		delete(c.standbys, shard)
	}
}

// Unprepared reports whether queries might have to wait if this node were handed a shard now.
func (c *IndexChecker) Unprepared(shard ident.Shard) bool {
	if len(c.Indexes) == 0 || shard == ident.Directory {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.standbys[shard]
	if b == nil {
		return true
	}
	for _, v := range b.surveys {
		if !v.level() {
			return true
		}
	}
	return false
}

// following returns the surveys that must be told of an entry, before the disk has it. The checker may be nil.
func (c *IndexChecker) following(tx *replication.Tx, e *pb.Entry) map[string]*survey {
	if c == nil || len(c.Indexes) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.standbys[tx.Descriptor.Shard]
	if b == nil {
		return nil
	} else if b.opening != tx.Opening || e.Load != nil { // its rows change by other means than turns
		c.drop(tx.Descriptor.Shard)
		return nil
	}
	return b.surveys
}

// takeOver gives a session the surveys of its replica, which have seen every entry up to its fence. The checker may be nil.
func (c *IndexChecker) takeOver(shard ident.Shard) (surveys map[string]*survey) {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.standbys[shard]; b != nil {
		surveys, b.surveys = b.surveys, nil
	}
	return surveys
}
