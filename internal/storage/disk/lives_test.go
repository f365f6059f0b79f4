package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A replica writes its own rows and entries, as one does in replication, and knows what each of its steps left.
type replica struct {
	shard     ident.Shard
	random    *rand.Rand
	ingesting *sync.Mutex // shared, since calls of Ingest must not overlap
	steps     uint64
	history   []replicaState // from the last that is known to be durable
}

type replicaState struct {
	state
	first, next uint64 // of its entries
}

var replicaKinds = []byte{KindHead, kindInPebble, KindPartition, KindPartition + 1}

func (r *replica) rows(kind byte) Span {
	return Span{Start: []byte{kind, byte(r.shard)}, End: []byte{kind, byte(r.shard) + 1}}
}

func (r *replica) step(d *Disk) error {
	r.steps++
	now := r.history[len(r.history)-1]
	now.state = maps.Clone(now.state)
	b := d.DB.NewBatch()
	defer b.Close()
	dropEntries := func(lo, hi uint64) {
		b.DeleteEntries(r.shard, lo, hi)
		for i := max(lo, now.first); i < min(hi, now.next); i++ {
			delete(now.state, entryName(r.shard, i))
		}
	}
	dropRows := func(s Span) {
		b.DeleteSpan(s)
		maps.DeleteFunc(now.state, func(key string, _ uint64) bool { return s.Contains([]byte(key)) })
	}
	rows := r.rows(replicaKinds[r.random.IntN(len(replicaKinds))])
	save, durable := b.Commit, r.random.IntN(3) == 0
	if durable {
		save = func() error { return d.Sync(b) }
	}
	switch dice := r.random.IntN(100); {
	case dice < 45: // a new entry, at times in place of others
		index := now.next
		if dice < 5 {
			index -= r.random.Uint64N(index - now.first + 1)
		}
		b.SetEntry(r.shard, index, stampedEntry(r.steps, index, r.random.IntN(8000)))
		dropEntries(index+1, now.next)
		now.state[entryName(r.shard, index)], now.next = r.steps, index+1
	case dice < 50: // a truncation
		first := now.first + r.random.Uint64N(now.next-now.first+1)
		dropEntries(0, first)
		now.first = first
	case dice < 53: // an expiry or an erasure
		dropRows(rows)
		b.Purge(rows)
		b.Purge(EntrySpan(r.shard))
	case dice < 54: // a snapshot
		dropRows(rows)
		dropEntries(0, math.MaxUint64)
		now.state[string(rows.Start)], now.first = r.steps, now.next
		save, durable = func() error { return r.ingest(d, rows) }, true
	default: // applied rows
		for range 3 {
			key := append(slices.Clone(rows.Start), byte(r.random.IntN(10)))
			b.Set(key, stamped(r.steps, r.random.IntN(4000)))
			now.state[string(key)] = r.steps
		}
	}
	r.history = append(r.history, now)
	err := errors.Join(save(), d.Err())
	if durable && err == nil {
		r.history = []replicaState{now}
	}
	return err
}

func (r *replica) ingest(d *Disk, rows Span) error {
	r.ingesting.Lock()
	defer r.ingesting.Unlock()
	table, log := d.NewTable(), d.NewTable()
	return errors.Join(
		table.Set(rows.Start, stamped(r.steps, 0)), table.DeleteSpan(rows), table.Close(),
		log.DeleteSpan(EntrySpan(r.shard)), log.Close(), d.Ingest([]*Table{table, log}))
}

func (r *replica) read(s *Store) (state, error) {
	found := state{}
	for _, kind := range replicaKinds {
		it, err := s.NewIter(r.rows(kind))
		if err != nil {
			return nil, err
		}
		for ok := it.First(); ok; ok = it.Next() {
			if value, err := it.Value(); err == nil {
				found[string(it.Key())] = binary.BigEndian.Uint64(value)
			}
		}
		if err := it.Close(); err != nil {
			return nil, err
		}
	}
	entries := s.Entries(r.shard)
	defer entries.Close()
	return found, entries.Scan(0, func(value []byte) bool {
		found[entryName(r.shard, binary.BigEndian.Uint64(value[8:]))] = binary.BigEndian.Uint64(value)
		return true
	})
}

