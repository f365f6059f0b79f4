//go:build openbugs

package calls_test

import "testing"

// The repeated debit's receipt says that both fees are paid, but the erasure has dropped the sequel that would book it.
func TestBugReplayedErasurePaysTwice(t *testing.T) {
	replayErasedAccount(t, "first fee", "settle", "erase", "second fee")
}
