package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestWhatAScriptGetsWrongIsRefused(t *testing.T) {
	for line, pattern := range map[string]string{
		"send-all shipment payment --id --dry-run":               "would take the next flag",
		"export shipment --output --json":                        "would take the next flag",
		"send-all shipment payment --id a --prefix A --prefix B": "--prefix takes one value",
		"find shipment status --eq held --eq lost":               "--eq takes one value",
		"calls release --yes --hold=":                            "--hold is empty",
		"erase shipment/a --yes --url=":                          "--url is empty",
		"status --timeout 30":                                    `--timeout "30" must be a time with its unit`,
		"init --nodes 3 --disks-never-restored no":               "write --disks-never-restored=no",
		"status --timeout 0":                                     "would give up at once",
		"status --url http://127.0.0.1:1/#/actors":               "not a node's address",
		"status --ca=~/ca.crt":                                   "write the whole path",
	} {
		expect(t, line+" --url 127.0.0.1:1", exitUsage, pattern)
	}
}

func asWindowsSaves(text string) string {
	return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n")))
}

func TestFilesAndKeysThatHaveBeenThroughWindows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Secure: true})
	for _, file := range []string{keys.ClusterFile, keys.TokensFile, keys.CAFile, keys.AdminTokenFile} {
		path := c.Keys.Path(file)
		must.Do(t, os.WriteFile(path, []byte(asWindowsSaves(string(must.Get(os.ReadFile(path))))), 0o600))
	}
	c.Nodes[0].Kill()
	must.Do(t, c.Nodes[0].Start())
	at := " --timeout 1m --ca " + c.Keys.Path(keys.CAFile) + " --token-file " + c.Keys.Path(keys.AdminTokenFile) + " --url " + c.Nodes[0].URL
	wantSaid(t, "init --nodes 3"+at, "", exitFailed, "already") // which waits for the node
	wantSaid(t, "send shipment/a payment - --id=--json"+at, asWindowsSaves(`{"cents": 5}`), exitOK, "--json", `{"events":1}`)

	var log strings.Builder
	command := &cli{out: &log, log: &log}
	if code := command.run(t.Context(), append(strings.Fields("erase --yes"+at), "shipment/a\r")); code != exitUsage || !strings.Contains(log.String(), "line end") {
		t.Errorf("erasing a key with a line end exited %d: %s", code, &log)
	}
}

func TestTokensEditedByHandGrantNoMoreThanTheySay(t *testing.T) {
	dir := t.TempDir()
	entry := `{"name": "a", "roles": ["read"], "sha256": "` + strings.Repeat("0", 64) + `"`
	write := func(text string) {
		must.Do(t, os.WriteFile(filepath.Join(dir, keys.TokensFile), []byte("["+text+"]"), 0o600))
	}
	write(entry + `, "types": []}`)
	expect(t, "token list "+dir, exitFailed, "empty list of types")
	write(entry + `, "types": ["account"], "types": null}`)
	expect(t, "token list "+dir, exitFailed, "duplicate")
	write(entry + "}," + entry + "}")
	expect(t, "token revoke "+dir+" a", exitOK, "Revoked")
	expect(t, "token list --json "+dir, exitOK, `^\[\]`)
}
