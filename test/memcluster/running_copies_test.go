package memcluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// underHypervisor plays a story on three nodes, each with a generation that starts at 1, after a payment of one cent.
func underHypervisor(t *testing.T, story func(*testing.T, *memcluster.Cluster, *[3]atomic.Uint64)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var generations [3]atomic.Uint64
		for i := range generations {
			generations[i].Store(1)
			c.Add().Tune = func(e *env.Env) { e.Generation = generations[i].Load }
		}
		c.Found(3, `"shards": 1`)
		neverCheckedPay(t, c, c.Nodes[0], "before")
		time.Sleep(2 * time.Second)
		story(t, c, &generations)
	})
}

// restoredShows insists on that many cents, after the time that a cluster may take to resume.
func restoredShows(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, cents int64) {
	t.Helper()
	time.Sleep(15 * time.Second)
	if paid, ok := neverCheckedPaid(c, n); !ok || paid != cents {
		t.Fatalf("a read shows %d cents of the %d that were acknowledged (answered: %v)", paid, cents, ok)
	}
}

// B is reverted with its page. C was cut off from before the snapshot, and A has failed, so only the hypervisor knows.
func TestBugRestoredMachineVotes(t *testing.T) {
	for _, process := range []string{"down", "running"} {
		t.Run("the process was "+process, func(t *testing.T) {
			underHypervisor(t, func(t *testing.T, c *memcluster.Cluster, generations *[3]atomic.Uint64) {
				a, b, cutOff := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				// A process cannot be copied, so b is the snapshot, and another node plays its life after that.
				later := c.Add()
				later.Config.Name = b.Config.Name
				c.Net.Cut([]string{b.IP, cutOff.IP}, []string{a.IP, later.IP})
				c.Net.Cut([]string{b.IP}, []string{cutOff.IP})
				time.Sleep(20 * time.Second)
				if process == "down" {
					b.Kill()
				}
				later.FS = b.CopyDisk()
				b.Mapped.Snapshot()(&later.Mapped)
				later.Start()
				time.Sleep(15 * time.Second)
				neverCheckedPay(t, c, a, "on a and b only")
				a.Kill()
				later.PowerOff()

				generations[1].Add(1)
				if process == "down" {
					b.Start()
				}
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				if paid, ok := neverCheckedPaid(c, cutOff); ok {
					t.Fatalf("without the only replica that has both cents, a read shows %d", paid)
				}
				a.Start()
				time.Sleep(15 * time.Second)
				restoredShows(t, c, cutOff, 2)
			})
		})
	}
}

// Machines that are saved and resumed have lost nothing, and must keep their disks and go on by themselves.
func TestResumedMachinesGoOn(t *testing.T) {
	underHypervisor(t, func(t *testing.T, c *memcluster.Cluster, generations *[3]atomic.Uint64) {
		generations[0].Add(1)
		restoredShows(t, c, c.Nodes[0], 1)
		neverCheckedPay(t, c, c.Nodes[0], "after one")
		for i := range generations {
			generations[i].Add(1)
		}
		restoredShows(t, c, c.Nodes[1], 2)

		// It counts once: from now on their pages are proof again.
		c.Nodes[0].Kill()
		c.Nodes[1].Kill()
		c.Nodes[1].Start()
		restoredShows(t, c, c.Nodes[1], 2)
	})
}

// With one node of three down, any false alarm would stop the cluster.
func TestNoRestartIsTakenForARestore(t *testing.T) {
	underHypervisor(t, func(t *testing.T, c *memcluster.Cluster, generations *[3]atomic.Uint64) {
		b, generation := c.Nodes[1], &generations[1]
		c.Nodes[0].Kill()
		generation.Store(0) // it has migrated to a hypervisor that keeps no count
		restoredShows(t, c, b, 1)
		for _, atStart := range []uint64{0, 1, 1} {
			b.Kill()
			generation.Store(atStart)
			b.Start()
			restoredShows(t, c, b, 1)
		}
	})
}

// The snapshot is of a cluster of one, which commits and reads without any Raft message. The cluster has grown since.
func TestBugRestoredLoneNodeAnswers(t *testing.T) {
	for _, first := range []string{"read", "payment"} {
		t.Run(first, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				var generation atomic.Uint64
				generation.Store(1)
				snapshot := c.Add()
				snapshot.Tune = func(e *env.Env) { e.Generation = generation.Load }
				c.Found(1, `"shards": 1`)
				neverCheckedPay(t, c, snapshot, "before")
				time.Sleep(2 * time.Second)

				// As above, another node plays the machine's life after the snapshot.
				grown := []*memcluster.Node{c.Add(), c.Add(), c.Add()}
				later := grown[0]
				c.Net.Cut([]string{snapshot.IP}, twinsIPs(grown))
				later.Config.Name, later.FS = snapshot.Config.Name, snapshot.CopyDisk()
				snapshot.Mapped.Snapshot()(&later.Mapped)
				for _, n := range grown {
					n.Start()
				}
				time.Sleep(time.Minute)
				neverCheckedPay(t, c, grown[1], "on three nodes")
				later.PowerOff()
				time.Sleep(15 * time.Second)

				generation.Add(1)
				c.Net.Heal()
				want := int64(2)
				if first == "payment" && oldDisksPay(c, snapshot) {
					want++
				} else if paid, ok := neverCheckedPaid(c, snapshot); ok && paid < want {
					t.Errorf("it reads %d cents of the %d that were acknowledged", paid, want)
				}
				time.Sleep(30 * time.Second)
				if paid, ok := neverCheckedPaid(c, grown[1]); !ok || paid < want {
					t.Errorf("the cluster has %d cents of the %d that were acknowledged (answered: %v)", paid, want, ok)
				}
			})
		})
	}
}

