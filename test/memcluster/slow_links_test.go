package memcluster_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// n1 reaches n3 and n4, which with it are a majority. n2 reaches only n5, so it is two nodes away.
func TestBugRestartWaitsForADistantPeer(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"replicas": 5`)
		n := c.Nodes
		c.Net.Cut([]string{n[0].IP}, []string{n[1].IP, n[4].IP})
		c.Net.Cut([]string{n[1].IP}, []string{n[2].IP, n[3].IP})
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		missedGrowthPay(t, c, n[0], "before")

		for range 5 { // the wait ends if gossip happens to give n2 up
			n[0].Kill()
			n[0].Start()
			time.Sleep(15 * time.Second)
			if status, body := n[0].Get("/readyz"); status != http.StatusOK {
				t.Fatalf("15 s after its restart the node still waits: %s", body)
			}
		}
	})
}

// With round trips of 1.6 s between nodes, a failover must still end. A leader's quorum check (1.5 s),
// a ballot (1 s) and a dial (1 s) are all shorter than that, unless they follow the round trip.

func TestBugSlowLinksStopShards(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		time.Sleep(10 * time.Second)
		all := []string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}
		c.Net.Degrade(all, all, memnet.Conditions{Delay: 800 * time.Millisecond})
		time.Sleep(20 * time.Second)
		c.Nodes[2].PowerOff()

		// Each send is tried at both survivors in turn, for eight times as long as is promised.
		var sends sync.WaitGroup
		for k := range 16 {
			sends.Go(func() {
				var answer []byte
				for try, end := 0, time.Now().Add(2*time.Minute); time.Now().Before(end); try++ {
					url := fmt.Sprint(c.Nodes[try%2].URL, "/v1/actors/shipment/k", k, "/payment")
					request, _ := http.NewRequest("POST", url, strings.NewReader(`{"cents": 1}`))
					request.Header.Set("Idempotency-Key", "p")
					request.Header.Set("Keelhaul-Timeout-Ms", "10000")
					if response, err := c.HTTP.Do(request); err == nil {
						answer, _ = io.ReadAll(response.Body)
						if response.Body.Close(); response.StatusCode == http.StatusOK {
							return
						}
					}
					time.Sleep(200 * time.Millisecond)
				}
				t.Errorf("shipment/k%d has not resumed after two minutes: %s", k, answer)
			})
		}
		sends.Wait()
	})
}

func TestNodeJoinsOverSlowLinks(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		newcomer := c.Add()
		all := []string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP, newcomer.IP}
		c.Net.Degrade(all, all, memnet.Conditions{Delay: 800 * time.Millisecond})
		time.Sleep(10 * time.Second)
		newcomer.Start()
		time.Sleep(2 * time.Minute)
		if status, why := newcomer.Get("/readyz"); status != http.StatusOK {
			t.Errorf("after two minutes: %s", why)
		}
	})
}
