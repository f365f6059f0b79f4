package memcluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A shard's only replica has just moved, and its new node loses power. That node must not come back counting
// a voter which has been deleted, or the shard would never have a leader again.
//
// The slow disk only makes the moment easy to hit. On a fast one it lasts some tens of milliseconds.
func TestBugKillAfterMoveEndsShard(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		const shipments = 20
		c.Found(3, `"shards": 4`, `"replicas": 1`)
		first := c.Nodes[0]
		for i := range shipments {
			afterMovePay(t, c, first, i, "paid")
		}

		// A node is added, and is given a shard. The only fault is that it loses power as the move ends.
		newcomer := c.Add()
		newcomer.Tune = func(e *env.Env) { e.FS = afterMoveDisk{e.FS} }
		newcomer.Start()
		moved := func(r api.Route) bool { return slices.Equal(r.Replicas, []string{newcomer.Config.Name}) }
		var routes api.Routes
		for began := time.Now(); !slices.ContainsFunc(routes.Shards, moved); time.Sleep(2 * time.Millisecond) {
			_, body := first.Get("/v1/cluster/routes")
			if c.Must(json.Unmarshal([]byte(body), &routes)); time.Since(began) > time.Minute {
				t.Fatal("the story failed: no shard moved")
			}
		}
		newcomer.PowerOff()
		time.Sleep(10 * time.Second)
		newcomer.Tune = nil
		newcomer.Start()
		time.Sleep(5 * time.Minute)

		silent := func() (count int) {
			for i := range shipments {
				if _, ok := afterMovePaid(c, first, i); !ok {
					count++
				}
			}
			return count
		}
		before := silent()
		if before == 0 {
			return
		}
		var view api.Cluster
		_, body := first.Get("/v1/cluster")
		c.Must(json.Unmarshal([]byte(body), &view))
		plan, err := afterMoveRecover(c, newcomer)
		c.Must(err)
		time.Sleep(time.Minute)
		t.Errorf("five minutes after one node's reboot, with all nodes up, %d of %d shipments cannot be read; status counts %+v; recover lists %d shards, and after it %d cannot be read",
			before, shipments, view.Shards, len(plan.Shards), silent())
	})
}

// afterMoveDisk takes 150 ms for an fsync of the log.
type afterMoveDisk struct{ vfs.FS }

type afterMoveFile struct{ vfs.File }

func (d afterMoveDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return afterMoveFile{f}, nil
}

func (f afterMoveFile) SyncData() error {
	time.Sleep(150 * time.Millisecond)
	return f.File.SyncData()
}

// afterMoveRecover asks for a plan, and confirms it unless there is nothing to recover.
func afterMoveRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := afterMoveAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = afterMoveAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// afterMovePay pays one cent, and insists on an acknowledgement.
func afterMovePay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := afterMoveAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// afterMovePaid reads how many cents have been paid. A refusal gives !ok.
func afterMovePaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := afterMoveAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// afterMoveAsk makes one request of a node. It gives status 0 if there is no answer.
func afterMoveAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
	}
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}
