package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// By plain HTTP a browser sends no Sec-Fetch-Site, so Origin is all that there is to go by.
func TestBugPageOnAnotherPortOperatesTheCluster(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		n.Config.APIHosts = []string{"freight.example"}
		n.Start()
		time.Sleep(time.Second)
		for origin, allowed := range map[string]bool{
			"http://localhost:3000":       false,
			"http://localhost":            false,
			"http://" + n.IP + ":3000":    false,
			"http://freight.example:3000": false,
			"http://freight.example":      true,
			n.URL:                         true,
		} {
			request, _ := http.NewRequest(http.MethodPost, n.URL+"/v1/batch", strings.NewReader(`{"sends": []}`))
			request.Header.Set("Origin", origin)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); (response.StatusCode != http.StatusForbidden) != allowed {
				t.Errorf("a page of %s got %d", origin, response.StatusCode)
			}
		}
	})
}
