package clients_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// A release that renames a field takes an event and is rolled back. The earlier one cannot read that body, to compare a redelivery with it.
func TestEveryClientShowsTheFirstAnswerOfAnUnverifiedID(t *testing.T) {
	t.Parallel()
	python, in := pythonWorkspace(t), typeScriptWorkspace(t)
	program, cli := clustertest.Build(t, "test/release/canary"), clustertest.Build(t, "cmd/keelhaul")
	release := func(name string) string { return filepath.Join(filepath.Dir(program), name) }
	must.Do(t, os.Symlink(program, release("first")))
	must.Do(t, os.Symlink(program, release("careful")))
	c := clustertest.Start(t, cluster.Config{Program: release("first"), Nodes: 1, Shards: 1})
	n := c.Nodes[0]
	deploy := func(name string) {
		must.Do(t, n.Terminate(t.Context()))
		n.Program = release(name)
		must.Do(t, n.Start())
		must.Do(t, c.AwaitWhole(t.Context()))
	}
	deploy("careful")
	cl := must.Get(client.New(client.Config{URLs: []string{n.URL}}))
	defer cl.Close()
	must.Get(cl.Send(t.Context(), client.Message{Type: "shipment", Key: "box", Name: "charge", ID: "e", Body: []byte(`{"Fee":{"Amount":900}}`)}))
	deploy("first")

	run(t, python("tests/unverified.py", n.URL))
	run(t, in("npx", "tsc"))
	run(t, in("npx", "tsc", "-p", "test"))
	run(t, in("node", "build/unverified.js", n.URL))
	send := exec.CommandContext(t.Context(), cli, "--url", n.URL, "send", "shipment/box", "charge", `{"Fee":{"Cents":900}}`, "--id", "e")
	output, _ := send.CombinedOutput()
	if send.ProcessState.ExitCode() != 1 || !regexp.MustCompile(`(?s)e +1 +\d+ +applied +"charged".*id_unverified`).Match(output) {
		t.Errorf("the command exits %d:\n%s", send.ProcessState.ExitCode(), output)
	}
}
