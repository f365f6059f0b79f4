package monitoring_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// startPrometheus has a real server scrape the cluster as docs/monitoring.md says, and returns its URL.
func startPrometheus(t *testing.T, program string, c *cluster.Cluster) string {
	var targets []string
	for _, n := range c.Nodes {
		targets = append(targets, fmt.Sprintf("%q", n.HTTP))
	}
	dir := t.TempDir()
	config := fmt.Sprintf(`scrape_configs:
  - job_name: parcelwise
    scrape_interval: 1s
    scheme: https
    tls_config: {ca_file: %q}
    authorization: {credentials: %q}
    static_configs: [{targets: [%s]}]
`, filepath.Join(string(c.Keys), "ca.crt"), c.Credentials.Token, strings.Join(targets, ", "))
	must.Do(t, os.WriteFile(filepath.Join(dir, "prometheus.yaml"), []byte(config), 0o600))

	free, err := net.Listen("tcp", "127.0.0.1:0")
	must.Do(t, err)
	must.Do(t, free.Close())
	server := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address="+free.Addr().String())
	server.Dir = dir
	must.Do(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // it is killed as the test ends
	return "http://" + free.Addr().String()
}

// draws checks that a query gives a line to draw, and that its legend tells the lines apart.
func draws(prometheus, expr, legend string) error {
	response, err := http.PostForm(prometheus+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	names, numbers := map[string]bool{}, 0
	for _, series := range answer.Data.Result {
		name := legend
		for _, use := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(legend, -1) {
			if series.Metric[use[1]] == "" {
				return fmt.Errorf("%s has no label for its legend's %s", expr, use[0])
			}
			name = strings.Replace(name, use[0], series.Metric[use[1]], 1)
		}
		if names[name] {
			return fmt.Errorf("%s gives two lines called %q", expr, name)
		}
		if names[name] = true; series.Value[1] != "NaN" && series.Value[1] != "+Inf" {
			numbers++
		}
	}
	if numbers == 0 {
		return fmt.Errorf("%s gives no number: %+v", expr, answer)
	}
	return nil
}

// This stands in for Grafana as far as the data goes. It says nothing of the looks.
func TestEveryPanelDrawsALoadedCluster(t *testing.T) {
	t.Parallel()
	program, provider := need(t, "prometheus"), new(workload.Provider)
	c := clustertest.Start(t, cluster.Config{Program: clustertest.Build(t, "examples/parcelwise"), Secure: true, Payments: provider})
	prometheus := startPrometheus(t, program, c)

	config := workload.Config{Recorder: checker.NewRecorder(), Credentials: c.Credentials, Rate: 50, Provider: provider}
	for _, n := range c.Nodes {
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
	}
	load := workload.New(config)
	var loading sync.WaitGroup
	loading.Go(func() { load.Run(t.Context()) })
	t.Cleanup(func() {
		loading.Wait()
		load.Close()
	})

	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct {
				Expr, LegendFormat string
				Instant            bool
			}
		}
	}
	must.Do(t, json.Unmarshal([]byte(read(t, deploy+"dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$job", "parcelwise", "$instance", ".*", "$__rate_interval", "1m")
	eventually(t, func() error { return draws(prometheus, "keelhaul_node_info", "{{job}} {{instance}}") }) // the menus come of this
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if panel.Type == "stat" && !target.Instant {
				t.Errorf("%q would go on showing its last value when no node can be scraped", panel.Title)
			}
			eventually(t, func() error { return draws(prometheus, variables.Replace(target.Expr), target.LegendFormat) })
		}
	}
}
