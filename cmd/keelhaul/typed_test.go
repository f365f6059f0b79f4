package main

import (
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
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
		"status --ca=~/ca.crt":                                   "write the whole path",
	} {
		expect(t, line+" --url 127.0.0.1:1", exitUsage, pattern)
	}
}

func TestAKeyWithAFilesLineEndIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Shards: 3})
	for _, line := range []string{"erase KEY --yes", "send KEY payment {}", "get KEY", "history KEY", "pending KEY", "placement KEY"} {
		for _, key := range []string{"shipment/a\r", "shipment/a\n", "shipment/\ufeffa"} {
			var log strings.Builder
			term := &terminal{out: &log, log: &log}
			args := strings.Split(strings.Replace(line, "KEY", key, 1)+" --timeout 1m --url "+c.Nodes[0].URL, " ")
			if code := run(t.Context(), new(connection), term, args); code != exitUsage || !strings.Contains(log.String(), "line end") {
				t.Errorf("%q exited %d: %s", args, code, &log)
			}
		}
	}
}

func TestACommandThatCallsNoNodeNeedsNoURL(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/settings.yaml", []byte("url:\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(t, "keys new "+dir+"/a --config "+dir+"/settings.yaml", 0, "")
	expect(t, "keys new "+dir+"/b --url=", 0, "")
}

func TestAMistypedPathThatExistsIsNotLeftBehind(t *testing.T) {
	path := t.TempDir() + "/${NAME}"
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	expect(t, "status --ca "+path, exitUsage, "first move .* which exists")
}
