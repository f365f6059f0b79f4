package memcluster_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A caller that allows a second, and asks every ten, is served by every gateway after its actor's
// host has lost power, although such a machine takes a second to fail a dial.
func TestBugRouteToDeadHost(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5)
		send := func(via *memcluster.Node, id string) (int, string) {
			r, _ := http.NewRequest("POST", via.URL+"/v1/actors/shipment/box/payment", strings.NewReader(`{"cents": 1}`))
			r.Header.Set("Idempotency-Key", id)
			r.Header.Set("Keelhaul-Timeout-Ms", "1000")
			response, err := c.HTTP.Do(r)
			c.Must(err)
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return response.StatusCode, string(body)
		}
		_, placement := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		var host *memcluster.Node
		var others []*memcluster.Node
		for _, n := range c.Nodes {
			if strings.Contains(placement, fmt.Sprintf(`"host":%q`, n.Config.Name)) {
				host = n
			} else {
				others = append(others, n)
			}
			if status, body := send(n, "first"); status != http.StatusOK {
				t.Fatalf("before the fault: %d %s", status, body)
			}
		}

		host.PowerOff()
		failedAt := time.Now()
		time.Sleep(15 * time.Second)
		for _, n := range others {
			status, body := 0, ""
			for try := 0; try < 6 && status != http.StatusOK; try++ {
				time.Sleep(10 * time.Second)
				status, body = send(n, "second")
			}
			if status != http.StatusOK {
				_, placement := n.Get("/v1/actors/shipment/box/placement")
				t.Errorf("%v after %s lost power, %s has failed six sends in a row, though its /placement says %s: %d %s",
					time.Since(failedAt).Round(time.Second), host.Config.Name, n.Config.Name, strings.TrimSpace(placement), status, body)
			}
		}
	})
}

// Five nodes are cut three to two, and a process on the larger side is killed and started, with no reboot.
// Its page agrees with its disk, and with it the side has a majority. It must not wait for the heal.
func TestBugRestartOnABareMajority(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5)
		time.Sleep(5 * time.Second)
		n := c.Nodes
		c.Net.Cut([]string{n[0].IP, n[1].IP, n[2].IP}, []string{n[3].IP, n[4].IP})
		defer c.Net.Heal()
		time.Sleep(10 * time.Second)
		n[2].Kill()
		n[2].Start()
		time.Sleep(15 * time.Second)
		if status, why := n[2].Get("/readyz"); status != http.StatusOK {
			t.Errorf("15 s after its restart on the larger side, the node says %s", why)
		}
	})
}
