package monitoring_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

const deploy = "../../deploy/monitoring/"

func promtool(t *testing.T, in []byte, args ...string) {
	t.Helper()
	cmd := exec.Command(need(t, "promtool"), args...)
	cmd.Stdin = bytes.NewReader(in)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("promtool %s: %v\n%s", args, err, out)
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	must.Do(t, err)
	return string(data)
}

func TestAlerts(t *testing.T) {
	t.Parallel()
	promtool(t, nil, "check", "rules", deploy+"alerts.yaml")
	promtool(t, nil, "test", "rules", deploy+"alerts_test.yaml")
	tests := read(t, deploy+"alerts_test.yaml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, deploy+"alerts.yaml"), -1) {
		if !strings.Contains(tests, `"`+alert[1]+`"`) {
			t.Errorf("%s has no test", alert[1])
		}
	}
}

// TestDashboardQueriesParse passes them off as rules, which promtool can check.
func TestDashboardQueriesParse(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Do(t, json.Unmarshal([]byte(read(t, deploy+"dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: q%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yaml")
	must.Do(t, os.WriteFile(path, []byte(rules), 0o644))
	promtool(t, nil, "check", "rules", path)
}

func scrape(t *testing.T, n *cluster.Node) string { return scrapeAt(t, n, "/metrics") }

func scrapeAt(t *testing.T, n *cluster.Node, path string) string {
	t.Helper()
	resp, err := http.Get(n.URL + path)
	must.Do(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must.Do(t, err)
	return string(text)
}

func seriesIn(page string) []string {
	return regexp.MustCompile(`(?m)^keelhaul_.*`).FindAllString(page, -1)
}

func isOfHandler(series, actorType, message string) bool {
	return strings.HasPrefix(series, "keelhaul_handler_") &&
		strings.Contains(series, fmt.Sprintf("type=%q", actorType)) &&
		strings.Contains(series, fmt.Sprintf("message=%q", message))
}

func TestMetricsOfARealNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Args: []string{"--otlp-url=http://127.0.0.1:1"}})
	fresh := scrapeAt(t, c.Nodes[0], "/metrics?steps=true")

	t.Run("all that is named exists", func(t *testing.T) {
		for _, path := range []string{deploy + "alerts.yaml", deploy + "dashboard.json", "../../docs/monitoring.md", "../../internal/ops/vitals/report.go"} {
			text := strings.ReplaceAll(read(t, path), `\"`, `"`)
			for _, use := range regexp.MustCompile(`(keelhaul_\w*[a-z])\b(\{[^}]*\})?`).FindAllStringSubmatch(text, -1) {
				series := strings.Join(regexp.MustCompile(`(?m)^`+use[1]+`(_bucket)?[{ ].*`).FindAllString(fresh, -1), "\n")
				if series == "" {
					t.Errorf("%s names %s, which a node does not have", path, use[1])
				}
				for _, label := range regexp.MustCompile(`(\w+)=~?"([^$"]+)"`).FindAllStringSubmatch(use[2], -1) {
					for value := range strings.SplitSeq(label[2], "|") {
						if !strings.Contains(series, fmt.Sprintf("%s=%q", label[1], value)) {
							t.Errorf("%s selects %s with %s=%s, which a node does not have", path, use[1], label[1], value)
						}
					}
				}
			}
		}
	})

	t.Run("names follow the conventions", func(t *testing.T) { promtool(t, []byte(fresh), "check", "metrics") })

	t.Run("clients cannot add series", func(t *testing.T) {
		pry := func(from, to int) []string {
			for i := from; i < to; i++ {
				word := fmt.Sprint("pry", i)
				send(t, c, api.Send{Type: "shipment", Key: word, Message: "carrier_event", ID: word}, map[string]string{"code": word})
				_ = c.Nodes[0].Get(t.Context(), "/"+word, nil)
				_ = c.Nodes[0].Post(t.Context(), "/v1/actors/"+word+"/x/"+word, struct{}{}, nil)
				_ = c.Nodes[0].Post(t.Context(), "/v1/actors/shipment/x/"+word, struct{}{}, nil)
			}
			return seriesIn(scrape(t, c.Nodes[0]))
		}
		few, many := pry(0, 1), pry(1, 30)
		if len(few) != len(many) {
			t.Errorf("%d series became %d", len(few), len(many))
		}
	})

	t.Run("the series are few", func(t *testing.T) {
		const ofNode, ofHandler, ofSteps = 400, 11, 136
		plain := seriesIn(scrape(t, c.Nodes[0]))
		// The program says which handlers there are, so a series under any other name counts against the node.
		types, err := actor.Registry(freight.Shipments, freight.Accounts, freight.Bookings)
		must.Do(t, err)
		rest := slices.Clone(plain)
		for name, typ := range types {
			for message := range typ.Handlers {
				before := len(rest)
				rest = slices.DeleteFunc(rest, func(series string) bool { return isOfHandler(series, name, message) })
				if n := before - len(rest); n == 0 || n > ofHandler {
					t.Errorf("%s/%s has %d series, and may have %d", name, message, n, ofHandler)
				}
			}
		}
		t.Logf("%d series, of which %d are the node's own", len(plain), len(rest))
		if len(rest) > ofNode {
			t.Errorf("the node has %d series of its own, and may have %d", len(rest), ofNode)
		}
		if n := len(seriesIn(scrapeAt(t, c.Nodes[0], "/metrics?steps=true"))) - len(plain); n > ofSteps {
			t.Errorf("the steps have %d series, and may have %d", n, ofSteps)
		}
	})

	t.Run("the steps of sends are timed", func(t *testing.T) {
		for i := range 10 * admission.SampleEvery {
			send(t, c, api.Send{Type: "shipment", Key: "timed", Message: "carrier_event", ID: fmt.Sprint(i)}, map[string]string{"code": "x"})
		}
		all := scrapeAt(t, c.Nodes[0], "/metrics?steps=true")
		for _, step := range []string{"admission", "lane", "turn", "proposal", "replication", "apply", "answer", "host"} {
			counted := regexp.MustCompile(admission.StepMetric + `_count\{step="` + step + `"\} [1-9]`)
			if !counted.MatchString(all) {
				t.Errorf("no send was timed in the step %s", step)
			}
		}
	})

	// The alerts take the most hopeful node's word, and zeros would silence them.
	t.Run("a wiped node says nothing of the cluster", func(t *testing.T) {
		n := c.Nodes[0]
		n.Kill()
		must.Do(t, errors.Join(n.EmptyDisk(), n.Start()))
		var v api.Vitals
		eventually(t, func() error { return n.Get(t.Context(), "/v1/cluster/vitals", &v) })
		must.Do(t, says(fmt.Sprint(v.Findings), "keelhaul init"))
		if found := regexp.MustCompile(`(?m)^keelhaul_cluster_.*`).FindAllString(scrape(t, n), -1); found != nil {
			t.Errorf("it has %q", found)
		}
	})
}

func TestEachAlertLinksToWhatToDo(t *testing.T) {
	page := read(t, "../../docs/monitoring.md")
	rules := strings.Split(read(t, deploy+"alerts.yaml"), "- alert: ")[1:]
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		if !strings.Contains(rule, "/docs/monitoring.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s has no runbook_url to its section", name)
		}
		if !strings.Contains(page, "\n### "+name+"\n") {
			t.Errorf("docs/monitoring.md has no section for %s", name)
		}
	}
	if sections := strings.Count(page, "\n### Keelhaul"); sections != len(rules) {
		t.Errorf("docs/monitoring.md has %d alerts, and alerts.yaml %d", sections, len(rules))
	}
}
