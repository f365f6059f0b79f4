package witness

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/witness/witnesspb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memmap"
)

// world is a cluster of nothing but disks and witnesses. The first three nodes
// share its only shard.
type world struct {
	t     *testing.T
	nodes []*node

	mu    sync.Mutex
	table *placement.Table
	// carry, if set, stands for the network. It may deliver a note any number of times, at any time.
	carry func(deliver func())
}

type node struct {
	world *world
	name  string
	files *vfs.MemFS
	// memory has its page. Without one, every start is after a reboot.
	memory *memmap.Machine
	hook   errorfs.InjectorFunc // if set, runs before each operation on its files
	behind time.Duration        // its clock, from its next start
	// While it runs; guarded by world.mu.
	disk    *disk.Disk
	witness *Witness
	mute    bool // gossip sees it, but notes to it are lost
	stop    func()
}

// run founds a cluster of that size in which all have heard from all, and runs the story.
func run(t *testing.T, size int, story func(w *world, n []*node)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t}
		var rows placement.Rows
		var replicas []ident.Node
		for i := range size {
			n := &node{world: w, name: fmt.Sprint("n", i), files: vfs.NewCrashableMem()}
			w.nodes = append(w.nodes, n)
			n.start()
			b := n.disk.DB.NewBatch()
			w.must(errors.Join(n.disk.Enrol(b, 1), b.Close()))
			rows.Members = append(rows.Members, placement.Member{ID: n.disk.Node(), Name: n.name, Seat: i, Admitted: 1})
			replicas = append(replicas, n.disk.Node())
		}
		rows.Shards = []placement.Shard{{ID: 1, Replicas: replicas[:min(3, size)]}}
		w.amend(rows)
		defer func() { stop(w.nodes...) }()
		w.gossip()
		story(w, w.nodes)
	})
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) amend(rows placement.Rows) {
	w.mu.Lock()
	defer w.mu.Unlock()
	version := uint64(1)
	if w.table != nil {
		version += w.table.Version
	}
	w.table = w.table.With(version, rows)
}

// gossip has each running node hear the stamp of every other.
func (w *world) gossip() {
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			if from != to && from.disk != nil && to.disk != nil {
				to.disk.Glimpse(from.disk.Node(), from.witness.Stamp())
			}
		}
	}
}

func (n *node) start() {
	w := n.world
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS, e.Map = n.files, nil
	behind := n.behind
	e.Now = func() time.Time { return time.Now().Add(-behind) }
	if n.hook != nil {
		e.FS = errorfs.Wrap(n.files, n.hook)
	}
	if n.memory != nil {
		e.Map = n.memory.Process()
	}
	d, err := disk.Open(e, "/data", n.name, disk.WithMemory(4<<20), disk.WithPage("/run/page"))
	w.must(err)
	w.mu.Lock()
	defer w.mu.Unlock()
	n.disk = d
	n.witness = New(Config{Env: e, Disk: d, Send: func(to ident.Node, note []byte) { w.pass(d.Node(), to, note) }, Table: w.currentTable, Alive: w.alive})
	ctx, cancel := context.WithCancel(context.Background())
	var checking sync.WaitGroup
	check := n.witness.Check
	checking.Go(func() { check(ctx) })
	n.stop = func() {
		cancel()
		checking.Wait()
		w.mu.Lock()
		n.disk, n.stop = nil, nil
		w.mu.Unlock()
		w.must(d.Close())
	}
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		if n.stop != nil {
			n.stop()
		}
	}
}

func (w *world) currentTable() *placement.Table {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.table
}

func (w *world) alive() map[ident.Node]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	names := map[ident.Node]string{}
	for _, n := range w.nodes {
		if n.disk != nil {
			names[n.disk.Node()] = n.name
		}
	}
	return names
}

