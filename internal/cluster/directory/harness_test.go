package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// These tests run real gossip, transport, disks and Raft under virtual time. In
// place of actors, the shards keep marks: a row for each slice that was marked.

const testGrace = 20 * time.Second

type marks struct{}

func markKey(s ident.Slice) []byte { return []byte{disk.KindJournal, byte(s >> 8), byte(s)} }

func (marks) Spans(d replication.Descriptor) []replication.Span {
	return []replication.Span{{Start: markKey(d.Range.Start), End: markKey(d.Range.End)}}
}

func (marks) Apply(tx *replication.Tx, key []byte) (any, error) {
	if tx.Descriptor.Range.Contains(ident.Slice(key[1])<<8 | ident.Slice(key[2])) {
		tx.Write.Set(key, tx.Meta)
	}
	commands, _ := binary.Uvarint(tx.Meta)
	tx.Meta = binary.AppendUvarint(nil, commands+1)
	return nil, nil
}

type testCluster struct {
	*testing.T
	net    *memnet.Net
	nodes  []*testNode
	lives  uint64
	marked []ident.Slice
}

// withCluster runs test beside n nodes that have founded nothing yet.
func withCluster(t *testing.T, n int, test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, net: memnet.New(1)}
		defer func() {
			if t.Failed() {
				c.showMoves()
			}
			for _, n := range c.nodes {
				n.kill()
			}
		}()
		for range n {
			c.add(fmt.Sprint("n", len(c.nodes)+1))
		}
		test(c)
	})
}

// withFounded runs test on a whole cluster of n nodes, with marks in every shard.
// It has 8 shards a node or more, above the default, so that many move at once.
func withFounded(t *testing.T, n int, test func(*testCluster)) {
	withCluster(t, n, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: n, Shards: 1 << bits.Len(uint(8*n-1))}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		test(c)
	})
}

func (c *testCluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) mustFail(err error, code api.Code) {
	c.Helper()
	if problem, ok := errors.AsType[*api.Error](err); !ok || problem.Code != code {
		c.Fatalf("got %v, want %s", err, code)
	}
}

func (c *testCluster) add(name string) *testNode {
	n := &testNode{c: c, name: name, ip: fmt.Sprint("10.0.0.", len(c.nodes)+1), fs: vfs.NewCrashableMem()}
	c.nodes = append(c.nodes, n)
	n.start()
	return n
}

func (c *testCluster) running() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.life == nil })
}

// await waits for check to pass, and returns how long that took.
func (c *testCluster) await(limit time.Duration, check func() error) time.Duration {
	c.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return time.Since(start)
		}
		if time.Since(start) > limit {
			c.Fatalf("after %v: %v", limit, err)
		}
	}
}

// awaitWhole waits until every running node sees the same healthy table at rest,
// and holds exactly the replicas that it lists, with all their marks.
func (c *testCluster) awaitWhole(limit time.Duration) time.Duration {
	c.Helper()
	return c.await(limit, func() error {
		nodes := c.running()
		for _, n := range nodes {
			if err := n.whole(versionOf(nodes[0].Table())); err != nil {
				return fmt.Errorf("%s: %w", n.name, err)
			}
		}
		return nil
	})
}

// showMoves logs each unfinished move, and every replica of its group.
func (c *testCluster) showMoves() {
	nodes := slices.DeleteFunc(c.running(), func(n *testNode) bool { return n.Table() == nil })
	if len(nodes) == 0 {
		return
	}
	t := nodes[0].Table()
	for s := range t.Groups {
		if s.Target == nil && s.SplitTo == 0 {
			continue
		}
		c.Logf("%+v, from %v to %v", *s, names(t, s.Replicas), names(t, s.Target))
		for _, n := range nodes {
			for _, r := range n.store.Replicas() {
				if r.Shard == s.ID || r.Range.Overlaps(s.Range) {
					c.Logf("  %s (%v) holds %+v", n.name, n.Self.ID, r)
				}
			}
		}
	}
}

