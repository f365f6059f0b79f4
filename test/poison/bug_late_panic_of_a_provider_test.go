//go:build openbugs

package poison_test

import "testing"

// No sandbox runs a provider, so nothing ties a panic that comes after its return to the call.
func TestBugLatePanicOfAProviderKillsHostAfterHost(t *testing.T) { panicBehindACall(t, "call") }
