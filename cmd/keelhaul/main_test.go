package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// expect runs a command line, and wants an exit code and output that matches a
// pattern: standard output on success, and otherwise standard error.
func expect(t *testing.T, line string, code int, pattern string) {
	t.Helper()
	var out, log bytes.Buffer
	term := &terminal{in: strings.NewReader(`{"code": "from stdin"}`), out: &out, log: &log}
	got := run(t.Context(), new(connection), term, strings.Fields(line))
	text := out.String()
	if code != exitOK {
		text = log.String()
	}
	if got != code || !regexp.MustCompile("(?s)"+pattern).MatchString(text) {
		t.Errorf("keelhaul %s\nexited %d, want %d and /%s/\n%s%s", line, got, code, pattern, &out, &log)
	}
}

func TestMistakesInTheCommandLine(t *testing.T) {
	for line, pattern := range map[string]string{
		"stauts":                      "Did you mean.*status",
		"status --frob":               "unknown flag.*keelhaul status --help",
		"status --url ftp://x":        "not a node's address",
		"init":                        `"nodes" not set`,
		"init --nodes 0":              "at least 1",
		"get box-1":                   "TYPE/KEY",
		"send shipment/a payment {x}": "not JSON",
		"bench --part 3/2":            "2/4",
		"bench --part 1/2":            "same --run and --start",
		"bench --mix parcels=1":       `no "parcels"`,
		"bench --cold 1":              "needs --stored",
		"bench local --form easy":     "standard, uneven",
		"bench --via pigeon":          "client, http, batch or balancer",
	} {
		expect(t, line, exitUsage, pattern)
	}
}

func TestNoNodeThere(t *testing.T) {
	stranger := httptest.NewServer(http.NotFoundHandler())
	expect(t, "status --url "+stranger.URL, exitFailed, "not as Keelhaul would")
	stranger.Close()
	t.Setenv("KEELHAUL_URL", stranger.URL)
	for _, line := range []string{"status", "get shipment/a", "send shipment/a payment --timeout 1s", "init --nodes 1 --wait 100ms"} {
		expect(t, line, exitUnavailable, stranger.URL)
	}
}

// hangUp is a listener whose first connections die at once.
type hangUp struct {
	net.Listener
	times int
}

func (l *hangUp) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.times > 0 {
		l.times--
		conn.Close()
		return l.Accept()
	}
	return conn, err
}

func TestSendOutlastsItsNodesRestart(t *testing.T) {
	behind := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(clustertest.Start(t, cluster.Config{Nodes: 1}).Nodes[0].URL)))
	node := httptest.NewUnstartedServer(behind)
	node.Listener = &hangUp{node.Listener, 2}
	node.Start()
	defer node.Close()
	expect(t, `send shipment/a payment {"cents":1} --timeout 2m --url `+node.URL, exitOK, `{"events":1}`)
}

// The node is not up at first, its peers come one by one, and the answer to the
// request that founds the cluster is lost.
func TestInitIsPatient(t *testing.T) {
	var mu sync.Mutex
	view := api.Cluster{Standing: api.Standing{ID: "c1"}}
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case r.Method == http.MethodGet:
			if len(view.Nodes) < 3 {
				view.Nodes = append(view.Nodes, api.Node{State: "alive"})
			}
			_ = json.NewEncoder(w).Encode(view)
			view.InMajority = view.Initialized
		case view.Initialized:
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(api.Errorf(api.CodeAlreadyInitialized, "once is enough"))
		default:
			_, _ = io.Copy(io.Discard, r.Body)
			view.Initialized = true
			panic(http.ErrAbortHandler)
		}
	}))
	node.Listener = &hangUp{node.Listener, 2}
	node.Start()
	defer node.Close()
	expect(t, "init --nodes 3 --url "+node.URL, exitOK, "Founded cluster c1: 3 nodes")
	expect(t, "init --nodes 3 --url "+node.URL, exitFailed, "already_initialized")
}

func TestCommandsOnARealCluster(t *testing.T) {
	nodes := clustertest.Start(t, cluster.Config{Nodes: 3}).Nodes
	t.Setenv("KEELHAUL_URL", nodes[0].URL)
	const fee = `send shipment/box customs_fee {"account":"acme","cents":900} --id customs/812`
	result := filepath.Join(t.TempDir(), "result.json")
	for _, step := range []struct {
		line    string
		code    int
		pattern string
	}{
		{"status --check", exitOK, `healthy.*n3 +alive`},
		{"status --json", exitOK, `"in_majority": true`},
		{fee, exitOK, `customs/812 +1 +\d+ +(true|false) +{"events":1}`},
		{fee + " --json", exitOK, `"duplicate": true`},
		{"send shipment/box carrier_event -", exitOK, `{"events":2}`},
		{`send shipment/box payment {"cents":0}`, exitFailed, "refused: cents must be more than 0"},
		{"send shipment/box frobnicate", exitFailed, "unknown_message"},
		{"get shipment/box", exitOK, `after 3 turns.*status +"from stdin".*fees_cents +900`},
		{"get parcel/box", exitFailed, "unknown_type"},
		{"history shipment/box", exitOK, `id customs/812 +customs_fee +applied.*refused: cents`},
		{"history shipment/none --json", exitOK, `"turns": \[\]`},
		{"placement shipment/box", exitOK, `n\d, n\d, n\d`},
		{"bench preload --stored 50", exitOK, ""},
		{"bench --rate 300 --keys 100 --warmup 0s --duration 1s --stored 50 --cold 5 --out " + result, exitOK, `events_per_s=.* wrong=0\n$`},
		{"bench merge " + result, exitOK, `wrong=0\n$`},
		{"bench --rate 100 --keys 5 --warmup 0s --duration 1s --mix payment=1 --state-bytes 5000 --past-events 300 --random-ids --commit abc --record " + result + "l", exitOK, `wrong=0\n$`},
		{"bench --via http --rate 50 --keys 5 --warmup 0s --duration 1s --mix carrier=1 --stored 1000000 --cold 50", exitFailed, "not been preloaded"},
	} {
		expect(t, step.line, step.code, step.pattern)
	}
	const want = `^{"commit":"abc","date":"20.*"command":"keelhaul bench --rate=100 .*--mix=payment=1 --random-ids=true","variant":"","result":{"events_per_s":.*"wrong":0}}\n$`
	if line, err := os.ReadFile(result + "l"); err != nil || !regexp.MustCompile(want).Match(line) {
		t.Errorf("it recorded %s, %v", line, err)
	}
}

func TestStatusTellsOfAStalledShard(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Cluster{
			Standing: api.Standing{Node: "n1", InMajority: true}, Initialized: true,
			Nodes: []api.Node{{Name: "n1", State: api.NodeAlive, Stalled: 1}}, Shards: api.ShardCounts{Total: 8, Stalled: 1},
		})
	}))
	defer node.Close()
	expect(t, "status --url "+node.URL, exitOK, "partly stalled.*Stalled: +1 shard.*n1 +alive, stalled")
	expect(t, "status --check --url "+node.URL, exitFailed, "partly stalled")
}

func TestBugMistypedSubcommandExits0(t *testing.T) {
	for line, pattern := range map[string]string{
		"node drian n1":            `unknown command "drian"`,
		"token remove keys feed":   `unknown command "remove"`,
		"keys rotat keys":          `unknown command "rotat"`,
		"disk inspec data":         `unknown command "inspec"`,
		"watch a/b --last-token 5": "needs --from",
	} {
		expect(t, line, exitUsage, pattern)
	}
	expect(t, "node", exitOK, "Usage")
}
