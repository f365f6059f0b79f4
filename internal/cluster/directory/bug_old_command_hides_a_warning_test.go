package directory

import (
	"strings"
	"testing"
)

// The command of version 7 knows nothing of disks that cannot be read. It shows the code, whatever that is.
func TestBugOldCommandHidesAWarning(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.hideManifest()
		if plan := m.salvage(m.keeper); !strings.Contains(plan.Confirm, "damaged_disk") {
			t.Errorf("the operator confirms with %q, and is not warned", plan.Confirm)
		}
	})
}
