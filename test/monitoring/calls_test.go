package monitoring_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// strictBank takes money once for a key, and rejects that key with another amount.
type strictBank struct {
	mu    sync.Mutex
	down  bool
	taken map[string]int
}

func (b *strictBank) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var debit struct{ Cents int }
	_ = json.NewDecoder(r.Body).Decode(&debit)
	b.mu.Lock()
	defer b.mu.Unlock()
	switch key := r.Header.Get(api.HeaderID); {
	case b.down:
		w.WriteHeader(http.StatusServiceUnavailable)
	case b.taken[key] != 0 && b.taken[key] != debit.Cents:
		w.WriteHeader(http.StatusUnprocessableEntity)
	default:
		b.taken[key] = debit.Cents
	}
}

// turn sets whether the bank is down, and returns what it has taken in all.
func (b *strictBank) turn(down bool) (cents int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.down = down
	for _, c := range b.taken {
		cents += c
	}
	return cents
}

func TestOperatorSeesFailingCallsAndReconcilesAfterARestore(t *testing.T) {
	t.Parallel()
	chromium, program := need(t, "chromium", "google-chrome"), clustertest.Build(t, "cmd/keelhaul")
	bank, backup := &strictBank{down: true, taken: map[string]int{}}, t.TempDir()+"/backup"
	c := clustertest.Start(t, cluster.Config{Shards: 6, OwnDisks: true, Payments: bank})
	run := func(input string, args ...string) string {
		cmd := exec.Command(program, append(args, "--url", c.Nodes[0].URL)...)
		cmd.Stdin = strings.NewReader(input)
		out, _ := cmd.CombinedOutput()
		return fmt.Sprintf("%sexit %d", out, cmd.ProcessState.ExitCode())
	}
	soon := func(command string, wants ...string) {
		t.Helper()
		eventually(t, func() error { return says(run("", strings.Fields(command)...), wants...) })
	}
	fee := func(cents, charged int) {
		t.Helper()
		soon(fmt.Sprintf(`send shipment/1 customs_fee {"account":"acme","cents":%d} --id %d`, cents, cents), "exit 0")
		soon("get account/acme --json", fmt.Sprint(`"charged_cents": `, charged))
	}
	settle := func(id string) { soon("send account/acme settle {} --id "+id, "exit 0") }

	t.Log("A failing call is shown everywhere, at every look.")
	fee(500, 500)
	soon("backup "+backup, "exit 0")
	settle("first")
	soon("doctor", "Failing: 1 call", "account/acme", "503", "exit 1")
	for range 2 {
		must.Do(t, says(run("", "doctor"), "Failing: 1 call", "exit 1"))
	}
	soon("calls list --failing", "account/acme", "debit/1", "failing", "503")
	b := browse(t, chromium, c.Nodes[0].URL)
	b.sees("#verdict", "Degraded")
	b.eval("location.hash = '#/calls'")
	b.sees("main", "account/acme", "debit/1", "503")
	b.show("calls")
	b.click("main table a")
	b.sees("main", "call to payments", "503")
	bank.turn(false)
	soon("get account/acme --json", `"settled_cents": 500`)

	t.Log("After a restore the debit comes out larger, and waits for the operator.")
	for _, n := range c.Nodes {
		n.Kill()
		must.Do(t, n.EmptyDisk())
	}
	for _, n := range c.Nodes {
		must.Do(t, n.Start())
	}
	must.Do(t, says(run("", "restore", backup, "--nodes", "3"), "Calls to services are held", "exit 0"))
	fee(300, 800)
	settle("first")
	soon("status", "Calls:", "held", "exit 0")
	soon("doctor", "Calls to services are held", "exit 1")
	b.eval("location.hash = '#/calls'")
	b.sees("main", "keelhaul calls release --hold", "may repeat")
	b.show("calls-held")
	var list api.CallList
	must.Do(t, json.Unmarshal([]byte(strings.TrimSuffix(run("", "calls", "list", "--json"), "exit 0")), &list))
	if len(list.Calls) != 1 || !list.Calls[0].Held || list.Calls[0].Attempts != 0 || !strings.Contains(string(list.Calls[0].Request), "800") {
		t.Fatalf("the list is %+v", list)
	}
	keys := filepath.Join(t.TempDir(), "keys.txt")
	must.Do(t, os.WriteFile(keys, []byte(list.Calls[0].Key), 0o600))
	must.Do(t, says(run("yes\n", "calls", "release"), "give the keys", "still held", "exit 2"))
	must.Do(t, says(run("no\n", "calls", "release", "--keys", keys), "None is unknown", "1 call would leave", "still held", "exit 1"))
	must.Do(t, says(run("", "calls", "release", "--yes", "--hold", "1234"), "nothing was released", "exit 1"))
	must.Do(t, says(run("", "calls", "answer", "account/acme", list.Calls[0].ID, "--reply", `{"cent": 500}`), "cent", "exit 1"))
	must.Do(t, says(run("", "calls", "answer", "account/acme", list.Calls[0].ID, "--reply", `{"cents": 500}`), "exit 0"))
	soon("get account/acme --json", `"settled_cents": 500`)
	settle("second")
	must.Do(t, says(run("", "calls", "release", "--yes"), "exit 0"))
	soon("get account/acme --json", `"settled_cents": 800`)
	if taken := bank.turn(false); taken != 800 {
		t.Errorf("for fees of 800 cents the bank has taken %d", taken)
	}
	soon("calls", "No call is pending", "exit 0")
}
