package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	cpuMetric     = "keelhaul_process_cpu_seconds_total"
	scrapeTimeout = 2 * time.Second
)

// CPU is the processor time that the cluster used during the measured time.
type CPU struct {
	Seconds float64 `json:"seconds"`
	// Measured is how many of the Nodes are in Seconds. A node that was out of
	// reach at either end, or is seen to have restarted, is not.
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
	var readings [2][]float64
	for end, at := range []time.Time{r.meter.zero, r.meter.zero.Add(r.Duration)} {
		if !wake.After(ctx, time.Until(at)) {
			return nil
		}
		readings[end] = make([]float64, len(urls))
		inParallel(len(urls), func(i int) { readings[end][i] = r.scrapeCPU(ctx, urls[i]) })
	}
	cpu := &CPU{Nodes: len(urls)}
	for i, before := range readings[0] {
		if after := readings[1][i]; before >= 0 && after >= before {
			cpu.Seconds += after - before
			cpu.Measured++
		}
	}
	return cpu
}

// scrapeCPU returns a node's CPU seconds, or -1.
func (r *run) scrapeCPU(ctx context.Context, url string) float64 {
	seconds := -1.0
	r.fetch(ctx, url+"/metrics", func(body io.Reader) {
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if value, ok := strings.CutPrefix(lines.Text(), cpuMetric+" "); ok {
				if parsed, err := strconv.ParseFloat(value, 64); err == nil {
					seconds = parsed
				}
			}
		}
	})
	return seconds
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