// convictions counts how often a node has set its disk aside for having run elsewhere.
type convictions struct{ atomic.Int32 }

func (c *convictions) Write(line []byte) (int, error) {
	if s := string(line); strings.Contains(s, "starting afresh") && strings.Contains(s, "has run elsewhere") {
		c.Add(1)
	}
	return len(line), nil
}

func countConvictions(n *memcluster.Node) *convictions {
	c := new(convictions)
	n.Tune = func(e *env.Env) {
		e.Log = slog.New(slog.NewMultiHandler(e.Log.Handler(), slog.NewTextHandler(c, nil)))
	}
	return c
}

// A copy has rebooted among other copies, and is cut off while two of the originals take their places. It is never started among them.
func TestBugRunningCopyDivergesOnWholeNodes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		rest, moved := c.Nodes[:2], c.Nodes[2]
		convicted := countConvictions(moved)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 10)
		bootAndPay(t, c, copies, 2, 10)
		moved.PowerOff()
		moved.Start()
		time.Sleep(10 * time.Second)

		c.Net.Cut([]string{moved.IP}, twinsIPs(rest))
		for i, n := range rest {
			n.PowerOff()
			n.FS = originals[i]
			n.Start()
		}
		time.Sleep(5 * time.Second)
		for _, n := range rest {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		time.Sleep(10 * time.Second)
		twinsPay(t, c, rest[0], 1, "after")

		c.Net.Heal()
		time.Sleep(5 * time.Second)
		if convicted.Load() != 1 {
			t.Fatal("the copy goes on among the originals")
		}
		time.Sleep(30 * time.Second)
		rest[0].Kill()
		time.Sleep(15 * time.Second)
		first, ok := twinsPaid(c, moved, 1)
		if second, _ := twinsPaid(c, moved, 2); !ok || first != 12 || second != 0 {
			t.Fatalf("the originals acknowledged 12 cents and 0, and it reads %d and %d (answered: %v)", first, second, ok)
		}
	})
}

// Two disks lose syncs that only one node has heard of, and are cleared while that is cut off. Its return convicts neither.
func TestWitnessThatWasAwayConvictsNoDiskThatWasCleared(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		time.Sleep(time.Second)
		witness, forgetful := c.Nodes[0], c.Nodes[1:3]
		c.Net.Cut(twinsIPs(c.Nodes[:3]), twinsIPs(c.Nodes[3:]))
		old := copyDisks(c)
		time.Sleep(15 * time.Second)
		for i := range 3 {
			twinsPay(t, c, witness, 1, fmt.Sprint("during-", i))
		}
		var convicted []*convictions
		for i, n := range forgetful {
			n.PowerOff()
			n.FS, convicted = old[1+i], append(convicted, countConvictions(n))
		}
		time.Sleep(time.Second)
		c.Net.Heal()
		c.Net.Cut([]string{witness.IP}, twinsIPs(c.Nodes[1:]))
		for _, n := range forgetful {
			n.Start()
		}
		time.Sleep(20 * time.Second)
		c.Net.Heal()
		time.Sleep(30 * time.Second)
		for i, n := range forgetful {
			if oldDisksSays(t, n, ""); convicted[i].Load() != 0 {
				t.Errorf("%s has set its disk aside", n.Config.Name)
			}
		}
		if paid, ok := twinsPaid(c, forgetful[0], 1); !ok || paid != 4 {
			t.Errorf("4 cents were acknowledged, and a read shows %d (answered: %v)", paid, ok)
		}
	})
}

// withMemory returns a way to copy a killed node's disk together with its page, which in turn returns a way to put both back.
func withMemory(c *memcluster.Cluster, n *memcluster.Node) (snapshot func() (restore func())) {
	var page func() []byte
	tune := n.Tune
	n.Tune = func(e *env.Env) {
		tune(e)
		mapFile := e.Map
		e.Map = func(path string, size int) ([]byte, func(), error) {
			if page == nil {
				page = func() []byte {
					memory, _, err := n.Mapped.Process()(path, size)
					c.Must(err)
					return memory
				}
			}
			return mapFile(path, size)
		}
	}
	return func() func() {
		files, memory := n.CopyDisk(), slices.Clone(page())
		return func() {
			n.FS = files
			copy(page(), memory)
		}
	}
}