// mark commits some marks in every shard.
func (c *testCluster) mark() {
	c.Helper()
	for s := ident.Slice(len(c.marked) % 61); s < ident.Slices; s += 61 {
		c.await(15*time.Second, func() error {
			for _, n := range c.running() {
				if l := n.leading(s); l != nil {
					_, err := l.Commit(c.Context(), markKey(s))
					return err
				}
			}
			return fmt.Errorf("nobody leads slice %d", s)
		})
		c.marked = append(c.marked, s)
	}
}

func (c *testCluster) directoryLeader() (leader *testNode) {
	c.Helper()
	c.await(15*time.Second, func() error {
		for _, leader = range c.running() {
			if leader.controller.Load() != nil {
				return nil
			}
		}
		return errors.New("the directory has no leader")
	})
	return leader
}

type testNode struct {
	*life    // nil while it is down
	c        *testCluster
	name, ip string
	fs       *vfs.MemFS
	small    atomic.Bool // its disk has no room for a rebuild beside a store that was set aside

	slowSetAside atomic.Bool // files that were set aside take time to open
	slowSyncs    atomic.Bool // so does each sync of the write-ahead log
}

// A life is one run of a node, wired much as package node does it.
type life struct {
	*Directory
	active  atomic.Bool
	unfit   atomic.Bool // as while its lease has yet to be renewed
	leads   sync.Map    // of *replication.Lead
	stopped func()
}

func (n *testNode) start() {
	c := n.c
	c.lives++
	e := env.Env{
		Now: time.Now, Rand: env.Seeded(1, c.lives), Net: c.net.Host(n.ip), FS: errorfs.Wrap(tight{memdisk.Mount(n.fs), n}, errorfs.InjectorFunc(n.delay)), Metrics: prometheus.NewRegistry(),
		Log: slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", n.name),
	}
	d, err := disk.Open(e, "data", n.name)
	c.must(err)
	d.Trust()
	self := membership.Member{
		ID: d.Node(), Cluster: d.Remembered(), SetAside: d.Cluster() != d.Remembered(),
		Name: n.name, Addr: n.ip + ":7000", Machine: n.ip, Version: 1,
	}

	l := new(life)
	t, err := transport.New(transport.Config{Env: e, Listen: n.ip + ":7001", Self: d.Node(), Cluster: d.Remembered, Resolve: l.resolve,
		History: func() ident.History { return l.History() }})
	c.must(err)
	l.Directory, err = New(Config{Env: e, Disk: d, Transport: t, Self: self, RepairAfter: testGrace})
	c.must(err)
	m, err := membership.Start(membership.Config{
		Env: e, Self: self, Listen: self.Addr, Join: []string{"10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000"},
		Stamp: func() membership.Stamp { return membership.Stamp{Table: versionOf(l.Table())} },
		Heard: func(from ident.Node, s membership.Stamp) {
			l.Heard(from, s.Table)
			l.Sighted(from, s.History, s.Halted)
		},
	})
	c.must(err)
	store := replication.New(replication.Config{Env: e, Disk: d, Transport: t, Advisor: l, Directory: Machine{}, Actors: marks{},
		OnLead: func(lead *replication.Lead) {
			l.leads.Store(lead, nil)
			defer l.leads.Delete(lead)
			l.Lead(lead)
		}})
	l.Start(m, store)
	t.Start()

	ctx, cancel := context.WithCancel(context.Background())
	var supervising sync.WaitGroup
	supervising.Go(func() {
		for ok := true; ok; ok = pause(ctx, 100*time.Millisecond, l.Changed(), m.Changed()) {
			if l.Table() != nil && !l.active.Load() {
				d.Fail(store.Start())
				l.active.Store(true)
			}
			m.SetWilling(l.Fit())
		}
	})
	l.stopped = func() {
		cancel()
		supervising.Wait()
		t.Close()
		l.Close()
		store.Close()
		m.Close()
		_ = d.Close()
	}
	n.life = l
}

