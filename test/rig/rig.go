// Package rig runs the lower half of some nodes (disk, transport, replication)
// under testing/synctest, with the test standing in for gossip and the directory.
// It is for tests that need a real replicated log and a hand on who leads it.
package rig

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Shard is the one shard that a rig starts with. It covers every slice.
const Shard ident.Shard = 1

// Config describes a rig.
type Config struct {
	Nodes, Replicas int // the shard starts on the first Replicas nodes
	Machine         replication.Machine
	Directory       replication.Machine // unless nil, those nodes have the directory's group too
	Tune            func(*replication.Config)
	StoreMemory     int64                // 32 MiB if zero; half of it is for write buffers
	SegmentBytes    int64                // of the log; by the memory if zero
	RoundTrip       func() time.Duration // as gossip would measure it; nil for a fast network
}

// Rig is some nodes and their network.
type Rig struct {
	Config
	Net   *memnet.Net
	Nodes []*Node
	t     testing.TB

	mu         sync.Mutex
	preference []ident.Node
}

// Node is one machine. Env, Disk and Store are those of its latest start.
type Node struct {
	ID    ident.Node
	IP    string
	FS    *vfs.MemFS
	Env   env.Env
	Disk  *disk.Disk
	Store *replication.Store
	// Generation is what the hypervisor says: see [env.Env.Generation].
	Generation atomic.Uint64

	rig             *Rig
	transport       *transport.Transport
	syncDelay       atomic.Int64
	compactionDelay atomic.Int64
	flushDelay      atomic.Int64
	stagingDelay    atomic.Int64
	bytesPerSecond  atomic.Int64
	leads           map[ident.Shard]*replication.Lead // guarded by rig.mu
}

// New starts a rig, which stops when the test ends.
func New(t testing.TB, c Config) *Rig {
	r := &Rig{Config: c, Net: memnet.New(1), t: t}
	for i := range c.Nodes {
		n := &Node{IP: fmt.Sprintf("10.0.0.%d", i+1), FS: vfs.NewCrashableMem(), rig: r}
		n.open()
		n.ID = n.Disk.Node()
		r.Nodes = append(r.Nodes, n)
	}
	founders := IDs(r.Nodes[:c.Replicas]...)
	r.preference = founders
	for i, n := range r.Nodes {
		b := n.Disk.DB.NewBatch()
		if i < c.Replicas {
			r.Must(replication.Found(b, replication.NewDescriptor(Shard, ident.Range{End: ident.Slices}, founders)))
		}
		if i < c.Replicas && c.Directory != nil {
			r.Must(replication.Found(b, replication.NewDescriptor(ident.Directory, ident.Range{}, founders)))
		}
		r.Must(n.Disk.Enrol(b, 1))
		r.Must(b.Close())
		n.run()
	}
	t.Cleanup(func() {
		for _, n := range r.Nodes {
			n.stop()
		}
	})
	return r
}

// IDs lists the nodes' identities.
func IDs(nodes ...*Node) (ids []ident.Node) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

// Must fails the test on an error.
func (r *Rig) Must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// Await fails the test unless cond comes true within a minute of virtual time.
func (r *Rig) Await(what string, cond func() bool) {
	r.t.Helper()
	for start := time.Now(); !cond(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			r.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// Favour has gossip choose n.
func (r *Rig) Favour(n *Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.preference = []ident.Node{n.ID}
}

// Prefer has gossip choose n, and waits until it leads the shard.
func (r *Rig) Prefer(n *Node, shard ident.Shard) *replication.Lead {
	r.t.Helper()
	r.Favour(n)
	_, lead := r.Leader(shard, n)
	return lead
}

// Leader waits until one of the nodes, or of all if none is given, leads the shard.
func (r *Rig) Leader(shard ident.Shard, among ...*Node) (leader *Node, lead *replication.Lead) {
	r.t.Helper()
	if among == nil {
		among = r.Nodes
	}
	r.Await("a leader", func() bool {
		i := slices.IndexFunc(among, func(n *Node) bool { lead = n.Lead(shard); return lead != nil })
		if i >= 0 {
			leader = among[i]
		}
		return i >= 0
	})
	return leader, lead
}

// Isolate cuts a node off from all others, until Net.Heal.
func (r *Rig) Isolate(n *Node) {
	for _, other := range r.Nodes {
		if other != n {
			r.Net.Cut([]string{n.IP}, []string{other.IP})
		}
	}
}

// Lead is the node's Lead of a shard, or nil if it has none now.
func (n *Node) Lead(shard ident.Shard) *replication.Lead {
	n.rig.mu.Lock()
	defer n.rig.mu.Unlock()
	if l := n.leads[shard]; l != nil && !l.Over() {
		return l
	}
	return nil
}

// Crash cuts the node's power: its disk keeps only what was synced.
func (n *Node) Crash() {
	n.rig.Net.Crash(n.IP)
	survives := memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{})
	n.stop()
	n.FS = survives
}

// Restart starts a node that has crashed, on whatever FS now is.
func (n *Node) Restart() {
	n.open()
	n.Disk.Trust()
	n.run()
}

// Reboot is Restart for a disk that cannot prove that it has all its writes.
func (n *Node) Reboot() {
	for _, peer := range n.rig.Nodes {
		peer.Disk.Announce(n.ID) // as its witness would, by asking
	}
	n.RebootUnseen()
}

// RebootUnseen is Reboot, but no peer is asked as the node starts.
func (n *Node) RebootUnseen() { n.boot((*disk.Disk).TrustUnproven) }

// RebootVouched is RebootUnseen, with an operator's word for the disk and for its replicas.
func (n *Node) RebootVouched() {
	n.boot((*disk.Disk).TrustVouched)
	n.Store.Vouch()
}

func (n *Node) boot(trust func(*disk.Disk)) {
	n.open()
	trust(n.Disk)
	b := n.Disk.DB.NewBatch()
	defer b.Close()
	n.rig.Must(n.Disk.Sync(b))
	n.run()
}

// DelaySyncs makes each sync of the node's write-ahead log take that long.
//
// A flush waits for such a sync. If the write buffers fill meanwhile, a second writer waits for a mutex of
// Pebble's, and virtual time stops for good. A test that writes megabytes must raise [Config.StoreMemory].
func (n *Node) DelaySyncs(d time.Duration) { n.syncDelay.Store(int64(d)) }

// DelayCompactions makes each file that a compaction or a merge of runs writes take that long.
func (n *Node) DelayCompactions(d time.Duration) { n.compactionDelay.Store(int64(d)) }

// DelayFlushes makes each file of a flush take that long.
func (n *Node) DelayFlushes(d time.Duration) { n.flushDelay.Store(int64(d)) }

// DelayStaging makes each file of a snapshot take that long.
func (n *Node) DelayStaging(d time.Duration) { n.stagingDelay.Store(int64(d)) }

type slowTables struct {
	vfs.FS
	node *Node
}

func (s slowTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" || category == runs.Rewriting {
		time.Sleep(time.Duration(s.node.compactionDelay.Load()))
	} else if category == "flush" {
		time.Sleep(time.Duration(s.node.flushDelay.Load()))
	} else if category == disk.Receiving && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, runs.Suffix)) {
		time.Sleep(time.Duration(s.node.stagingDelay.Load()))
	}
	return s.FS.Create(name, category)
}

