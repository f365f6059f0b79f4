package keelhaul

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A look at a zone would prove nothing here, since Go falls back on the machine's and the toolchain's.
func TestEveryProgramCarriesTheTimeZones(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !slices.Contains(strings.Fields(string(linked)), "time/tzdata") {
		t.Errorf("time/tzdata is not linked in: %v", err)
	}
}
