//go:build openbugs

package disk

import (
	"testing"
	"testing/synctest"
)

// This folder has no ballast.
func TestBugLastByteKeepsANodeDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, check := withLongLog(t)
		d, err := tryOpen(withOnlyFree(files, 0), "n1")
		if err != nil {
			t.Fatalf("the node does not start: %v", err)
		}
		check(d)
	})
}
