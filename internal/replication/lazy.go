package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Nobody waits for a follower to apply a turn: reads go to the leader. Yet it learns of each commit
// from the next append, just when that append's fsync is what somebody does wait for. So it lets
// committed turns gather, and applies them together, with one wake-up and warm processor caches.

// Each time that lazyBytes have gathered over all of a node's replicas, the one that has waited longest is woken
// as background work.
// So an applier finds that much work, however many replicas there are, and they do not all take the processors
// at once. None waits beyond the next tick. For a failover that is a fraction of a millisecond's work in each shard.
const lazyBytes = 32 << 10

// lazyAppliers is the appliers that have work and have not been woken for it.
type lazyAppliers struct {
	mu     sync.Mutex
	asleep []chan struct{} // longest first
	bytes  int
}

func (l *lazyAppliers) add(q *admission.Queue, applier chan struct{}, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.asleep, applier) {
		l.asleep = append(l.asleep, applier)
	}
	for l.bytes += bytes; l.bytes >= lazyBytes && len(l.asleep) > 0; l.bytes -= lazyBytes {
		next := l.asleep[0]
		if zztrace.On('l') {
			time.AfterFunc(3*time.Millisecond, func() { q.Later(func() { wake.Up(next) }) })
		} else {
			q.Later(func() { wake.Up(next) })
		}
		l.asleep = slices.Delete(l.asleep, 0, 1)
	}
	l.bytes %= lazyBytes
}

func (l *lazyAppliers) wake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, applier := range l.asleep {
		wake.Up(applier)
	}
	l.asleep, l.bytes = l.asleep[:0], 0
}

// handToApplier takes entries that Raft says are committed.
func (g *group) handToApplier(m *raftpb.Message) {
	bytes := sizeOf(m.Entries)
	for _, e := range m.Entries {
		zztrace.Mark('C', uint64(g.shard), e.GetIndex(), 0)
	}
	g.toApply = append(g.toApply, m)
	g.applying += bytes
	if g.mayApplyLater(m.Entries) {
		g.store.lazy.add(g.store.Queue, g.applyWake, bytes)
	} else {
		wake.Up(g.applyWake)
	}
}

// mayApplyLater reports whether nothing can be waiting for these entries to be applied. A new
// leader may be, or a fetch, or the window. So may anyone for the directory, or for a change to the group itself.
func (g *group) mayApplyLater(entries []*raftpb.Entry) bool {
	return g.role == raft.StateFollower && g.endFetch == nil && g.applying < g.window() &&
		g.shard != ident.Directory && !slices.ContainsFunc(entries, concernsGroup)
}

// The numbers of Command.machine and Command.summed, in replication.proto. A command for the machine begins with one.
const machineField, summedField = 1, 130

// concernsGroup reports whether an entry may be anything but a command for the [Machine].
func concernsGroup(e *raftpb.Entry) bool {
	field, _, _ := protowire.ConsumeTag(e.Data)
	return e.GetType() != raftpb.EntryNormal || field != machineField && field != summedField
}
