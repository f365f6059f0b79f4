package clients_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestEveryClientBrowsesWithALimitedToken(t *testing.T) {
	t.Parallel()
	python, in := pythonWorkspace(t), typeScriptWorkspace(t)
	run(t, in("node_modules/.bin/tsc"))
	run(t, in("node_modules/.bin/tsc", "-p", "test"))
	c := clustertest.Start(t, cluster.Config{Program: clustertest.Build(t, "test/audit/depot"), Shards: 3, Secure: true})
	program, url, ca := clustertest.Build(t, "cmd/keelhaul"), c.Nodes[0].URL, c.Keys.Path(keys.CAFile)
	token := must.Get(c.Keys.Admin()).Token
	command := func(args string) *exec.Cmd {
		cmd := exec.Command(program, strings.Fields(args+" --url "+url)...)
		cmd.Env = append(os.Environ(), "KEELHAUL_CA="+ca, "KEELHAUL_TOKEN="+token)
		return cmd
	}
	run(t, command("send locker/other poke"))
	run(t, command(`send locker/a&b+0 beat {"due_ms":4102444800000,"every_ms":60000}`))
	token = strings.TrimSpace(string(must.Get(command("token add " + string(c.Keys) + " portal --role read,send --message put --key-prefix a&b+").Output())))
	awaitKeys(t, c)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cl := must.Get(client.New(client.Config{URLs: []string{url}, Token: token, TLS: must.Get(client.Trusting(ca))}))
	defer cl.Close()
	for i := range 1100 { // for two pages of each
		name := fmt.Sprint("a&b+", i)
		for _, key := range []string{name, "a&b+0"} {
			put := client.Message{Type: "locker", Key: key, Name: "put", ID: name, Body: fmt.Appendf(nil, `{"key": %q, "value": 7}`, name)}
			must.Do(t, cl.Go(ctx, put, func(client.Ack, error) {}))
		}
	}
	must.Do(t, cl.Flush(ctx))

	var listed []string
	for a, err := range cl.ListPrefix(ctx, "locker", "a&b+1099") {
		must.Do(t, err)
		listed = append(listed, a.Key)
	}
	if p := must.Get(cl.Pending(ctx, "locker", "a&b+0")); len(listed) != 1 || len(p.Timers) != 1 || p.Timers[0].Name != "beat" {
		t.Errorf("Go lists %q, and finds %+v pending", listed, p)
	}
	const browsed = "1100 a&b+1099 1100 a&b+999=7 beat 60000 admin"
	expectOutputs(t, map[*exec.Cmd]string{
		python("tests/browse.py", url, ca, token):                     browsed,
		in("node", "build/browse.js", url, ca, token):                 browsed,
		command("items locker/a&b+0 slots --after a&b+997 --limit 1"): "KEY VALUE a&b+998 7",
		command("pending locker/a&b+0"):                               "WHAT MESSAGE DUE (UTC) NOTES timer beat tick 2100-01-01 00:00:00 every 1m0s",
	})
	for _, args := range []string{"send locker/a&b+0 poke", "send locker/other put", "pending locker/other", "items locker/other slots"} {
		if output, err := command(args).CombinedOutput(); err == nil || !strings.Contains(string(output), "is limited to") {
			t.Errorf("%s: %v: %s", args, err, output)
		}
	}
}