// pass takes a note to whichever life of its receiver is running when it arrives.
func (w *world) pass(from, to ident.Node, note []byte) {
	deliver := func() {
		var receiver *Witness
		w.mu.Lock()
		for _, n := range w.nodes {
			if n.disk != nil && n.disk.Node() == to && !n.mute {
				receiver = n.witness
			}
		}
		w.mu.Unlock()
		if receiver == nil {
			return
		}
		if reply := receiver.Noted(from, note); reply != nil {
			w.pass(to, from, reply)
		}
	}
	w.mu.Lock()
	carry := w.carry
	w.mu.Unlock()
	if carry == nil {
		deliver()
	} else {
		carry(deliver)
	}
}

func (w *world) setCarry(carry func(deliver func())) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.carry = carry
}

func (n *node) setMute(mute bool) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	n.mute = mute
}

// write makes one synced write, which these peers hear of.
func (n *node) write(heardBy ...*node) {
	b := n.disk.DB.NewBatch()
	n.world.must(errors.Join(n.disk.Sync(b), b.Close()))
	for _, peer := range heardBy {
		peer.disk.Witness(n.disk.Node(), n.disk.Syncs())
	}
}

// age stops the node, on a copy of its disk from before a write that these peers heard of.
func (n *node) age(heardBy ...*node) {
	old := n.files.CrashClone(vfs.CrashCloneCfg{})
	n.write(heardBy...)
	n.stop()
	n.files = old
}

// wipe starts a node that is stopped on an empty disk.
func (n *node) wipe() {
	n.files = vfs.NewCrashableMem()
	n.start()
}

// is checks the verdict after a second: "trusted", "stale", or words of the reason for waiting.
func (n *node) is(want string) {
	n.world.t.Helper()
	time.Sleep(time.Second)
	synctest.Wait()
	got := n.witness.Waiting()
	if errors.Is(n.disk.Err(), disk.ErrStale) {
		got = "stale"
	} else if got == "" {
		got = "trusted"
	}
	if !strings.Contains(got, want) {
		n.world.t.Fatalf("%s: got %q, want %q", n.name, got, want)
	}
}

func TestCurrentDiskIsTrustedWithoutDelay(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		n[0].write(n[1])
		n[0].write() // nobody heard of this one
		stop(n[0])
		start(n[0])
		if synctest.Wait(); !n[0].disk.Trusted() {
			t.Fatal(n[0].witness.Waiting())
		}
	})
}

func TestOneWitnessConvictsAnOldCopy(t *testing.T) {
	run(t, 5, func(w *world, n []*node) {
		n[0].age(n[2])
		start(n[0])
		n[0].is("stale")
	})
}

func TestOnThreeNodesItTakesBothOthers(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		n[0].age(n[2])
		stop(n[2])
		start(n[0])
		n[0].is("none yet from n2")
		start(n[2])
		n[2].is("trusted")
		n[0].is("stale")
	})
}

func TestReplicaPeerIsAwaitedWhileItSeemsAlive(t *testing.T) {
	run(t, 5, func(w *world, n []*node) {
		n[2].setMute(true)
		stop(n[0])
		start(n[0])
		n[0].is("shares shards with n2")
		stop(n[2])
		n[0].is("trusted")
	})
}

func TestWholeClusterRestarts(t *testing.T) {
	for size := 1; size <= 5; size++ {
		run(t, size, func(w *world, n []*node) {
			stop(n...)
			start(n...)
			for _, n := range n {
				n.is("trusted")
			}
		})
	}
}

func TestStaleDiskStaysAsWitnessForASlowPeer(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		n[0].age(n[1])
		stop(n...)
		start(n[0], n[1])
		n[0].is("will be rebuilt once a majority")
		if n[0].witness.Vouch() == nil {
			t.Fatal("an operator could vouch against the evidence")
		}
		start(n[2])
		n[2].is("trusted")
		n[1].is("trusted")
		n[0].is("stale")
	})
}

func TestOldCopyCannotMakeItsOwnWitness(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		n[0].age(n[2])
		stop(n[2])
		n[2].wipe() // the only one who knew
		start(n[0])
		w.gossip()
		n[0].is("none yet from n2")
		w.must(n[0].witness.Vouch())
		n[0].is("trusted")
	})
}

