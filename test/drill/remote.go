package drill

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

const requestTimeout = 10 * time.Second

type dialer = func(ctx context.Context, address string) (net.Conn, error)

// remote is the way to a cluster's HTTP API.
type remote struct {
	url         string // of the node that is asked about the whole
	dial        dialer // nil for the machine's own network
	credentials api.Credentials
	http        *http.Client
}

func newRemote(url string, dial dialer, credentials api.Credentials) *remote {
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	if dial != nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	}
	return &remote{url, dial, credentials, credentials.Client(transport)}
}

func (r *remote) get(ctx context.Context, url string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := r.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", url, response.Status)
	}
	return read(response.Body)
}

func (r *remote) getJSON(ctx context.Context, path string, out any) error {
	return r.get(ctx, r.url+path, func(body io.Reader) error { return json.NewDecoder(body).Decode(out) })
}

func (r *remote) survey(ctx context.Context) (*chart, error) {
	var view api.Cluster
	var routes api.Routes
	if err := r.getJSON(ctx, "/v1/cluster", &view); err != nil {
		return nil, err
	}
	err := r.getJSON(ctx, "/v1/cluster/routes", &routes)
	return &chart{view.Nodes, routes.Shards}, err
}

// Nodes lists those of the running cluster at url.
func Nodes(ctx context.Context, url string, credentials api.Credentials) ([]api.Node, error) {
	var view api.Cluster
	err := newRemote(url, nil, credentials).getJSON(ctx, "/v1/cluster", &view)
	return view.Nodes, err
}

// reading is one node's metrics, without their common prefix.
type reading map[string]float64

// readings are those of several nodes, at about the same time.
type readings []reading

// scrape reads the metrics of all these nodes. If it fails, some of the readings are nil.
func (r *remote) scrape(ctx context.Context, urls []string) (readings, error) {
	all := make(readings, len(urls))
	var failure atomic.Pointer[error]
	inParallel(len(urls), func(i int) {
		all[i] = reading{}
		err := r.get(ctx, urls[i]+"/metrics", func(body io.Reader) error {
			lines := bufio.NewScanner(body)
			for lines.Scan() {
				name, text, _ := strings.Cut(lines.Text(), " ")
				if value, err := strconv.ParseFloat(text, 64); err == nil {
					all[i][strings.TrimPrefix(name, "keelhaul_")] = value
				}
			}
			return lines.Err()
		})
		if err != nil {
			all[i] = nil
			failure.Store(&err)
		}
	})
	if err := failure.Load(); err != nil {
		return all, *err
	}
	return all, nil
}

// since returns how much each metric has grown on each node that was read both times.
// A failed reading fails the drill by itself, and must not also pass for a reading of zero.
func (rs readings) since(before readings) readings {
	growth := make(readings, len(rs))
	for i, r := range rs {
		if before[i] == nil {
			continue
		}
		growth[i] = reading{}
		for name, value := range r {
			growth[i][name] = value - before[i][name]
		}
	}
	return growth
}

func (rs readings) sum(name string) (sum float64) {
	for _, r := range rs {
		sum += r[name]
	}
	return sum
}

func (rs readings) mean(name string) float64 { return rs.sum(name) / float64(len(rs)) }

func (rs readings) max(name string) (most float64) {
	for _, r := range rs {
		most = max(most, r[name])
	}
	return most
}

// inParallel calls f with each number below n, a bounded number at a time.
func inParallel(n int, f func(int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, 64) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				f(i)
			}
		})
	}
	workers.Wait()
}
