package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// recoverWith confirms whatever plan a node makes.
func recoverWith(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, request api.Recover) (plan api.Recovery) {
	t.Helper()
	for range 2 {
		request.Confirm = plan.Confirm
		body, _ := json.Marshal(request)
		plan = post[api.Recovery](t, c, n, "/v1/cluster/recover", string(body))
	}
	time.Sleep(10 * time.Second)
	return plan
}

func recoverSide(t *testing.T, c *memcluster.Cluster, n *memcluster.Node) {
	t.Helper()
	recoverWith(t, c, n, api.Recover{})
}

// chooseSide is for a node that has stopped since it met another history.
func chooseSide(t *testing.T, c *memcluster.Cluster, n *memcluster.Node) api.Recovery {
	t.Helper()
	return chooseSideWith(t, c, n, api.Recover{})
}

func chooseSideWith(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, request api.Recover) api.Recovery {
	t.Helper()
	oldDisksSays(t, n, "keelhaul recover")
	plan := recoverWith(t, c, n, request)
	if len(plan.GivesUp) == 0 || !plan.Done {
		t.Fatalf("the plan is %+v", plan)
	}
	return plan
}

func wantNoDiskSetAside(t *testing.T, nodes ...*memcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		if stores, err := disk.ListCondemned(n.FS, memcluster.Data); len(stores) > 0 || err != nil {
			t.Errorf("%s has set aside %+v: %v", n.Config.Name, stores, err)
		}
	}
}

// wantGivenUp checks that a node has stopped, says why, and keeps its disk.
func wantGivenUp(t *testing.T, c *memcluster.Cluster, n *memcluster.Node) {
	t.Helper()
	oldDisksSays(t, n, "keelhaul recover")
	if paid, ok := twinsPaid(c, n, 1); ok {
		t.Errorf("%s was given up, and reads %d cents", n.Config.Name, paid)
	}
	wantNoDiskSetAside(t, n)
}

func wantPaid(t *testing.T, c *memcluster.Cluster, want int64, nodes ...*memcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		if paid, ok := twinsPaid(c, n, 1); !ok || paid != want {
			t.Errorf("%s reads %d of %d cents (answered: %v)", n.Config.Name, paid, want, ok)
		}
	}
}

func keepsDirectory(view api.Cluster, n *memcluster.Node) bool {
	return slices.ContainsFunc(view.Nodes, func(m api.Node) bool { return m.Name == n.Config.Name && m.Directory })
}

// recoverDuringACut recovers one node of three while the other two work on. Each side then takes a second cent.
func recoverDuringACut(t *testing.T, c *memcluster.Cluster) (lone *memcluster.Node, pair []*memcluster.Node) {
	c.Found(3, `"shards": 1`)
	lone, pair = c.Nodes[0], c.Nodes[1:]
	twinsPay(t, c, lone, 1, "before")
	time.Sleep(time.Second)
	c.Net.Cut(twinsIPs(c.Nodes[:1]), twinsIPs(pair))
	time.Sleep(15 * time.Second)
	plan := post[api.Recovery](t, c, lone, "/v1/cluster/recover", "{}")
	time.Sleep(10 * time.Second)
	if _, answers := twinsPaid(c, lone, 1); answers || len(plan.Retire) != len(pair) {
		t.Fatalf("before any consent the lone node answers (%v), or its plan does not name the others: %+v", answers, plan)
	}
	recoverSide(t, c, lone)
	twinsPay(t, c, lone, 1, "here")
	twinsPay(t, c, pair[0], 1, "there")
	return lone, pair
}

func TestSideThatARecoveryGaveUpDuringACutStopsAtTheHeal(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		lone, pair := recoverDuringACut(t, c)
		c.Net.Heal()
		time.Sleep(15 * time.Second)
		wantPaid(t, c, 2, lone)
		for _, n := range pair {
			wantGivenUp(t, c, n)
		}
	})
}

