package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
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

// The node has refused "paid" and then "open" of a, and "paid" of b. A payment is too early until its actor is open, and b's erases.
func TestRedoGoesByEachTurnsAnswerAndTheOperatorsLists(t *testing.T) {
	for flags, c := range map[string]struct {
		code          int
		says, applied string
	}{
		"":               {exitFailed, "1 redo failed", "t/a@2 t/a@1"},
		"--except t/b@1": {exitOK, "1 +left out", "t/a@2 t/a@1"},
		"--except open":  {exitFailed, "2 redos failed", ""},
		"--except paid":  {exitFailed, "several actors.*nothing was redone", ""},
		"--anyway paid":  {exitFailed, "several actors.*nothing was redone", ""},
		"--anyway t/b@1": {exitOK, "3 +redone", "t/a@2 t/a@1"},
	} {
		var mu sync.Mutex
		var applied []string // of a
		node := http.NewServeMux()
		node.Handle("GET /v1/turns", saying(200, `{"turns": [{"type": "t", "key": "a", "position": 1, "id": "paid"},
			{"type": "t", "key": "a", "position": 2, "id": "open"}, {"type": "t", "key": "b", "position": 1, "id": "paid"}]}`))
		node.Handle("GET /v1/cluster", saying(200, `{"node": "n1", "in_majority": true, "version": 14}`))
		node.HandleFunc("POST /v1/redo", func(w http.ResponseWriter, r *http.Request) {
			var order api.Redo
			_ = json.NewDecoder(r.Body).Decode(&order) // the command's
			mu.Lock()
			defer mu.Unlock()
			var problem *api.Error
			switch {
			case order.Actor == "t/b" && !order.Anyway:
				problem = api.Errorf(api.CodeConflict, "it would erase; list it in --anyway")
			case order.Actor == "t/a" && order.Position == 1 && len(applied) == 0:
				problem = api.Errorf(api.CodeNotYet, "too early")
			case order.Actor == "t/a":
				applied = append(applied, fmt.Sprint("t/a@", order.Position))
			}
			if problem == nil {
				_, _ = io.WriteString(w, "{}")
				return
			}
			saying(problem.Status, string(must.Get(json.Marshal(problem)))).ServeHTTP(w, r)
		})
		if flag, line, ok := strings.Cut(flags, " "); ok {
			flags = flag + " " + keysFile(t, line)
		}
		expect(t, "redo t --since 1h --yes --url "+scripted(t, node.ServeHTTP)+" "+flags, c.code, c.says)
		mu.Lock()
		if got := strings.Join(applied, " "); got != c.applied {
			t.Errorf("with %q it has applied %q, and not %q", flags, got, c.applied)
		}
		mu.Unlock()
	}
}

func TestRedoNeedsTheOperatorsWordWhileANodeMayMakeNoCheck(t *testing.T) {
	var redos atomic.Int32
	node := http.NewServeMux()
	node.Handle("GET /v1/turns", saying(200, `{"turns": [{"type": "t", "key": "a", "position": 1, "id": "forget"}]}`))
	node.Handle("GET /v1/cluster", saying(200, `{"node": "n1", "in_majority": true, "version": 13}`))
	node.HandleFunc("POST /v1/redo", func(w http.ResponseWriter, _ *http.Request) {
		redos.Add(1)
		_, _ = io.WriteString(w, "{}")
	})
	line := "redo t --since 1h --yes --url " + scripted(t, node.ServeHTTP)
	expect(t, line, exitFailed, "nothing was redone.*upgrade every node")
	expect(t, line+" --anyway "+keysFile(t, "forget"), exitOK, "1 +redone")
	if redos.Load() != 1 {
		t.Errorf("the node has had %d redos", redos.Load())
	}
}

// An old connector has put the dead letter of a refused fee back, under an id that nothing links to the first.
func TestRedoHoldsAnOldRefusalThatMayHaveComeBack(t *testing.T) {
	for _, c := range []struct {
		first, later, flags string
		code                int
	}{
		{`"unlinked": true`, `"unlinked": true, "body": {"cents": 900, "fee": {"id": "f1-b"}}`, "", exitFailed},
		{`"unlinked": true`, `"unlinked": true, "body": {"fee": {"id": "f1"}, "cents": 900}`, "", exitFailed},
		{`"unlinked": true`, `"unlinked": true, "body": {"cents": 900, "fee": {"id": "f1-b"}}`, "--anyway", exitOK},
		{`"unlinked": true`, `"unlinked": true, "body": {"cents": 901, "fee": {"id": "f1-b"}}`, "", exitOK},
		{`"unlinked": true`, `"unlinked": false, "body": {"cents": 900, "fee": {"id": "f1-b"}}`, "", exitOK},
		{`"unlinked": false`, `"unlinked": true, "body": {"cents": 900, "fee": {"id": "f1-b"}}`, "", exitOK},
	} {
		var redos atomic.Int32
		node := http.NewServeMux()
		node.Handle("GET /v1/cluster", saying(200, `{"node": "n1", "in_majority": true, "version": 14}`))
		node.HandleFunc("GET /v1/turns", func(w http.ResponseWriter, r *http.Request) {
			turns := `{"type": "t", "key": "a", "position": 1, "id": "fees/f1", "body": {"cents": 900, "fee": {"id": "f1"}}, ` + c.first + "}"
			if r.FormValue("outcome") == "" {
				turns += `, {"type": "t", "key": "a", "position": 2, "id": "fees/f1-b", ` + c.later + "}"
			}
			saying(200, `{"turns": [`+turns+"]}").ServeHTTP(w, r)
		})
		node.HandleFunc("POST /v1/redo", func(w http.ResponseWriter, _ *http.Request) {
			redos.Add(1)
			_, _ = io.WriteString(w, "{}")
		})
		if c.flags != "" {
			c.flags += " " + keysFile(t, "t/a@1")
		}
		says := map[int]string{exitOK: "1 +redone", exitFailed: "1 redo failed"}[c.code]
		expect(t, "redo t --since 1h --yes --url "+scripted(t, node.ServeHTTP)+" "+c.flags, c.code, says)
		if (redos.Load() == 1) != (c.code == exitOK) {
			t.Errorf("%+v has had %d redos", c, redos.Load())
		}
	}
}