func (n *Node) delay(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileSyncData {
		time.Sleep(time.Duration(n.syncDelay.Load()))
	}
	return nil
}

// Metric reads one of the node's counters or gauges, summed over its labels.
func (n *Node) Metric(name string) (sum float64) {
	families, err := n.Env.Metrics.Gather()
	n.rig.Must(err)
	for _, f := range families {
		if f.GetName() == name {
			for _, m := range f.Metric {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
			return sum
		}
	}
	n.rig.t.Fatalf("no metric %s", name)
	return 0
}

func (n *Node) open() {
	r := n.rig
	n.Env = env.Env{
		Now: time.Now, Rand: env.Seeded(1, uint64(n.IP[len(n.IP)-1])), Net: narrowNet{r.Net.Host(n.IP), n}, FS: slowTables{errorfs.Wrap(memdisk.Mount(n.FS), errorfs.InjectorFunc(n.delay)), n},
		Log:     slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("node", n.IP),
		Metrics: prometheus.NewRegistry(), Generation: n.Generation.Load,
	}
	var err error
	memory := cmp.Or(r.StoreMemory, 32<<20)
	n.Disk, err = disk.Open(n.Env, "/data", n.IP, disk.WithMemory(memory), disk.WithSegments(r.SegmentBytes))
	r.Must(err)
}

func (n *Node) run() {
	r := n.rig
	var err error
	n.transport, err = transport.New(transport.Config{
		Env: n.Env, Listen: n.IP + ":7001", Self: n.ID, Cluster: n.Disk.Cluster, RoundTrip: r.RoundTrip,
		Resolve: func(id ident.Node) (string, bool) {
			i := slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.ID == id })
			return r.Nodes[max(i, 0)].IP + ":7001", i >= 0
		},
	})
	r.Must(err)
	c := replication.Config{
		Env: n.Env, Disk: n.Disk, Transport: n.transport, Advisor: advisor{r}, Actors: r.Machine, Directory: r.Directory,
		Roster: func() []ident.Node { return IDs(r.Nodes...) },
		OnLead: func(l *replication.Lead) {
			shard := l.Descriptor().Shard
			r.mu.Lock()
			defer r.mu.Unlock()
			if n.leads == nil {
				n.leads = map[ident.Shard]*replication.Lead{}
			}
			if !l.Over() {
				n.leads[shard] = l
			}
		},
	}
	if r.Tune != nil {
		r.Tune(&c)
	}
	n.Store = replication.New(c)
	n.transport.Start()
	r.Must(n.Store.Start())
}

func (n *Node) stop() {
	if n.Store != nil {
		n.Store.Close()
		n.transport.Close()
		// A node waits for its hosts' goroutines before it closes the disk. Here they are the test's,
		// and virtual time moves on only once they have seen that their sessions are over.
		time.Sleep(time.Nanosecond)
		_ = n.Disk.Close() // a test may have failed the disk on purpose
		n.Store = nil
	}
}

// advisor is gossip that never notices a failure, which leaves all to Raft.
type advisor struct{ *Rig }

func (advisor) Fit() bool { return true }

func (advisor) Willing(ident.Node) bool { return true }

func (a advisor) Preference(ident.Shard) []ident.Node {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.preference
}
