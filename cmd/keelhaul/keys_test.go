package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func output(t *testing.T, line string) (string, int) {
	var out bytes.Buffer
	code := run(t.Context(), new(connection), &terminal{out: &out, log: io.Discard}, strings.Fields(line))
	return strings.TrimSpace(out.String()), code
}

func TestASecureCluster(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Secure: true})
	dir, other := string(c.Keys), t.TempDir()
	published := func() {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			if text, code := output(t, "keys check "+dir); code == exitOK {
				return
			} else if time.Now().After(deadline) {
				t.Fatal(text)
			}
		}
	}
	expect(t, "keys new "+other, exitOK, "cluster.key +for every node")
	expect(t, "keys new "+other, exitFailed, "already")

	t.Setenv("KEELHAUL_URL", c.Nodes[0].HTTP)
	expect(t, "status", exitFailed, "https:// if it has keys")
	expect(t, "status --ca "+other+"/ca.crt", exitFailed, "cannot trust")
	t.Setenv("KEELHAUL_CA", c.Keys.Path(keys.CAFile))
	expect(t, "status", exitFailed, "unauthenticated")
	t.Setenv("KEELHAUL_TOKEN", c.Credentials.Token)
	expect(t, "status --url http://"+c.Nodes[0].HTTP, exitUsage, "never sent in the clear")
	expect(t, "keys rotate "+other, exitFailed, "nothing was changed.*not these")

	token, _ := output(t, "token add "+dir+" carrier --role send --type shipment")
	carrier := " --token-file " + other + "/carrier.token"
	if err := os.WriteFile(other+"/carrier.token", []byte(token+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(t, "token list "+dir, exitOK, "carrier +send +shipment +never")
	for step := range 3 {
		published()
		expect(t, "keys rotate "+dir, exitOK, "Step "+"123"[step:step+1])
		expect(t, `send shipment/a payment {"cents":1}`+carrier, exitOK, "")
	}
	expect(t, "get shipment/a"+carrier, exitFailed, "forbidden")
	expect(t, "send account/a settle {}"+carrier, exitFailed, "forbidden")
	expect(t, "get shipment/a", exitOK, `paid_cents +3`)
	for _, via := range []string{"client", "http"} {
		expect(t, "bench --rate 100 --keys 10 --warmup 0s --duration 1s --via "+via, exitOK, "0 wrong")
	}

	expect(t, "token revoke "+dir+" carrier", exitOK, "Revoked")
	published()
	expect(t, `send shipment/a payment {"cents":1}`+carrier, exitFailed, "unauthenticated")
}

func TestVersionAndCompletion(t *testing.T) {
	expect(t, "version", exitOK, "^keelhaul .*go1")
	expect(t, "version --json", exitOK, `"platform":`)
	expect(t, "completion bash", exitOK, "__start_keelhaul")
	expect(t, "__complete token add keys a --role s", exitOK, "send")
}

// As from --type "$TYPE", with that variable unset.
func TestAnEmptyTypeGrantsNothing(t *testing.T) {
	dir := t.TempDir()
	expect(t, "keys new "+dir, exitOK, "")
	expect(t, "token add "+dir+" all --role send --type=", exitUsage, "--type is empty")
	expect(t, "token add "+dir+" all --role send --expires-in 0s", exitUsage, "more than zero")
	expect(t, "token add "+dir+" all --role send --type=shipment,", exitFailed, "cannot be empty")
}

// All nodes give out one address, which leads to the only one that has the files.
func TestKeysCheckTakesNoNodesWordForAnother(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	expect(t, "keys new "+string(folder), exitOK, "")
	current, err := folder.Fingerprint()
	if err != nil {
		t.Fatal(err)
	}
	node := func(has api.Keys) string {
		return scripted(t, func(w http.ResponseWriter, r *http.Request) {
			view := api.Cluster{Standing: api.Standing{ID: "c1"}, Nodes: []api.Node{{Name: "n1", URL: "http://" + r.Host}, {Name: "n2", URL: "http://" + r.Host}}}
			_ = json.NewEncoder(w).Encode(map[string]any{"/v1/keys": has, "/v1/cluster": view}[r.URL.Path])
		})
	}
	check := "keys check " + string(folder) + " --url "
	balancer := node(api.Keys{Fingerprint: current, Node: "n1", Cluster: "c1"})
	expect(t, check+balancer, exitFailed, "n2: unknown: another node, n1")
	expect(t, check+balancer+","+node(api.Keys{Fingerprint: "old", Node: "n2", Cluster: "c1"}), exitFailed, "n2: not these")
	expect(t, check+balancer+","+node(api.Keys{Fingerprint: current, Node: "n2", Cluster: "c2"}), exitFailed, "n2: unknown")
	expect(t, check+balancer+","+node(api.Keys{Fingerprint: current, Node: "n2", Cluster: "c1"}), exitOK, "n2 +current")
	expect(t, check+node(api.Keys{Fingerprint: current}), exitFailed, "earlier release")
}

func TestRotationWaitsForTheFoldersThatARecoveryGaveUp(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	expect(t, "keys new "+string(folder), exitOK, "")
	rotateWith := func(givenUp ...api.GivenUpDisk) string {
		return "keys rotate " + string(folder) + " --url " + scripted(t, func(w http.ResponseWriter, r *http.Request) {
			current, _ := folder.Fingerprint()
			view := api.Cluster{Standing: api.Standing{ID: "c1"}, Nodes: []api.Node{{Name: "n1", URL: "http://" + r.Host}}, GivenUp: givenUp}
			_ = json.NewEncoder(w).Encode(map[string]any{"/v1/keys": api.Keys{Fingerprint: current, Node: "n1", Cluster: "c1"}, "/v1/cluster": view}[r.URL.Path])
		})
	}
	n2, n3 := api.GivenUpDisk{Name: "n2", ID: "b2"}, api.GivenUpDisk{Name: "n3", ID: "c3"}
	rotate := rotateWith(n2, n3)
	expect(t, rotate, exitFailed, "nothing was changed.*n2, n3.*--gone b2,c3")
	expect(t, rotate+" --gone b2", exitFailed, "nothing was changed")
	expect(t, rotate+" --gone b2,c3", exitOK, "Step 1")
	expect(t, rotate, exitOK, "Step 2")

	afterAnotherRecovery := rotateWith(n2, n3, api.GivenUpDisk{Name: "n2", ID: "d2"})
	expect(t, afterAnotherRecovery+" --gone b2,c3", exitFailed, "--gone d2")
	expect(t, afterAnotherRecovery+" --gone d2", exitOK, "Step 3")
	expect(t, afterAnotherRecovery, exitOK, "Step 1")

	expect(t, rotateWith(api.GivenUpDisk{Name: "n1", ID: "a1"}), exitFailed, "present n1 is another node.*do not empty")
}

func TestRotationTakesAnEarlierReleasesSilenceOnlyWithoutARecovery(t *testing.T) {
	const version = "# TYPE keelhaul_cluster_table_version gauge\nkeelhaul_cluster_table_version "
	for _, c := range []struct {
		speaks  uint32
		metrics string
		exit    int
		says    string
	}{
		{11, version + "17\n", exitOK, "Step 1"},
		{11, version + "1.099511627776e+12\n", exitFailed, "nothing was changed.*earlier release"},
		{11, "", exitFailed, "nothing was changed.*earlier release"},
		{12, "", exitOK, "Step 1"},
	} {
		folder := keys.Folder(t.TempDir())
		expect(t, "keys new "+string(folder), exitOK, "")
		expect(t, "keys rotate "+string(folder)+" --url "+scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/metrics" {
				_, _ = io.WriteString(w, c.metrics)
				return
			}
			current, _ := folder.Fingerprint()
			view := api.Cluster{Standing: api.Standing{ID: "c1", Node: "n1", InMajority: true}, Initialized: true, Nodes: []api.Node{{Name: "n1", URL: "http://" + r.Host, Speaks: c.speaks}}}
			_ = json.NewEncoder(w).Encode(map[string]any{"/v1/keys": api.Keys{Fingerprint: current, Node: "n1", Cluster: "c1"}, "/v1/cluster": view}[r.URL.Path])
		}), c.exit, c.says)
	}
}