// Both sides of a cut are recovered. The larger has the directory's majority, so its plan restarts only the shard.
func TestRecoveryOnTheLargerSideIsARivalToo(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`)
		large, small := []*memcluster.Node{c.Nodes[0], c.Nodes[3], c.Nodes[4]}, c.Nodes[1:3]
		twinsPay(t, c, large[0], 1, "before")
		time.Sleep(time.Second)
		c.Net.Cut(twinsIPs(large), twinsIPs(small))
		time.Sleep(15 * time.Second)
		recoverSide(t, c, large[0])
		recoverSide(t, c, small[0])
		twinsPay(t, c, large[0], 1, "after")

		c.Net.Heal()
		time.Sleep(time.Minute)
		for _, n := range c.Nodes {
			oldDisksSays(t, n, "two histories")
		}
		if plan := chooseSide(t, c, large[0]); len(plan.Shards) > 0 {
			t.Errorf("a shard that has all its replicas is restarted: %+v", plan.Shards)
		}
		wantPaid(t, c, 2, large...)
		for _, n := range small {
			wantGivenUp(t, c, n)
		}
	})
}

// abandonRecovery recovers one node of three, which so many newcomers join, and kills them all.
// The two that it gave up then go on with two more nodes, and take a second cent.
func abandonRecovery(t *testing.T, c *memcluster.Cluster, newcomers int) (abandoned, cluster []*memcluster.Node) {
	c.Found(3, `"shards": 1`)
	abandoned, cluster = []*memcluster.Node{c.Nodes[0]}, []*memcluster.Node{c.Nodes[1], c.Nodes[2]}
	twinsPay(t, c, abandoned[0], 1, "before")
	time.Sleep(time.Second)
	for _, n := range cluster {
		n.Kill()
	}
	time.Sleep(10 * time.Second)
	recoverSide(t, c, abandoned[0])
	for range newcomers {
		n := c.Add()
		n.Start()
		abandoned = append(abandoned, n)
	}
	time.Sleep(10 * time.Second)
	for _, n := range abandoned {
		n.Kill()
	}

	cluster = append(cluster, c.Add(), c.Add())
	for _, n := range c.Nodes {
		n.Config.Join = append(n.Config.Join, cluster[0].Config.Listen)
	}
	for _, n := range cluster {
		n.Start()
	}
	time.Sleep(20 * time.Second)
	twinsPay(t, c, cluster[3], 1, "after")
	return abandoned, cluster
}

// The abandoned recovery has given the cluster up, so that stops when the two meet. One recovery undoes it, and loses nothing.
func TestAbandonedRecoveryIsUndoneByAnother(t *testing.T) {
	for name, story := range map[string]struct {
		newcomers int
		stays     bool
	}{"a node without a quorum boots": {1, true}, "its survivor boots": {0, true}, "its survivor boots and dies": {0, false}} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				abandoned, cluster := abandonRecovery(t, c, story.newcomers)
				stray := abandoned[story.newcomers]
				stray.Start()
				time.Sleep(15 * time.Second)
				if !story.stays {
					stray.Kill()
				}
				for _, n := range cluster { // a restart forgets no meeting
					n.Kill()
					n.Start()
				}
				time.Sleep(15 * time.Second)
				for _, n := range cluster {
					wantGivenUp(t, c, n)
				}
				if plan := chooseSideWith(t, c, cluster[0], api.Recover{MembersGone: !story.stays}); len(plan.Shards) > 0 {
					t.Errorf("a shard that has all its replicas is restarted: %+v", plan.Shards)
				}
				if !story.stays {
					stray.Start()
				}
				time.Sleep(15 * time.Second)
				wantPaid(t, c, 2, cluster...)
				wantGivenUp(t, c, stray)
			})
		})
	}
}

// Only one node of the cluster can reach the other history, and that dies at once. The rest must stop all the same, and so must one that was away.
func TestMeetingSpreadsThroughAHistory(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		abandoned, cluster := abandonRecovery(t, c, 0)
		stray, away := abandoned[0], cluster[3]
		away.Kill()
		c.Net.Cut([]string{stray.IP}, twinsIPs(cluster[1:]))
		stray.Start()
		time.Sleep(time.Second)
		stray.Kill()
		time.Sleep(time.Minute)
		away.Start()
		time.Sleep(5 * time.Second)
		for _, n := range cluster {
			wantGivenUp(t, c, n)
		}
	})
}

// To the originals this is a forced recovery that gave them up. They keep all that they had.
func TestOriginalsTakeTheClusterBackFromARecoveredCopy(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		bringBack(c, recoverACopy(t, c), 2)
		c.Net.Heal()
		time.Sleep(time.Minute)
		chooseSide(t, c, c.Nodes[0])
		readsOriginal(t, c, c.Nodes[:2]...)
		wantGivenUp(t, c, c.Nodes[2])
	})
}

// Two of five nodes are recovered and then lost. Two others return, and are a majority of some shards, which so do not restart.
func TestRecoveryRaisesTheTokensOfShardsThatGoOn(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 20`)
		recoverAndPay := func(survivors []*memcluster.Node, id string) (tokens [80]ident.Token) {
			time.Sleep(10 * time.Second)
			for _, n := range survivors {
				oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			}
			time.Sleep(10 * time.Second)
			recoverSide(t, c, survivors[0])
			for i := range tokens {
				var ack api.Ack
				status, body := twinsAsk(c, survivors[0], "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", i), id, `{"cents": 1}`)
				if status != http.StatusOK || json.Unmarshal(body, &ack) != nil {
					t.Fatalf("the story failed: %s", body)
				}
				tokens[i] = ack.Token
			}
			return tokens
		}
		time.Sleep(10 * time.Second)
		for _, n := range c.Nodes[:3] {
			n.PowerOff()
		}
		first := recoverAndPay(c.Nodes[3:], "first")
		c.Nodes[3].PowerOff()
		c.Nodes[4].PowerOff()
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		for i, second := range recoverAndPay(c.Nodes[:2], "second") {
			if second <= first[i] {
				t.Fatalf("the token %d has been given out, and now there is %d", first[i], second)
			}
		}
	})
}

