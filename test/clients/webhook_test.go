package clients_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/released"
	"github.com/keelhaul/keelhaul/test/solo"
)

// earlyInOldPython must end by itself, and get past its early event.
const earlyInOldPython = `
import keelhaul, sys, unittest
order = keelhaul.Client(sys.argv[1], timeout=60).actor("order", sys.argv[2])
unittest.TestCase().assertRaisesRegex(keelhaul.Problem, "not.yet", order.send, "event", {}, id="e")
order.send("open")
assert order.send("event", {}, id="e").position == 2
`

func TestEveryClientSendsWebhooks(t *testing.T) {
	t.Parallel()
	python, in, cli := pythonWorkspace(t), typeScriptWorkspace(t), clustertest.Build(t, "cmd/keelhaul")
	url, stop := solo.Start(early.Orders)
	defer stop()

	run(t, python("tests/webhook.py", url))
	run(t, in("npx", "tsc"))
	run(t, in("npx", "tsc", "-p", "test"))
	run(t, in("node", "build/webhook.js", url))
	for _, release := range released.All {
		run(t, pythonWorkspaceOf(t, filepath.Join(release.Source(t), "clients"))("-c", earlyInOldPython, url, release.Commit))
		send := exec.CommandContext(t.Context(), release.Build(t, "cmd/keelhaul"), "--url", url, "--timeout", "1m", "send", "order/closed", "event")
		if said, _ := send.CombinedOutput(); send.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "is not open") {
			t.Errorf("the Go client of %s does not take it as final: %s", release.Commit, said)
		}
	}
	for _, step := range [][2]string{
		{"order event -", "not_yet"},
		{"order open", "write TYPE/KEY"},
		{"order/cli open", `"position": 1`},
		{"order event -", `"id": "e1"`},
		{"order/cli event -", `"duplicate": true`},
		{"order/cli event - --id e2", "takes its id"},
	} {
		send := exec.CommandContext(t.Context(), cli, strings.Fields("--json --url "+url+" send "+step[0])...)
		send.Stdin = strings.NewReader("\ufeff" + `{"id": "e1", "new": null, "data": {"order": "cli"}}`)
		if said, _ := send.CombinedOutput(); !strings.Contains(string(said), step[1]) {
			t.Errorf("send %s: want %s in %s", step[0], step[1], said)
		}
	}
}
