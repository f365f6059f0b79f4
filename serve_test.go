package keelhaul

import (
	"io"
	"strings"
	"testing"
)

// The chart passes the pod's label, which a cluster may fail to set.
func TestAnEmptyZoneIsRefused(t *testing.T) {
	cmd := App{}.serveCommand()
	cmd.SetArgs([]string{"--name=n1", "--data=" + t.TempDir(), "--listen=nowhere", "--http=nowhere", "--zone="})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "--zone is empty") {
		t.Errorf("serve ends with %v", err)
	}
}
