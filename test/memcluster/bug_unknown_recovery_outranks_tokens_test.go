//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Only the date sets a recovery's tokens above those of one that it knows nothing of.
func TestBugUnknownRecoveryOutranksTokens(t *testing.T) {
	secondRecovery(t, func(n1 *memcluster.Node) {
		n1.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(-time.Hour) } }
	})
}
