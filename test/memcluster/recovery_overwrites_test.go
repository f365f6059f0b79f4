package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// No mark tells of the copy, and its log no longer reaches back to the original's.
func TestRecoveryDoesNotPreferAnUnknownCopy(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		original, moved := meetUnknownCopy(t, c, beyondTheLog)
		refusesToRecover(t, c, original, "may be a copy")
		moved.Kill()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, original, 11, 0)
	})
}

func TestRecoveryOverwritesAReplicaBeyondTheLogOnlyIfTold(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		original, _ := meetUnknownCopy(t, c, beyondTheLog)
		refusesToRecover(t, c, original, "pass --overwrite n1")
		plan := recoverWith(t, c, original, api.Recover{Overwrite: []string{"n1"}})
		if len(plan.Shards) != 1 || plan.Shards[0].Keeper != "n5" || fmt.Sprint(plan.Shards[0].Overwrites) != "[n1]" || !plan.Done {
			t.Errorf("the plan must say that n5 overwrites n1, and is %+v", plan)
		}
	})
}

// recoverSound confirms the plan of an operator who knows that no node is a copy, and that no member is left elsewhere.
func recoverSound(c *memcluster.Cluster, n *memcluster.Node) (api.Recovery, error) {
	request := api.Recover{MembersGone: true}
	for _, n := range c.Nodes {
		request.Overwrite = append(request.Overwrite, n.Config.Name)
	}
	return confirmRecovery(c, n, request)
}

func confirmRecovery(c *memcluster.Cluster, n *memcluster.Node, request api.Recover) (plan api.Recovery, err error) {
	ask := func() (int, []byte) {
		body, _ := json.Marshal(request)
		return lastCopyAsk(c, n, "POST", "/v1/cluster/recover", "", string(body))
	}
	status, body := ask()
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		request.Confirm = plan.Confirm
		status, body = ask()
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// removedRecoversTo is [recoversTo] for a node that may know of its removal.
func removedRecoversTo(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, first, second int64) {
	t.Helper()
	recoverWith(t, c, n, api.Recover{MembersGone: true})
	hasCents(t, c, n, first, second)
}
