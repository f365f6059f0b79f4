package serve_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestANodeOutlivesItsLogsReader(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1})
	n, fees := c.Nodes[0], &ledger{t: t}
	fees.send(n)
	must.Do(t, n.Terminate(t.Context()))

	// Its standard error is a pipe whose only reader has come and gone.
	script := filepath.Join(t.TempDir(), "serve")
	must.Do(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nmkfifo \"$0.log\"\n: <\"$0.log\" &\nexec 2>\"$0.log\"\nwait\nexec '%s' \"$@\"\n", n.Program), 0o755))
	n.Program = script
	eventually(t, n.Start) // a file that a parallel test's child has inherited for writing cannot be run at once
	fees.audit(n)
}
