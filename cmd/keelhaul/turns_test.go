package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestTurnsAreChosenAndRedone(t *testing.T) {
	t.Setenv("KEELHAUL_URL", clustertest.Start(t, cluster.Config{Nodes: 1, Args: []string{"--feed"}}).Nodes[0].URL)
	for i := 1; i <= 12; i++ { // the first two are refused
		code := exitOK
		if i <= 2 {
			code = exitFailed
		}
		expect(t, fmt.Sprintf(`send shipment/box payment {"cents":%d} --id p%d`, max(i-2, 0), i), code, "")
	}
	list := func(lines string) string {
		file := filepath.Join(t.TempDir(), "except")
		must.Do(t, os.WriteFile(file, []byte(lines), 0o600))
		return file
	}
	const oneRow = `BODY\n%s[^\n]*\n$`
	for _, step := range []struct {
		line    string
		code    int
		pattern string
	}{
		{"history shipment/box --last 1", exitOK, fmt.Sprintf(oneRow, `12 [^\n]* n1 +[0-9a-f]{8} `)},
		{"history shipment/box --last 1 --outcome refused", exitOK, fmt.Sprintf(oneRow, "2 ")},
		{"history shipment/box --last 99 --from 12", exitOK, fmt.Sprintf(oneRow, "12 ")},
		{"history shipment/box --outcome refused --from 2", exitOK, fmt.Sprintf(oneRow, "2 ")},
		{"history shipment/none --last 3", exitOK, "No turns"},
		{"history shipment/box --build 0.1.0/00000001", exitOK, "No turns"},
		{"history shipment/box --until 1h", exitOK, "No turns"},
		{"history shipment/box --since yesterday", exitUsage, "a time with its zone"},
		{"history shipment/box --build v7", exitUsage, "eight hexadecimal digits"},
		{"feed shipment --outcome refused --since 1h", exitOK, `^({[^\n]*"id":"p[12]"[^\n]*\n){2}$`},
		{"turns shipment --outcome refused --message payment", exitOK, `^({[^\n]*"id":"p[12]"[^\n]*\n){2}$`},
		{"turns parcel", exitFailed, "unknown_type"},
		{"redo shipment", exitUsage, "--build or --since"},
		{"redo shipment --since 1h", exitFailed, `2 +to redo.*out of order.*another id.*not confirmed`},
		{"redo shipment --since 1h --except " + list("p1\r\n") + " --dry-run", exitOK, `1 +to redo.*box@2.*1 +left out.*box@1`},
		{"redo shipment --since 1h --yes --except " + list("p99"), exitFailed, `"p99"; nothing was redone`},
		{"redo shipment --since 1h --yes --except " + list("shipment/box@2"), exitOK, `1 +refused again.*box@1`},
		{"calls hold --service paymnts", exitFailed, `only \["payments"\]`},
		{"calls hold --service payments", exitOK, "are held, since"},
		{"calls release --service paymnts", exitFailed, "but those to payments are"},
		{"calls release --service payments", exitOK, "has ended"},
		{"top", exitOK, `shipment/payment +0 +0.0 +2 `},
	} {
		expect(t, step.line, step.code, step.pattern)
	}
}
