package node_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// trio is three nodes with one shard, whose replicas are listed in order of preference.
type trio struct {
	*memcluster.Cluster
	t                      *testing.T
	host, second, absentee *memcluster.Node
	missed                 int // turns, in an absence
}

func runTrio(t *testing.T, story func(trio)) {
	for name, missed := range map[string]int{"busy": 1200, "quiet": 120} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				r := trio{c, t, c.Nodes[0], c.Nodes[1], c.Nodes[2], missed}
				if r.view(r.host).Nodes[0].Hosts != 1 {
					t.Fatal("the story expects the first node to host")
				}
				story(r)
			})
		})
	}
}

func (r trio) view(n *memcluster.Node) (view api.Cluster) {
	_, body := n.Get("/v1/cluster")
	r.Must(json.Unmarshal([]byte(body), &view))
	return view
}

func (r trio) pay() (took time.Duration) {
	began := time.Now()
	_, err := r.Client.Send(r.t.Context(), client.Message{Type: "shipment", Key: "1", Name: "payment", Body: []byte(`{"cents": 1}`)})
	r.Must(err)
	return time.Since(began)
}

// carryOn makes a long absence, in which 12 MB are written.
func (r trio) carryOn() {
	time.Sleep(5 * time.Minute)
	body := fmt.Appendf(nil, `{"cents": 1, "note": "%s"}`, strings.Repeat("x", 12e6/r.missed))
	for range r.missed {
		_, err := r.Client.Send(r.t.Context(), client.Message{Type: "shipment", Key: "1", Name: "payment", Body: body})
		r.Must(err)
	}
}

// narrow leaves the absentee links over which those take more than 7 s.
func (r trio) narrow() {
	r.Net.Degrade([]string{r.host.IP, r.second.IP}, []string{r.absentee.IP}, memnet.Conditions{Delay: 150 * time.Millisecond})
}

func (r trio) cut() { r.Net.Cut([]string{r.absentee.IP}, []string{r.host.IP, r.second.IP}) }

var absences = map[string]struct{ begin, end func(trio) }{
	"cut":     {trio.cut, func(r trio) { r.Net.Heal() }},
	"restart": {func(r trio) { r.Must(r.absentee.Stop()) }, func(r trio) { r.absentee.Start() }},
}

// wholeAfter watches for 45 s, and says when the first and the last of the others called the shard whole.
func (r trio) wholeAfter() (first, last time.Duration) {
	back := time.Now()
	after := map[string]time.Duration{}
	for ; time.Since(back) < 45*time.Second; time.Sleep(20 * time.Millisecond) {
		for _, n := range []*memcluster.Node{r.host, r.second} {
			_, was := after[n.IP]
			switch is := r.view(n).Shards.UnderReplicated == 0; {
			case was && !is:
				r.t.Fatalf("%s called the shard whole after %v, and has taken that back", n.IP, after[n.IP])
			case is && !was:
				after[n.IP] = time.Since(back)
			}
		}
	}
	if len(after) < 2 {
		r.t.Fatalf("the shard was never whole for both: %v", after)
	}
	return min(after[r.host.IP], after[r.second.IP]), max(after[r.host.IP], after[r.second.IP])
}

func TestShardIsUnderReplicatedUntilItsReplicaHasCaughtUp(t *testing.T) {
	for name, absence := range absences {
		t.Run(name, func(t *testing.T) {
			runTrio(t, func(r trio) {
				absence.begin(r)
				r.carryOn()
				absence.end(r)
				r.narrow()
				if first, _ := r.wholeAfter(); first < 7*time.Second {
					r.t.Errorf("the shard was whole too soon: after %v", first)
				}
			})
		})
	}
}

func TestShardIsSoonWholeOnIdleMachines(t *testing.T) {
	for name, absence := range absences {
		t.Run(name, func(t *testing.T) {
			runTrio(t, func(r trio) {
				absence.begin(r)
				r.carryOn()
				absence.end(r)
				if _, last := r.wholeAfter(); last > 4*time.Second { // most of it is gossip's
					r.t.Errorf("the shard was whole only after %v", last)
				}
			})
		})
	}
}

// The absentee is the preferred host, and cannot be that until it has caught up.
func TestNodeThatIsBehindIsReadyOnceItCanPassSendsOn(t *testing.T) {
	runTrio(t, func(r trio) {
		r.host, r.absentee = r.absentee, r.host
		r.cut()
		r.carryOn()
		r.Net.Heal()
		r.narrow()
		for !r.view(r.absentee).InMajority {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(1500 * time.Millisecond)
		if view := r.view(r.absentee); view.Waiting != "" || !view.Nodes[0].Behind {
			r.t.Errorf("it says %q, and is %+v", view.Waiting, view.Nodes[0])
		}
	})
}

func TestStopWhileAReplicaIsBehindStallsNothing(t *testing.T) {
	runTrio(t, func(r trio) {
		r.cut()
		r.carryOn()
		r.Net.Heal()
		r.narrow()
		time.Sleep(5 * time.Second)
		if n := r.view(r.host).Nodes[2]; n.State != api.NodeAlive || !n.Behind {
			r.t.Fatalf("the absentee is %+v", n)
		}

		stopped := make(chan error, 1)
		go func() { stopped <- r.second.Stop() }()
		time.AfterFunc(time.Second, r.Net.Heal)
		var longest time.Duration
		for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(10 * time.Millisecond) {
			longest = max(longest, r.pay())
		}
		if longest > 20*time.Millisecond || len(stopped) == 0 {
			r.t.Errorf("a send waited %v, and %d nodes have stopped", longest, len(stopped))
		}
		r.Must(<-stopped)
	})
}

func TestANodeThatIsCutOffKeepsItsMemoryForItsReturn(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		r := trio{Cluster: c, t: t, host: c.Nodes[0], second: c.Nodes[1], absentee: c.Nodes[2]}
		var rests atomic.Int64
		r.Must(r.absentee.Stop())
		r.absentee.Config.Resting = func() { rests.Add(1) }
		r.absentee.Start()
		for range 300 {
			r.pay()
			time.Sleep(50 * time.Millisecond)
		}
		rests.Store(0)
		r.cut()
		if time.Sleep(time.Minute); rests.Load() > 0 {
			t.Fatal("it rested while it was cut off")
		}
		r.Net.Heal()
		if time.Sleep(time.Minute); rests.Load() == 0 {
			t.Fatal("it did not rest once it was back")
		}
	})
}
