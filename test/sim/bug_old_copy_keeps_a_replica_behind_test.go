//go:build openbugs

package sim

import "testing"

func TestBugOldCopyKeepsAReplicaBehind(t *testing.T) {
	playUntil(t, "^the cluster was not whole .*Behind:true NearlyFull:true", 11000005, 11000007, 11000028, 11000032)
}
