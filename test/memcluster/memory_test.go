package memcluster_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The node that is asked has the memory, and another does not.
func TestBugManyShardsOutgrowMemory(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		for _, memory := range []int64{512 << 20, 256 << 20, 512 << 20} {
			n := c.Add()
			n.Config.Memory = memory
			n.Start()
		}
		time.Sleep(time.Second)
		found := func(body string) (int, string) {
			response, err := c.HTTP.Post(c.Nodes[0].URL+"/v1/cluster/init", "application/json", strings.NewReader(body))
			c.Must(err)
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body)
			return response.StatusCode, string(answer)
		}
		if status, answer := found(`{"nodes": 3, "shards": 2048}`); status != http.StatusBadRequest || !strings.Contains(answer, "n2 would keep 2048") {
			t.Fatalf("init gave %d: %.200s", status, answer)
		}
		if status, answer := found(`{"nodes": 3, "shards": 8}`); status != http.StatusOK {
			t.Errorf("with fewer shards init gave %d: %s", status, answer)
		}
	})
}
