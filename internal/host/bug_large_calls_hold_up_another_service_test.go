//go:build openbugs

package host_test

import "testing"

func TestBugLargeCallsHoldUpAnotherService(t *testing.T) { callBesideLargeCalls(t, 20) }
