package clients_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestEveryClientQueriesAnIndexWithANodeDown(t *testing.T) {
	t.Parallel()
	python, in := pythonWorkspace(t), typeScriptWorkspace(t)
	run(t, in("node_modules/.bin/tsc"))
	run(t, in("node_modules/.bin/tsc", "-p", "test"))
	c := clustertest.Start(t, cluster.Config{Shards: 3, Args: []string{"--index"}})
	var urls []string
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cl, err := client.New(client.Config{URLs: urls, Types: []actor.Definition{freight.Shipments}})
	must.Do(t, err)
	defer cl.Close()

	held := client.Where{Eq: "held & sealed+ü"}
	for i := range 1205 { // for two pages
		event := freight.CarrierEvent{Code: held.Eq.(string)}
		if i < 5 {
			event.Code = fmt.Sprint("eta-", i)
		}
		m, err := client.EncodeQuestion(cl, "1", actor.Key[freight.Shipment](fmt.Sprint(i)), event)
		must.Do(t, err)
		must.Do(t, cl.Go(ctx, m, func(client.Ack, error) {}))
	}
	must.Do(t, cl.Flush(ctx))
	c.Nodes[0].Kill()

	keys := map[actor.Key[freight.Shipment]]bool{}
	for key, err := range client.Find[freight.Shipment](ctx, cl, "status", held) {
		must.Do(t, err)
		keys[key] = true
	}
	if count, err := client.Count[freight.Shipment](ctx, cl, "status", held); err != nil || count != 1200 || len(keys) != 1200 {
		t.Errorf("Go finds %d and counts %d: %v", len(keys), count, err)
	}
	all, program := strings.Join(urls, ","), clustertest.Build(t, "cmd/keelhaul")
	command := func(args string) *exec.Cmd { return exec.Command(program, strings.Fields(args+" --url "+all)...) }
	expectOutputs(t, map[*exec.Cmd]string{
		python("tests/find.py", all):                          "1200 1200 2=eta-2 3=eta-3",
		in("node", "build/find.js", all):                      "1200 1200 2=eta-2 3=eta-3",
		command("find shipment status --prefix held --count"): "1200",
		command("find shipment status --gt eta-1 --limit 2"):  `KEY POSITION VALUE 2 1 "eta-2" 3 1 "eta-3"`,
		command("indexes shipment"):                           "NAME VERSION KIND STATE status 1 text ready",
		command("list shipment --prefix 1204"):                "KEY POSITION 1204 1",
	})
}

// expectOutputs compares what commands print, word by word.
func expectOutputs(t *testing.T, outputs map[*exec.Cmd]string) {
	for cmd, want := range outputs {
		if got, err := cmd.Output(); err != nil || strings.Join(strings.Fields(string(got)), " ") != want {
			t.Errorf("%q printed %q, and not %q: %v", cmd.Args, got, want, err)
		}
	}
}