// No machine ever reboots. The third original stops early, so its copy has made more syncs, and the other copies fewer than their originals.
func TestBugRunningCopyOutrunsItsOriginalOnWholeNodes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		moved := c.Nodes[2]
		var convicted []*convictions
		var snapshots []func() func()
		for _, n := range c.Nodes {
			convicted = append(convicted, countConvictions(n))
			snapshots = append(snapshots, withMemory(c, n))
		}
		live := func(shipment, payments int, prefix string) {
			for _, n := range c.Nodes {
				n.Start()
			}
			time.Sleep(10 * time.Second)
			for i := range payments {
				twinsPay(t, c, c.Nodes[0], shipment, fmt.Sprint(prefix, i))
			}
		}
		killAll := func() {
			for _, n := range c.Nodes {
				n.Kill()
			}
			time.Sleep(time.Second)
		}
		killAll()
		live(1, 1, "before-")
		killAll()
		originals := []func(){snapshots[0](), snapshots[1](), snapshots[2]()}
		live(2, 60, "staging-")
		killAll()
		bringCopy := snapshots[2]()
		for _, restore := range originals {
			restore()
		}
		live(1, 1, "real-")
		// Two followers may never have exchanged a stamp. A copy that only one original can tell is an open bug, with tests of its own.
		c.Nodes[0].Kill()
		time.Sleep(10 * time.Second)
		c.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		moved.Kill()
		time.Sleep(10 * time.Second)
		for i := range 150 {
			twinsPay(t, c, c.Nodes[0], 1, fmt.Sprint("without-it-", i))
		}

		bringCopy()
		moved.Start()
		time.Sleep(10 * time.Second)
		if a, b, third := convicted[0].Load(), convicted[1].Load(), convicted[2].Load(); a != 0 || b != 0 || third != 1 {
			t.Fatalf("the originals were set aside %d and %d times, and the copy %d times", a, b, third)
		}
		time.Sleep(30 * time.Second)
		c.Nodes[0].Kill()
		time.Sleep(15 * time.Second)
		first, ok := twinsPaid(c, moved, 1)
		if second, _ := twinsPaid(c, moved, 2); !ok || first != 152 || second != 0 {
			t.Fatalf("the originals acknowledged 152 cents and 0, and it reads %d and %d (answered: %v)", first, second, ok)
		}
	})
}

// A process that has gone back in time together with its disk, as when a virtual machine is reverted to a
// snapshot with its memory, must not vote with peers that hold the proof against it.
//
// A process cannot be copied here, so the snapshot is the original, cut off from everybody, and its life after the
// snapshot is played by a node on a copy of its disk. That is also what happens when a frozen machine is
// replaced from a copy of its volume, and thaws later.
func TestBugRunningNodeIsNeverChecked(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		snapshot, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		neverCheckedPay(t, c, n2, "before")
		time.Sleep(time.Second)

		later := c.Add()
		later.Config.Name = snapshot.Config.Name
		c.Net.Cut([]string{snapshot.IP}, []string{n2.IP, n3.IP, later.IP})
		time.Sleep(30 * time.Second)
		later.FS = snapshot.CopyDisk()
		later.Start()
		time.Sleep(20 * time.Second)
		for i := range 10 { // n3 hears, and saves, numbers far above the snapshot's
			neverCheckedPay(t, c, later, fmt.Sprint("all-three-", i))
		}
		time.Sleep(10 * time.Second)

		n3.Kill()
		time.Sleep(10 * time.Second)
		for i := range 10 {
			neverCheckedPay(t, c, later, fmt.Sprint("without-n3-", i))
		}
		const acknowledged = 21

		// The machine is reverted while n2 is away. n3 restarts.
		later.PowerOff()
		c.Net.Heal()
		c.Net.Cut([]string{n2.IP}, []string{snapshot.IP, n3.IP})
		n3.Start()
		time.Sleep(time.Minute)
		if paid, ok := neverCheckedPaid(c, n3); ok && paid != acknowledged {
			t.Errorf("a read shows %d cents, after %d were acknowledged", paid, acknowledged)
		}

		c.Net.Heal()
		time.Sleep(2 * time.Minute)
		if paid, ok := neverCheckedPaid(c, n3); !ok {
			t.Error("two minutes after the heal the shipment cannot be read")
		} else if paid != acknowledged {
			t.Errorf("after the heal the cluster has %d cents of the %d that were acknowledged", paid, acknowledged)
		}
	})
}

// neverCheckedAsk makes one request of a node. It gives status 0 if there is no answer.
func neverCheckedAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
	var payload io.Reader
	if id != "" {
		payload = strings.NewReader(`{"cents": 1}`)
	}
	request, _ := http.NewRequest(method, n.URL+path, payload)
	request.Header.Set(api.HeaderTimeout, "1000")
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

// neverCheckedPay pays one cent, and insists on an acknowledgement.
func neverCheckedPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := neverCheckedAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// neverCheckedPaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func neverCheckedPaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := neverCheckedAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}
