package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

const powerCutActors = 24

// powerCut pays every actor, cuts the power of all machines, and starts all but the last.
func powerCut(t *testing.T, c *memcluster.Cluster) (survivors []*memcluster.Node) {
	for i := range powerCutActors {
		twinsPay(t, c, c.Nodes[0], i, "before")
	}
	for _, n := range c.Nodes {
		n.PowerOff()
	}
	survivors = c.Nodes[:len(c.Nodes)-1]
	for _, n := range survivors {
		n.Start()
	}
	time.Sleep(15 * time.Second)
	return survivors
}

// answering counts the actors that a node answers for. Every answer must have the payment.
func answering(t *testing.T, c *memcluster.Cluster, n *memcluster.Node) (actors int) {
	for i := range powerCutActors {
		if paid, ok := twinsPaid(c, n, i); ok && paid != 1 {
			t.Errorf("shipment %d has %d of 1 cent", i, paid)
		} else if ok {
			actors++
		}
	}
	return actors
}

func post[T any](t *testing.T, c *memcluster.Cluster, n *memcluster.Node, path, body string) (answer T) {
	t.Helper()
	if status, got := twinsAsk(c, n, "POST", path, "", body); status != http.StatusOK || json.Unmarshal(got, &answer) != nil {
		t.Fatalf("%s on %s: %d %s", path, n.Config.Name, status, got)
	}
	return answer
}

func TestPowerCutThatKillsAMachine(t *testing.T) {
	for _, shape := range []struct {
		nodes, replicas int
		partly          bool // some shards had no replica on that machine
	}{{3, 3, false}, {5, 3, true}, {5, 5, false}} {
		settings := []string{`"shards": 8`, fmt.Sprint(`"replicas": `, shape.replicas)}
		name := fmt.Sprintf("%d nodes, %d replicas, ", shape.nodes, shape.replicas)
		t.Run(name+"takes one command", func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(shape.nodes, settings...)
				survivors := powerCut(t, c)
				if got := answering(t, c, survivors[0]); got == powerCutActors || (got > 0) != shape.partly {
					t.Errorf("%d of %d actors answer before the operator's word", got, powerCutActors)
				}
				for _, n := range survivors {
					if status, why := n.Get("/readyz"); (status == http.StatusOK) != shape.partly || !strings.Contains(why, "keelhaul vouch --all") {
						t.Errorf("%s says %d %s", n.Config.Name, status, why)
					}
					wantProbe(t, n, "/readyz?caught_up=true", http.StatusServiceUnavailable)
				}
				var v api.Vitals
				_, body := survivors[0].Get("/v1/cluster/vitals")
				c.Must(json.Unmarshal([]byte(body), &v))
				advisesRemoval := slices.ContainsFunc(v.Findings, func(f api.Finding) bool { return strings.Contains(f.Advice, "node remove") })
				if !strings.Contains(v.Findings[0].Advice, "`keelhaul vouch --all`") || advisesRemoval {
					t.Errorf("the doctor finds %+v", v.Findings)
				}

				for _, confirm := range []bool{false, true} {
					got := post[api.Vouchers](t, c, survivors[0], "/v1/cluster/vouch-all", fmt.Sprintf(`{"confirm": %v}`, confirm)).Nodes
					if len(got) != len(survivors) || slices.ContainsFunc(got, func(v api.Voucher) bool { return v.Vouched != confirm }) {
						t.Fatalf("with confirm %v: %+v", confirm, got)
					}
					time.Sleep(5 * time.Second)
				}
				if got := answering(t, c, survivors[0]); got != powerCutActors {
					t.Errorf("%d of %d actors answer after it", got, powerCutActors)
				}
				if got := post[api.Vouchers](t, c, survivors[0], "/v1/cluster/vouch-all", `{"confirm": true}`).Nodes; len(got) > 0 {
					t.Errorf("a second time: %+v", got)
				}
			})
		})
		t.Run(name+"takes none if disks are never restored", func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(shape.nodes, append(settings, `"disks_never_restored": true`)...)
				for _, n := range powerCut(t, c) {
					oldDisksSays(t, n, "")
					if got := answering(t, c, n); got != powerCutActors {
						t.Errorf("%s answers for %d of %d actors", n.Config.Name, got, powerCutActors)
					}
				}
			})
		})
	}
}

func TestDisksNeverRestoredCanBeChanged(t *testing.T) {
	for _, never := range []bool{true, false} {
		t.Run(fmt.Sprint("to ", never), func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				const setting = `"disks_never_restored": %v`
				c.Found(3, `"shards": 1`, fmt.Sprintf(setting, !never))
				if got := post[api.Cluster](t, c, c.Nodes[1], "/v1/cluster/settings", "{"+fmt.Sprintf(setting, never)+"}"); got.DisksNeverRestored != never {
					t.Fatalf("the status says %v", got.DisksNeverRestored)
				}
				time.Sleep(time.Second)
				if got := answering(t, c, powerCut(t, c)[0]); (got > 0) != never {
					t.Errorf("%d actors answer", got)
				}
			})
		})
	}
}

