package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	cpuMetric     = "keelhaul_process_cpu_seconds_total"
	startMetric   = "keelhaul_process_start_time_seconds"
	scrapeTimeout = 2 * time.Second
)

// CPU is the processor time that the cluster used during the measured time.
type CPU struct {
	Seconds float64 `json:"seconds"`
	// Measured is how many of the Nodes are in Seconds. A node that was out of
	// reach at either end, or has restarted or joined between them, is not.
	Measured int `json:"measured"`
	Nodes    int `json:"nodes"`
}

// nodeURLs lists every node, for the first part alone: one reading is enough.
func (r *run) nodeURLs(ctx context.Context) (urls []string) {
	if r.Part != 1 {
		return nil
	}
	for _, seed := range r.URLs {
		var cluster api.Cluster
		r.fetch(ctx, seed+"/v1/cluster", func(body io.Reader) { _ = json.NewDecoder(body).Decode(&cluster) })
		for _, node := range cluster.Nodes {
			urls = append(urls, node.URL)
		}
		if urls != nil {
			break
		}
	}
	return urls
}

// measureCPU reads each node's counter at both ends of the measured time.
func (r *run) measureCPU(ctx context.Context, urls []string) *CPU {
	if len(urls) == 0 {
		return nil
	}
	var readings [2][]*cpuReading
	for end, at := range []time.Time{r.meter.zero, r.meter.zero.Add(r.Duration)} {
		if !wake.After(ctx, time.Until(at)) {
			return nil
		}
		readings[end] = make([]*cpuReading, len(urls))
		inParallel(len(urls), func(i int) { readings[end][i] = r.scrapeCPU(ctx, urls[i]) })
	}
	cpu := &CPU{Nodes: len(urls)}
	for i, before := range readings[0] {
		if after := readings[1][i]; before != nil && after != nil && after.started == before.started {
			cpu.Seconds += after.used - before.used
			cpu.Measured++
		}
	}
	for _, url := range r.nodeURLs(ctx) {
		if !slices.Contains(urls, url) {
			cpu.Nodes++
		}
	}
	return cpu
}

// A cpuReading is in seconds. A new process counts from zero, and may pass the old one's count, so only its start shows it.
type cpuReading struct{ started, used float64 }

// scrapeCPU returns nil if the node does not say.
func (r *run) scrapeCPU(ctx context.Context, url string) *cpuReading {
	found := map[string]float64{}
	r.fetch(ctx, url+"/metrics", func(body io.Reader) {
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if name, value, _ := strings.Cut(lines.Text(), " "); name == cpuMetric || name == startMetric {
				if parsed, err := strconv.ParseFloat(value, 64); err == nil {
					found[name] = parsed
				}
			}
		}
	})
	if len(found) < 2 {
		return nil
	}
	return &cpuReading{started: found[startMetric], used: found[cpuMetric]}
}

// fetch calls read with the body of a good answer, if there is one.
func (r *run) fetch(ctx context.Context, url string, read func(io.Reader)) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	resp, err := r.http.Do(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		read(resp.Body)
	}
}