func TestOldCopyCannotCountPastTheEvidence(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		n[0].age(n[2])
		stop(n[1], n[2])
		for range 3 {
			start(n[0])
			n[0].write()
			stop(n[0])
		}
		start(n...)
		n[0].is("stale")
	})
}

func TestReplacementThatHeardTheNodeCounts(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		stop(n[2])
		n[2].wipe()
		w.gossip()
		stop(n[0])
		start(n[0])
		n[0].is("trusted")
	})
}

func TestRetiredIdentityIsNeverTrusted(t *testing.T) {
	run(t, 3, func(w *world, n []*node) {
		retired := *w.currentTable().Member(n[0].disk.Node())
		retired.State = placement.Retired
		stop(n...)
		w.amend(placement.Rows{Members: []placement.Member{retired}})
		start(n...)
		n[0].is("no seat")
	})
}

func TestWhoseSilenceIsARecord(t *testing.T) {
	table := (*placement.Table)(nil).With(5, placement.Rows{Members: []placement.Member{
		{ID: 1, Name: "me", Admitted: 3}, {ID: 2, Name: "elder", Seat: 1, Admitted: 1}, {ID: 3, Name: "junior", Seat: 2, Admitted: 4},
	}})
	silent := &witnesspb.Testimony{}
	for _, c := range []struct {
		elder, junior *witnesspb.Testimony
		want          string
	}{
		{silent, nil, "has 1, none yet from junior"},
		{nil, silent, "has 0, none yet from elder"}, // a junior's silence is no record
		{silent, silent, ""},                        // but it will never have one, so it is not waited for
		{silent, &witnesspb.Testimony{Mark: 1, Table: 6}, "current roster"},
		{silent, &witnesspb.Testimony{Mark: 1}, ""},
	} {
		e := evidence{self: 1, syncs: 1, peers: map[ident.Node]*peer{
			2: {name: "elder", said: c.elder}, 3: {name: "junior", said: c.junior},
		}}
		if got := e.lacking(table, nil); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("with %v and %v lacking %q, want %q", c.elder, c.junior, got, c.want)
		}
	}
}

func FuzzNote(f *testing.F) {
	f.Add(codec.Encode(&witnesspb.Note{Nonce: 7, Testimony: &witnesspb.Testimony{Mark: 9, Table: 1, Standing: witnesspb.Standing_STANDING_STALE}}))
	f.Add(codec.Encode(&witnesspb.Note{Nonce: 8, Testimony: &witnesspb.Testimony{Mark: 9, Table: 1}}))
	f.Add(codec.Encode(&witnesspb.Note{Nonce: 7}))  // a question
	f.Add([]byte("00!\b\x06\x90\x13A\x12\xd6\xeb")) // a question with a claim, which the disk must record
	f.Add([]byte{0xff})
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS = vfs.NewMem()
	d, err := disk.Open(e, "/data", "a", disk.WithMemory(4<<20))
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = d.Close() })
	table := (*placement.Table)(nil).With(1, placement.Rows{Members: []placement.Member{{ID: 1, Name: "a"}, {ID: 2, Name: "b", Seat: 1}}})
	f.Fuzz(func(t *testing.T, packet []byte) {
		var note witnesspb.Note
		answer := note.UnmarshalVT(packet) == nil && note.Testimony != nil && note.Nonce == 7
		w := Witness{nonce: 7, evidence: evidence{self: 1, peers: map[ident.Node]*peer{2: {name: "b"}}}}
		w.cfg = Config{Disk: d, Send: func(ident.Node, []byte) {}, Table: func() *placement.Table { return table }}
		w.Noted(2, packet)
		if !answer && (w.evidence.against() != nil || w.evidence.lacking(table, nil) == "") {
			t.Fatal("a packet that is no answer to this life settled the matter")
		}
		w.evidence.needed(table, nil)
	})
}
