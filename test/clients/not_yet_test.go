package clients_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/released"
	"github.com/keelhaul/keelhaul/test/solo"
)

const doubtedInPython = `
import keelhaul, sys, unittest
from concurrent.futures import ThreadPoolExecutor
client = keelhaul.Client(sys.argv[1], timeout=60)
orders = [client.actor("order", str(i)) for i in range(64)]
def send(order):
    unittest.TestCase().assertRaises(keelhaul.NotYet, order.send, "event", {"id": "early-" + order.key}, id="early-" + order.key)
    order.send("open")
list(ThreadPoolExecutor(64).map(send, orders))
`

const doubtedInTypeScript = `
import assert from "node:assert/strict";
import { Client, NotYet } from "keelhaul";
const client = new Client({ urls: [process.argv[1]], timeoutMs: 60_000 });
await Promise.all(Array.from({ length: 64 }, async (_, i) => {
  const [order, id] = [client.actor("order", String(i)), "early-" + i];
  await assert.rejects(order.send("event", { id }, { id }), NotYet);
  await order.send("open", {});
}));
`

// withholder is a proxy that keeps back each event's first request, and leaves its sender in doubt.
type withholder struct {
	node http.Handler

	mu       sync.Mutex
	seen     map[string]bool
	withheld []*http.Request
	batched  int // retries that have come in batches
}

var earlyID = regexp.MustCompile(`early-\d+`)

func (p *withholder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/cluster/routes" || p.withholds(r) { // the routes would lead around the proxy
		w.WriteHeader(http.StatusGatewayTimeout)
		return
	}
	time.Sleep(50 * time.Millisecond) // so that retries gather
	p.node.ServeHTTP(w, r)
}

func (p *withholder) withholds(r *http.Request) (first bool) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	ids := earlyID.FindAllString(string(body), -1)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		first, p.seen[id] = first || !p.seen[id], true
	}
	if first {
		p.withheld = append(p.withheld, r.Clone(context.Background()))
	} else if r.URL.Path == "/v1/batch" {
		p.batched += len(ids)
	}
	return first
}

func TestNotYetInABatchEndsADoubt(t *testing.T) {
	t.Parallel()
	python, in := pythonWorkspace(t), typeScriptWorkspace(t)
	run(t, in("npx", "tsc"))
	for language, program := range map[string]*exec.Cmd{
		"Python":     python("-c", doubtedInPython),
		"TypeScript": in("node", "--input-type=module", "-e", doubtedInTypeScript),
	} {
		t.Run(language, func(t *testing.T) {
			node, stop := solo.Start(early.Orders)
			defer stop()
			p := &withholder{node: httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node))), seen: map[string]bool{}}
			proxy := httptest.NewServer(p)
			defer proxy.Close()
			program.Args = append(program.Args, proxy.URL)
			run(t, program)
			if proxy.Close(); p.batched == 0 {
				t.Error("no retry came in a batch")
			}
			for _, late := range p.withheld {
				answer := httptest.NewRecorder()
				if p.node.ServeHTTP(answer, late); !strings.Contains(answer.Body.String(), "older than its sender's last") || strings.Contains(answer.Body.String(), `"duplicate":false`) {
					t.Errorf("a copy from before \"not yet\" got %s", answer.Body)
				}
			}
		})
	}
}

const earlyInOldTypeScript = `
import assert from "node:assert/strict";
import { Client } from "keelhaul";
const order = new Client({ urls: [process.argv[1]], timeoutMs: 60_000 }).actor("order", process.argv[2]);
await assert.rejects(order.send("event", {}, { id: "e" }), { name: process.argv[3], message: /is not open/ });
await order.send("open", {});
assert.equal((await order.send("event", {}, { id: "e" })).position, 2);
`

func TestReleasedTypeScriptClientsGetPastAnEarlyEvent(t *testing.T) {
	t.Parallel()
	node, stop := solo.Start(early.Orders)
	defer stop()
	for i, release := range released.All {
		in := typeScriptWorkspaceOf(t, filepath.Join(release.Source(t), "clients"))
		run(t, in("node_modules/.bin/tsc"))
		class := "NotYet"
		if release.ClusterVersion < 11 {
			class = "Problem"
		}
		run(t, in("node", "--input-type=module", "-e", earlyInOldTypeScript, node, fmt.Sprint(i), class))
	}
}
