//go:build openbugs

package misuse_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type (
	stowage     struct{}
	stowagePlan struct{ Bays []*stowageBay }
	stowageBay  struct{ Slots [128]int64 }
)

// decodedPlan is how many bytes the latest plan took.
var decodedPlan atomic.Int64

func (m stowagePlan) Apply(*actor.Turn[stowage]) error {
	decodedPlan.Store(int64(len(m.Bays)) * int64(unsafe.Sizeof(stowageBay{})))
	return nil
}

// Each "{}," makes room for a struct of 1 KiB. The host claims that much, but lets one turn through whatever it claims.
func TestBugOneBodyOutgrowsMemory(t *testing.T) {
	types := []actor.Definition{actor.Define("stowage", actor.On[stowagePlan]("plan"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Add().Config.Memory = 256 << 20
		c.Found(1, `"shards": 1`)
		post(c, "/v1/actors/stowage/x/plan", `{"Bays":[`+strings.Repeat("{},", 270_000)+`{}]}`, "Idempotency-Key", "a")
		if took, memory := decodedPlan.Load(), int64(c.Nodes[0].Config.Memory); took > memory {
			t.Errorf("one body took %d MiB on a node of %d", took>>20, memory>>20)
		}
	})
}
