package clients_test

import (
	"context"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	rotateInPython = `
import shutil, sys, keelhaul
url, token, mine, new = sys.argv[1:]
client = keelhaul.Client(url, token=token, ca=mine)
shutil.copy(new, mine)
client.actor("shipment", "python").send("payment", {"cents": 1})`

	rotateInTypeScript = `
import { copyFileSync, readFileSync } from "node:fs";
import { Client } from "keelhaul";
import { trusting } from "keelhaul/node";
const [url, token, mine, fresh] = process.argv.slice(1);
const box = new Client({ urls: [url], token, fetch: trusting(() => readFileSync(mine, "utf8")) }).actor("shipment", "typescript");
if (await box.read({ timeoutMs: 500 }).catch(() => false)) throw new Error("it trusts an authority that it was not given");
copyFileSync(fresh, mine);
await box.send("payment", { cents: 1 });`
)

// Each client begins with another authority than the nodes', and its file is then replaced.
func TestBugRunningClientsAreCutOffByKeyRotation(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Secure: true})
	url, token, fresh := c.Nodes[0].URL, c.Credentials.Token, c.Keys.Path(keys.CAFile)
	old := func(t *testing.T) string {
		folder := keys.Folder(t.TempDir())
		must.Do(t, folder.Create())
		return folder.Path(keys.CAFile)
	}
	t.Run("Go", func(t *testing.T) {
		mine := old(t)
		trust, err := client.Trusting(mine)
		must.Do(t, err)
		sender, err := client.New(client.Config{URLs: []string{url}, Token: token, TLS: trust})
		must.Do(t, err)
		defer sender.Close()
		authorities, err := os.ReadFile(fresh)
		must.Do(t, err)
		must.Do(t, os.WriteFile(mine, authorities, 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err = sender.Send(ctx, client.Message{Type: "shipment", Key: "go", Name: "payment", Body: []byte(`{"cents": 1}`)})
		must.Do(t, err)
	})
	t.Run("Python", func(t *testing.T) {
		run(t, pythonWorkspace(t)("-c", rotateInPython, url, token, old(t), fresh))
	})
	t.Run("TypeScript", func(t *testing.T) {
		in := typeScriptWorkspace(t)
		run(t, in("node_modules/.bin/tsc"))
		run(t, in("node", "--input-type=module", "-e", rotateInTypeScript, url, token, old(t), fresh))
	})
}