func (n *testNode) delay(op errorfs.Op) error {
	if op.Kind == errorfs.OpOpen && n.slowSetAside.Load() && strings.Contains(op.Path, "set-aside") {
		time.Sleep(time.Millisecond)
	}
	if op.Kind == errorfs.OpFileSyncData && n.slowSyncs.Load() {
		time.Sleep(200 * time.Millisecond)
	}
	return nil
}

// kill is a crash that loses unsynced writes.
func (n *testNode) kill() {
	if n.life != nil {
		n.c.net.Crash(n.ip)
		n.fs = memdisk.CrashClone(n.fs, vfs.CrashCloneCfg{})
		n.stopped()
		n.life = nil
	}
}

// wipe restarts the node with an empty disk.
func (n *testNode) wipe() {
	n.kill()
	n.fs = vfs.NewCrashableMem()
	n.start()
}

func (l *life) Fit() bool                 { return l.active.Load() && l.members.InMajority() && !l.unfit.Load() }
func (l *life) Willing(n ident.Node) bool { return l.members.View().Willing(n) }

func (l *life) Preference(id ident.Shard) []ident.Node {
	if s := l.Table().Shard(id); s != nil {
		return s.Preference()
	}
	return nil
}

func (l *life) resolve(n ident.Node) (string, bool) {
	m, ok := l.members.View().Member(n)
	if t := l.Table(); !ok && t != nil && t.Seated(n) {
		m.Addr, ok = t.Member(n).Addr, true
	}
	return membership.TransportAddr(m.Addr), ok
}

func (l *life) leading(s ident.Slice) *replication.Lead {
	for key := range l.leads.Range {
		if lead := key.(*replication.Lead); !lead.Over() && lead.Descriptor().Range.Contains(s) {
			return lead
		}
	}
	return nil
}

func (n *testNode) whole(version uint64) error {
	t, status := n.Table(), n.Status()
	if t != nil && len(t.Members) == 2 || status.OneReplica { // the status never counts zero there, since no node can be spared
		view := n.members.View()
		status.Shards = countShards(t, view, status.InMajority, func(id ident.Node) bool { return nearlyFull(view, id) })
	}
	switch {
	case t == nil || !t.Seated(n.Self.ID) || !status.InMajority:
		return fmt.Errorf("not in the majority: %s", status.Waiting)
	case t.Version != version:
		return fmt.Errorf("has version %d, not %d", t.Version, version)
	case status.Shards != api.ShardCounts{Total: len(t.Shards)} || t.Directory.Target != nil:
		return fmt.Errorf("sees %+v, and the directory as %+v", status.Shards, t.Directory)
	}
	absent := n.absences.observe(t, n.members.View())
	if rows := placement.Plan(t, placement.Outlook{Absent: absent, Grace: testGrace, Moves: 1}); !rows.Empty() {
		return fmt.Errorf("would still change %d shards", len(rows.Shards))
	}

	held := make(map[ident.Shard]replication.Status)
	for _, r := range n.store.Replicas() {
		held[r.Shard] = r
	}
	for s := range t.Groups {
		r, ok := held[s.ID]
		if ok != s.Involves(n.Self.ID) || ok && (r.Generation != s.Generation || r.Leader != s.Replicas[0]) {
			return fmt.Errorf("holds %+v, but the table has %+v", r, *s)
		}
	}
	if remnants, err := n.store.Remnants(); len(remnants) > 0 || err != nil {
		return fmt.Errorf("holds the remnants %+v, %v", remnants, err)
	}
	for _, s := range n.c.marked {
		_, closer, err := n.Disk.DB.Get(markKey(s))
		if err == nil {
			_ = closer.Close()
		}
		if (err == nil) != t.Locate(s).Involves(n.Self.ID) {
			return fmt.Errorf("the mark of slice %d in %v: %v", s, t.Locate(s), err)
		}
	}
	return nil
}