// A shard that keeps its leader fences again, and a later recovery stays above the operator's token although the date does not.
func TestTokensAbove(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 4`)
		n := c.Nodes[0]
		wantAbove := func(least ident.Token, id string) (most ident.Token) {
			for i := range shipmentsPutBack {
				var ack api.Ack
				_, body := twinsAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", i), id, `{"cents": 1}`)
				if c.Must(json.Unmarshal(body, &ack)); ack.Token <= least || ack.Token >= 1<<53 {
					t.Fatalf("after the token %d there is %s", least, body)
				}
				most = max(most, ack.Token)
			}
			return most
		}
		if status, body := twinsAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"tokens_above": %d}`, 1<<53-1)); status != http.StatusBadRequest {
			t.Errorf("a token that leaves no room gets %d %s", status, body)
		}
		const above = api.MaxTokensAbove
		if plan := recoverWith(t, c, n, api.Recover{TokensAbove: above}); len(plan.Shards) > 0 || plan.Directory || plan.TokenFloor <= above {
			t.Errorf("the plan is %+v", plan)
		}
		most := wantAbove(above, "first")
		c.Nodes[1].PowerOff()
		c.Nodes[2].PowerOff()
		time.Sleep(15 * time.Second)
		recoverSide(t, c, n)
		wantAbove(most, "second")
	})
}

// The survivor's folder from before a recovery comes back. It has a seat, so it goes over, and only then is found to be old.
// Its table then shows no recovery since, but its replicas do.
func TestOldCopyFromBeforeARecoveryIsRebuiltAndKept(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, lost := c.Nodes[0], c.Nodes[1:]
		payEachShipment(t, c, survivor, "before")
		time.Sleep(time.Second)
		snapshot := survivor.CopyDisk()
		for _, n := range lost {
			n.PowerOff()
			n.FS = vfs.NewCrashableMem()
			n.Start()
		}
		time.Sleep(15 * time.Second)
		recoverSide(t, c, survivor)
		payEachShipment(t, c, survivor, "since")
		time.Sleep(time.Minute)

		survivor.Kill()
		survivor.FS = snapshot
		survivor.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, survivor, 3)
		if stores, err := disk.ListCondemned(survivor.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}

// Until a node has gone over, it and those that have are apart. That must not cost the sound shards a failover's time.
func TestSoundShardsHardlyNoticeARecovery(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Net.SetConditions(memnet.Conditions{Delay: 2 * time.Millisecond, Jitter: 10 * time.Millisecond})
		c.Found(9, `"shards": 18`)
		var payers sync.WaitGroup
		var longest [9]time.Duration
		for i, n := range c.Nodes {
			payers.Go(func() {
				for j, end := 0, time.Now().Add(5*time.Second); time.Now().Before(end); j++ {
					began := time.Now()
					twinsPay(t, c, n, 100*i+j%10, fmt.Sprint(j))
					longest[i] = max(longest[i], time.Since(began))
				}
			})
		}
		time.Sleep(time.Second)
		recoverWith(t, c, c.Nodes[4], api.Recover{TokensAbove: 1 << 40})
		payers.Wait()
		if t.Log("the longest waits:", longest); slices.Max(longest[:]) > 2*time.Second {
			t.Error("some are too long")
		}
	})
}