// run goes on from what a start has found, until the disk fails. What it finds must
// last from then on, for a replica acknowledges the entries that it starts with.
func (r *replica) run(t *testing.T, d *Disk) {
	for started := false; ; started = true {
		found, err := r.read(d.DB)
		if d.Err() != nil {
			return
		}
		at := slices.IndexFunc(r.history, func(s replicaState) bool { return maps.Equal(s.state, found) })
		if err != nil || at < 0 || started && !maps.Equal(found, r.history[len(r.history)-1].state) {
			t.Errorf("shard %d had synced\n%v\nand now holds\n%v\n%v", r.shard, r.history[0].state, found, err)
			d.Fail(errors.New("the test has failed"))
			return
		}
		if !started {
			r.history = r.history[at : at+1]
		}
		for range 20 {
			if r.step(d) != nil {
				return
			}
		}
	}
}

func purgeUntilFailure(d *Disk) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-d.Failed()
		cancel()
	}()
	for ; ctx.Err() == nil; runtime.Gosched() {
		if _, err := d.maintenance.purger.purge(ctx); ctx.Err() == nil {
			d.failStore(err)
		}
	}
}

// Replicas, checkpoints and purges race each other. Each life ends at some write, which may be
// one of its start, by a kill, a power cut or a full disk. The next goes on from what that left.
//
// The goroutines race for real, so a seed does not repeat a run. These two met a panic in a purge.
func TestNothingSyncedIsLostOverManyShortLives(t *testing.T) {
	for _, seed := range []uint64{9, 10} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { liveAndDie(t, seed) })
	}
}

func liveAndDie(t *testing.T, seed uint64) {
	random, files, ingesting := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), new(sync.Mutex)
	d := mustOpen(t, files)
	enrol(t, d)
	must(t, d.Close())
	var replicas []*replica
	for shard := range ident.Shard(4) {
		replicas = append(replicas, &replica{
			shard: shard, random: rand.New(rand.NewPCG(seed, uint64(shard)+1)), ingesting: ingesting, history: []replicaState{{state: state{}}},
		})
	}
	var failedStarts int
	var recycled atomic.Int64
	for life := 0; life < 100 && !t.Failed(); life++ {
		var writes atomic.Int64
		last, full := 1+random.Int64N([]int64{80, 1500}[random.IntN(2)]), random.IntN(3) == 0
		e := env.System(slog.New(slog.DiscardHandler))
		e.Metrics, e.FS = prometheus.NewRegistry(), inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, ".log") {
				recycled.Add(1)
			}
			if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
				return nil
			}
			switch n := writes.Add(1); {
			case n >= last && !full:
				return syscall.EIO
			case n >= last && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate):
				return syscall.ENOSPC
			}
			return nil
		}))
		d, err := Open(e, testDir, "n1", WithMemory(4<<20), WithSegments(32<<10))
		if err == nil {
			var running sync.WaitGroup
			for _, r := range replicas {
				running.Go(func() { r.run(t, d) })
			}
			if random.IntN(2) == 0 {
				purgeUntilFailure(d)
			}
			running.Wait()
			err = d.Err()
			_ = d.Close()
		} else {
			failedStarts++
		}
		if errors.Is(err, ErrCorrupt) || !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("life %d: %v", life, err)
		}
		if random.IntN(2) == 0 {
			files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
	}
	if t.Logf("%d starts failed, %d segments recycled", failedStarts, recycled.Load()); failedStarts == 0 || recycled.Load() == 0 {
		t.Error("no life ended in its start, or the log never came round")
	}
}

// A vouch ends a boot in the middle of a life. The disk still owns to the syncs that it made in it, then and after a restart.
func TestBugVouchOnARunningNodeDisownsItsSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := filled(t)
		var used []uint64
		check := func(d *Disk) {
			for _, n := range used {
				if d.Skipped(n) {
					t.Errorf("it disowns %d, by %v", n, d.Runs())
				}
			}
		}
		for _, start := range []func(*Disk){(*Disk).Trust, (*Disk).TrustUnproven, (*Disk).Trust, (*Disk).TrustVouched} {
			d := mustOpen(t, files)
			check(d)
			for _, trust := range []func(*Disk){start, (*Disk).TrustVouched} {
				before := d.Syncs()
				trust(d)
				for range 3 {
					must(t, put(d, "row", nil))
					used = append(used, d.Syncs())
				}
				if BootStart(d.Syncs()) > before && !d.Skipped(before+1<<20) {
					t.Errorf("it owns to what a copy may have used after %d, by %v", before, d.Runs())
				}
			}
			check(d)
			files = powerCut(files)
			must(t, d.Close())
		}
	})
}
