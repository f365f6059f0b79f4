package monitoring_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// The call of an actor that was erased after a restore is parked. Skip says what it ends,
// and the account learns that its debit has no answer.
func TestSkipEndsACallAlikeOnBothPages(t *testing.T) {
	chromium, program := need(t, "chromium", "google-chrome"), clustertest.Build(t, "cmd/keelhaul")
	c := clustertest.Start(t, cluster.Config{Shards: 3, Payments: &strictBank{down: true}})
	soon := func(t *testing.T, want, command string, args ...any) {
		t.Helper()
		eventually(t, func() error {
			out, err := exec.Command(program, append(strings.Fields(fmt.Sprintf(command, args...)), "--url", c.Nodes[0].URL)...).CombinedOutput()
			if err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return says(string(out), want)
		})
	}
	backup := t.TempDir() + "/backup"
	soon(t, "", "backup %s", backup)
	for _, n := range c.Nodes {
		n.Kill()
		must.Do(t, n.EmptyDisk())
	}
	for _, n := range c.Nodes {
		must.Do(t, n.Start())
	}
	soon(t, "Calls to services are held", "restore %s --nodes 3", backup)
	soon(t, "", "calls release --yes")
	for _, page := range []string{"calls", "parked"} {
		t.Run(page, func(t *testing.T) {
			account := "account/" + page
			soon(t, "", "send %s settle {} --id first", account)
			soon(t, "", "erase %s --id erase --yes", account)
			soon(t, "", `send shipment/%s customs_fee {"account":%[1]q,"cents":300} --id fee`, page)
			soon(t, `"charged_cents": 300`, "get %s --json", account)
			soon(t, "", "send %s settle {} --id second", account)
			soon(t, account, "parked")

			b := browse(t, chromium, c.Nodes[0].URL)
			b.eval("location.hash = '#/%s'", page)
			b.sees(".parked", account)
			b.counts(`main a[title^="service/"]`, 0)
			b.eval("window.confirm = question => window.asked = question")
			b.click(fmt.Sprintf(`tr[data-key$=" %s"] .skip`, account))
			b.counts(".outcome .ok", 1)
			if asked := b.eval("window.asked"); !strings.Contains(asked, "call to payments") {
				t.Errorf("the question does not say that a call ends: %s", asked)
			}
			eventually(t, func() error {
				out, err := exec.Command(program, "get", account, "--json", "--url", c.Nodes[0].URL).Output()
				if state := string(out); strings.Contains(state, "settling_cents") && !strings.Contains(state, "unknown_cents") {
					return fmt.Errorf("the account still waits for its debit: %s", state)
				}
				return err
			})
		})
	}
}
