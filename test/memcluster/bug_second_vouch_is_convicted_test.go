//go:build openbugs

package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugSecondVouchOutrunsTheClock(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		vouchTwice(t, c, 2)
		c.Nodes[2].Start()
		wantPaymentSinceTheVouch(t, c)
	})
}
