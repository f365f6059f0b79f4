package disk

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

const (
	// The runs' cache is this part of the store's memory.
	runsCachePart = 3
	// segmentsPerRunFile makes a file half a write buffer. A merge then needs less than half of the reserve.
	segmentsPerRunFile = 2
	// Merges take about a tenth of a saturated node. This leaves them over twice that.
	coresPerMerger = 4

	// Each save of the runs' list costs Pebble a table and some fsyncs, so it waits
	// this long for a flush to take it along, unless a write buffer's worth has been rewritten.
	saveRunsAfter = 5 * time.Second
)

func (d *Disk) runsConfig(memory, segmentBytes int64) runs.Config {
	return runs.Config{
		FS: d.guard, Dir: d.folder.store,
		FileBytes: segmentsPerRunFile * segmentBytes, CacheBytes: memory / runsCachePart, OpenFiles: readFiles(d.env.Files),
		Mergers: max(1, min(runtime.GOMAXPROCS(0)/coresPerMerger, int(memory/compactionMemory/2))),
		Seed:    func() uint64 { return xxhash.Sum64(d.DB.segments.Secret[:]) },
		Applied: func() int64 { return int64(d.DB.log.Written()) },
		Damaged: func(err error) { d.Fail(fmt.Errorf("%w: %w", ErrCorrupt, err)) },
	}
}

// merger does the runs' background work.
type merger struct {
	tree     *tree
	space    *space
	reshaped chan<- struct{} // see [debt]
	compact  func(context.Context, Span) error
}

// run returns when the disk fails or ctx ends, which only its closing or failure may do.
func (m merger) run(ctx context.Context) {
	for ctx.Err() == nil && m.space.failure.Err() == nil {
		room, pinned := m.room(), m.tree.pinned()
		worked, err := m.step(ctx, room)
		if wake.Up(m.reshaped); !worked && err == nil {
			err = m.rest(ctx, pinned)
		}
		if ctx.Err() == nil {
			m.space.failure.failStore(err)
		}
	}
}

func (m merger) step(ctx context.Context, room runs.Room) (worked bool, err error) {
	if m.mustSave(room) {
		return true, m.tree.saveRuns()
	}
	return m.tree.runs.Step(ctx, room)
}

// adopt moves the rows beneath into the runs. It is apart from the merges, which must not wait for a compaction that lacks room.
func (m merger) adopt(ctx context.Context) {
	for ctx.Err() == nil && m.space.failure.Err() == nil && m.tree.beneath() {
		if room := m.room(); !m.mayAdopt(room) {
			wake.After(ctx, saveRunsAfter)
		} else if err := m.adoptFile(ctx, room); ctx.Err() == nil {
			m.space.failure.failStore(err)
		}
	}
}

func (m merger) adoptFile(ctx context.Context, room runs.Room) error {
	adopted, more, err := m.tree.adopt(ctx)
	wake.Up(m.tree.stirred)
	var dead []Span // Pebble may take long to drop these by itself, since nothing more is written there
	if !more {
		dead = runKinds
	} else if room.Short && adopted.End != nil {
		dead = []Span{adopted}
	}
	for _, s := range dead {
		if err == nil {
			err = m.compact(ctx, s)
		}
	}
	return err
}

// mayAdopt lets the adoption go on within the reserve, since each step frees as much as it writes.
// But under a snapshot there must be room for a second copy of all.
func (m merger) mayAdopt(room runs.Room) bool {
	if m.tree.pinned() {
		return uint64(room.Lasting) >= m.tree.db.Metrics().Table.Local.LiveSize
	}
	return uint64(room.Bytes) >= m.space.buffer
}

func (m merger) mustSave(room runs.Room) bool {
	unsaved := uint64(m.tree.runs.Unsaved())
	return unsaved >= m.space.buffer || unsaved > 0 && room.Short
}

func (m merger) rest(ctx context.Context, pinned bool) error {
	var due <-chan time.Time
	if m.tree.runs.Unsaved() > 0 || pinned || m.tree.pinned() {
		due = time.After(saveRunsAfter)
	}
	select {
	case <-due:
		return m.tree.saveRuns()
	case <-m.tree.stirred:
	case <-ctx.Done():
	}
	return nil
}

// room allows a step half of what is free, since it writes before it frees, and a full disk stops the node.
// A snapshot may be open for hours and keeps every file that it saw, so what replaces those must not bring the disk near its reserve.
func (m merger) room() runs.Room {
	copying := uint64(m.space.spending.copying.Load()) // first, or a write that ends in between would count in neither
	usage, err := m.space.spare()
	if err != nil {
		return runs.Room{Bytes: math.MaxInt64, Lasting: math.MaxInt64}
	}
	free, reserve := usage.AvailBytes-min(usage.AvailBytes, copying), reserveOf(usage, m.space.buffer)
	return runs.Room{
		Bytes: int64(free / 2), Lasting: int64(free-min(free, reserve/4*5)) / 2,
		Short: usage.AvailBytes < 2*reserve, Pressed: nearReserve(usage, m.space.buffer),
	}
}

// mayPurge reports whether there is room for a file, which under a snapshot may free none.
func (m merger) mayPurge(room runs.Room) bool {
	if m.tree.pinned() {
		return room.Lasting >= int64(m.space.buffer/2)
	}
	return room.Bytes >= int64(m.space.buffer/2)
}

// purge first waits for the adoption, since a run may hide a row beneath that Pebble takes to be live.
func (m merger) purge(ctx context.Context, spans []Span) error {
	var ours []runs.Span
	for _, s := range spans {
		ours = append(ours, runs.Span(s))
	}
	err := m.tree.runs.Purge(ctx, ours, func() error {
		for {
			switch room := m.room(); {
			case m.mustSave(room):
				if err := m.tree.saveRuns(); err != nil {
					return err
				}
			case !m.tree.beneath() && m.mayPurge(room):
				return nil
			case !wake.After(ctx, time.Second):
				return ctx.Err()
			}
		}
	})
	if err != nil {
		return err
	}
	return m.tree.saveRuns()
}
