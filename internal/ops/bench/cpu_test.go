package bench

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/standin"
)

// restartingNode has the first node's metrics show a process that has only just begun, and yet has used more than the last.
type restartingNode struct{ http.RoundTripper }

func (n restartingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/metrics" || r.URL.Hostname() != standin.IP(0) {
		return n.RoundTripper.RoundTrip(r)
	}
	metrics := fmt.Sprintf("%s %d\n%s %[2]d\n", cpuMetric, time.Now().Unix(), startMetric)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(metrics))}, nil
}

func TestRunWithARestartGivesNoFigureForCPU(t *testing.T) {
	onStandin(t, func(t *testing.T, _ *standin.Cluster, config Config) {
		config.transport, config.Warmup, config.Duration = restartingNode{config.transport}, 0, time.Second
		r := mustRun(t, config)
		if figures := r.Figures(""); r.CPU.Measured != standin.Nodes-1 || strings.Contains(figures, "cpu_us") {
			t.Errorf("%+v gives %s", r.CPU, figures)
		}
	})
}
