//go:build openbugs

package membership

import "testing"

// The status counts a shard as unavailable unless most of its replicas vote, by [View.Votes].
// This set does not fit in a profile.
func TestBugStatusOvercountsUnavailable(t *testing.T) {
	if extra := gossipVoteless(t, 1, 20, 8192, 1000); extra > 0 {
		t.Errorf("a set of 1000 replicas waits, but each of %d others is counted with it", extra)
	}
}
