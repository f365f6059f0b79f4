package client_test

// If a node's address passes to another cluster's node while the client has nothing to send
// there, as pods' and cloud machines' addresses do, every send that the client reports as
// acknowledged must still be in its own cluster.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugReusedAddressTakesSends(t *testing.T) {
	const actors = 60
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 16`) // the client is given the first node only
		payAll := func(id string) (acked []string) {
			answers := make(chan string, actors)
			for i := range actors {
				m := payment(fmt.Sprint("box-", i), id, client.InOrder)
				c.Must(c.Client.Go(t.Context(), m, func(_ client.Ack, err error) {
					if err == nil {
						answers <- m.Key
					}
				}))
			}
			c.Must(c.Client.Flush(t.Context()))
			for len(answers) > 0 {
				acked = append(acked, <-answers)
			}
			time.Sleep(time.Second)
			return acked
		}
		for round := range 3 {
			payAll(fmt.Sprint("warm-", round))
		}

		// While the client is quiet, the fourth node dies, and another cluster gets its address.
		c.Nodes[3].Kill()
		time.Sleep(time.Minute)
		other := c.Add()
		other.IP, other.URL = c.Nodes[3].IP, c.Nodes[3].URL
		other.Config.Name, other.Config.HTTP, other.Config.Listen = "staging", other.IP+":80", other.IP+":9000"
		other.Config.Join = []string{other.Config.Listen}
		other.Start()
		time.Sleep(time.Second)
		response, err := c.HTTP.Post(other.URL+"/v1/cluster/init", "application/json", strings.NewReader(`{"nodes": 1}`))
		c.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("the rig is broken: %s", response.Status)
		}
		time.Sleep(5 * time.Second)

		acked, lost := payAll("the payment"), 0
		for _, key := range acked {
			if _, history := c.Nodes[0].Get("/v1/actors/shipment/" + key + "/history"); !strings.Contains(history, "the payment") {
				lost++
			}
		}
		if lost > 0 {
			t.Errorf("%d of %d acknowledged payments are not in the client's cluster", lost, len(acked))
		}
	})
}
