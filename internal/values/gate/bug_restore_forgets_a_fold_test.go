//go:build openbugs

package gate_test

import "testing"

// A restored cluster begins with its backup's record.
func TestBugRecordOfVersion11BarsTheReleaseBeforeAFold(t *testing.T) {
	net, folded := message[cents](), message[cents](convert[taxed, cents]())
	if before12(net, message[taxed](), folded).Judge(net).Err("") == nil {
		t.Error("the release from before the fold is admitted")
	}
}
