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
)

func TestAStoppingNodeServesUntilItsBalancerKnows(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		n.Config.StopDelay = 5 * time.Second
		c.Found(3, `"shards": 6`)
		keeping := c.HTTP.Transport.(*http.Transport).Clone()
		keeping.DisableKeepAlives = false
		began, stopped := time.Now(), make(chan error)
		go func() { stopped <- n.Stop() }()
		for i, toldToGo := 0, false; !toldToGo; i++ {
			time.Sleep(100 * time.Millisecond)
			oldDisksSays(t, n, "it is stopping")
			request, _ := http.NewRequest(http.MethodPost, fmt.Sprintf("%s/v1/actors/shipment/%d/payment", n.URL, i), strings.NewReader(`{"cents": 1}`))
			request.Header.Set("Idempotency-Key", "p")
			response, err := keeping.RoundTrip(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Errorf("after %v a send gets %s", time.Since(began), response.Status)
			}
			toldToGo = response.Close
		}
		told := time.Since(began)
		if c.Must(<-stopped); told < 4*time.Second || time.Since(began) > 6*time.Second {
			t.Errorf("it ended connections after %v, and stopped after %v", told, time.Since(began))
		}
	})
}

// A StatefulSet keeps the volume of a pod that is scaled away, and gives it to the next of that name.
func TestDoctorNamesARemovedNodeThatIsBack(t *testing.T) {
	for name, heard := range map[string]bool{"removed while it ran": true, "removed while it was down": false} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(4, `"shards": 2`)
				member, removed := c.Nodes[0], c.Nodes[3]
				doctor := func(n *memcluster.Node) (v api.Vitals) {
					_, body := n.Get("/v1/cluster/vitals")
					c.Must(json.Unmarshal([]byte(body), &v))
					v.Findings = slices.DeleteFunc(v.Findings, func(f api.Finding) bool { return f.Severity == api.Note })
					return v
				}
				for _, action := range []string{"drain", "remove"} {
					if action == "remove" && !heard {
						c.Must(removed.Stop())
						time.Sleep(time.Minute)
					}
					if status := oldDisksCall(c, member, "/v1/cluster/nodes", `{"name": "n4", "action": "`+action+`"}`); status != http.StatusOK {
						t.Fatalf("the story failed: %s is answered with %d", action, status)
					}
					time.Sleep(time.Minute)
				}
				c.Must(removed.Stop())
				removed.PowerOff() // a new pod has no page
				time.Sleep(time.Minute)
				if v := doctor(member); len(v.Findings) > 0 {
					t.Errorf("while it is away: %+v", v.Findings)
				}
				removed.Start()
				time.Sleep(20 * time.Second)
				for _, n := range []*memcluster.Node{member, removed} {
					v := doctor(n)
					if f := v.Findings; len(f) != 1 || f[0].Check != "removed" || !strings.Contains(f[0].Advice, "empty data folder") || len(v.Reports) > len(v.Cluster.Nodes) {
						t.Errorf("%s has heard from %d of %d, and finds %+v", n.Config.Name, len(v.Reports), len(v.Cluster.Nodes), f)
					}
				}
			})
		})
	}
}

func TestAPIHostsAreNamesThatAClientCanUse(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		for _, bad := range []string{"api.example:7700", "https://api.example", "api.example/keelhaul", "a.example b.example", "*", "bücher.example"} {
			n.Config.APIHosts = []string{bad}
			n.Start()
			time.Sleep(time.Second)
			if err := n.Stop(); err == nil || !strings.Contains(err.Error(), "--api-hosts") {
				t.Errorf("with %q the node ends with %v", bad, err)
			}
		}
		n.Config.APIHosts = []string{" API.example. ", "*.nodes.example", "[fd00::1]"}
		n.Start()
		time.Sleep(time.Second)
		for host, known := range map[string]bool{"api.example:8443": true, "n1.nodes.example": true, "nodes.example": false, "a.n1.nodes.example": false} {
			request, _ := http.NewRequest(http.MethodGet, n.URL+"/v1/cluster", nil)
			request.Host, request.Header["Accept-Language"] = host, []string{"en"}
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); (response.StatusCode == http.StatusOK) != known {
				t.Errorf("a browser that calls it %s gets %s", host, response.Status)
			}
		}
	})
}
