package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestBugInitTakesAnyRetention(t *testing.T) {
	withCluster(t, 1, func(c *testCluster) {
		const wrapsTo448Microseconds = 18_446_744_073_710
		for _, ms := range []int64{-1, 1, 6999, wrapsTo448Microseconds, -wrapsTo448Microseconds + 1} {
			c.mustFail(c.nodes[0].Init(c.Context(), api.Init{Nodes: 1, RetentionMs: ms}), api.CodeInvalid)
		}
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 1, RetentionMs: 7000}))
	})
}