// The operator's word stands in for missing evidence, and never against evidence.
func TestOldCopyIsFoundOutAlthoughDisksAreNeverRestored(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"disks_never_restored": true`)
		old := c.Nodes[1]
		snapshot := old.CopyDisk()
		twinsPay(t, c, old, 1, "since the copy")
		time.Sleep(5 * time.Second)
		c.Nodes[2].PowerOff()
		old.PowerOff()
		old.FS = snapshot
		old.Start()
		time.Sleep(5 * time.Second)
		oldDisksSays(t, old, "saw it reach")
		if got := post[api.Vouchers](t, c, c.Nodes[0], "/v1/cluster/vouch-all", `{"confirm": true}`).Nodes; len(got) != 1 || got[0].Vouched {
			t.Errorf("vouch --all gives %+v", got)
		}
	})
}

func TestVouchCoversOnlyTheStartsThatWereListed(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		for _, n := range c.Nodes {
			n.PowerOff()
		}
		listed, restarted, late := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		listed.Start()
		restarted.Start()
		time.Sleep(5 * time.Second)
		request := api.VouchAll{Confirm: true}
		for _, v := range post[api.Vouchers](t, c, listed, "/v1/cluster/vouch-all", "{}").Nodes {
			request.Only = append(request.Only, v.Start)
		}
		restarted.PowerOff()
		restarted.Start()
		late.Start()
		time.Sleep(5 * time.Second)
		body, _ := json.Marshal(request)
		got := post[api.Vouchers](t, c, listed, "/v1/cluster/vouch-all", string(body)).Nodes
		wrong := func(v api.Voucher) bool { return v.Vouched != (v.Name == "n1") || v.Vouched != (v.Refusal == "") }
		if len(got) != 3 || slices.ContainsFunc(got, wrong) {
			t.Errorf("the confirmation gives %+v", got)
		}
	})
}

func TestDisksNeverRestoredIsWithdrawnOnlyByEveryMember(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		const withdrawal = `{"disks_never_restored": false}`
		c.Found(3, `"shards": 1`, `"disks_never_restored": true`)
		c.Nodes[2].Kill()
		time.Sleep(15 * time.Second)
		if status, body := lastCopyAsk(c, c.Nodes[0], "POST", "/v1/cluster/settings", "", withdrawal); status != http.StatusServiceUnavailable || !strings.Contains(string(body), "saved by n3") {
			t.Errorf("with n3 down: %d %s", status, body)
		}
		c.Nodes[2].Start()
		time.Sleep(5 * time.Second)
		post[api.Cluster](t, c, c.Nodes[0], "/v1/cluster/settings", withdrawal)
	})
}

func TestDisksNeverRestoredIsConfirmedOnceRunningNodesHaveIt(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		for _, n := range c.Nodes[:2] {
			c.Net.Degrade([]string{n.IP}, []string{c.Nodes[2].IP}, memnet.Conditions{Delay: 50 * time.Millisecond})
		}
		post[api.Cluster](t, c, c.Nodes[0], "/v1/cluster/settings", `{"disks_never_restored": true}`)
		if _, status := c.Nodes[2].Get("/v1/cluster"); !strings.Contains(status, "disks_never_restored") {
			t.Error("n3 does not have the setting yet")
		}
	})
}

// The power fails before the peer has saved its mark, so only its log shows the copy to be old.
func TestRunningPeersAreAskedAlthoughDisksAreNeverRestored(t *testing.T) {
	for _, roles := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		t.Run(fmt.Sprint(roles), func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`, `"disks_never_restored": true`)
				sound, copied, down := c.Nodes[roles[0]], c.Nodes[roles[1]], c.Nodes[roles[2]]
				down.PowerOff()
				time.Sleep(15 * time.Second)
				snapshot := copied.CopyDisk()
				twinsPay(t, c, sound, 1, "since the copy")
				sound.PowerOff()
				copied.PowerOff()
				time.Sleep(time.Second)
				copied.FS = snapshot
				for _, n := range []*memcluster.Node{copied, down} { // so that it loses the election
					c.Net.Degrade([]string{sound.IP}, []string{n.IP}, memnet.Conditions{Delay: 100 * time.Millisecond})
				}
				for _, n := range c.Nodes {
					n.Start()
				}
				time.Sleep(time.Minute)
				if paid, ok := twinsPaid(c, down, 1); !ok || paid != 1 {
					t.Errorf("a read shows %d of 1 cent (answered: %v)", paid, ok)
				}
			})
		})
	}
}
