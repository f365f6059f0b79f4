package sim

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestOnlyShardsThatMustWaitAreExcused(t *testing.T) {
	for _, c := range []struct {
		replicas, target string
		spared           bool
	}{
		{"this lost a", "", false},
		{"this a b", "", true},
		{"lost a b", "", true},
		{"other lost a", "", true}, // it is excused when that one is vouched for
		{"this lost a b c", "", true},
		{"this other lost a b", "", false},
		{"lost a b", "this a b", false},
		{"lost a b", "a b c", true},
	} {
		shard := api.ShardVitals{Target: strings.Fields(c.target)}
		shard.Replicas = strings.Fields(c.replicas)
		if got := sparedBy([]api.ShardVitals{shard}, "this", []string{"this", "other"}, []string{"lost"}); (len(got) > 0) != c.spared {
			t.Errorf("a shard on %q, moving to %q: spared is %v", c.replicas, c.target, !c.spared)
		}
	}
}