// The node takes any keys, as one of an earlier release does.
func TestRotationNeedsTheHostsOfEveryNodesCertificate(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	must.Do(t, folder.Create("harbour-1", "freight.example"))
	ring := must.Get(keys.Open(env.System(slog.New(slog.DiscardHandler)), folder, []string{"127.0.0.1", "harbour-1", "n1.freight.example"}))
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{
			"/v1/keys":    api.Keys{Fingerprint: must.Get(folder.Fingerprint()), Node: "n1", Cluster: "c1"},
			"/v1/cluster": api.Cluster{Standing: api.Standing{ID: "c1"}, Nodes: []api.Node{{Name: "n1", URL: "https://" + r.Host}}},
		}[r.URL.Path])
	}))
	node.Listener = tls.NewListener(node.Listener, ring.APIConfig())
	node.Start()
	defer node.Close()
	rotate := "keys rotate " + string(folder) + " --timeout 1m --ca " + folder.Path(keys.CAFile) + " --url https://" + node.Listener.Addr().String()
	const refusal = "nothing was changed.*--hosts freight.example,harbour-1'"
	expect(t, rotate+" --hosts freight.example", exitFailed, refusal)
	expect(t, rotate+" --hosts freight.example --unchecked", exitOK, "Step 1")
	expect(t, rotate, exitFailed, refusal)
	expect(t, rotate+" --hosts frieght.example,harbour-1", exitFailed, "nothing was changed.*host n1.freight.example")
	for _, step := range []string{"1", "2", "3"} {
		expect(t, rotate+" --hosts freight.example,harbour-1", exitOK, "Step "+step)
	}
}

func TestRetakenRotationAsksANode(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	must.Do(t, folder.Create("freight.example"))
	must.Get(folder.Rotate())
	stranger := httptest.NewServer(http.NotFoundHandler())
	defer stranger.Close()
	retake := "keys rotate " + string(folder) + " --hosts frieght.example --url " + stranger.URL
	expect(t, retake, exitFailed, "nothing was changed.*--unchecked")
	expect(t, retake+" --unchecked", exitOK, "Step 1")
}
