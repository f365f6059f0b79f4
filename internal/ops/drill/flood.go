package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/bench"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// The targets under a flood.
const (
	leastGoodput = 90 // percent of saturation
	lightP99     = 50 * time.Millisecond
	tailNormal   = 5 * time.Second // after its end
)

const (
	floodNodes = 3
	floodKeys  = 20_000 // few enough to read them all back in a second or two
	lightRate  = 50
	lightAlone = 4 * time.Second // before any other load
	// aftermath is how long the tail is watched. The flood reads its totals only then.
	aftermath = 7 * time.Second
	// floodBacklog is the most that callers who try again have waiting.
	floodBacklog = 400_000
)

// route is a way to load a cluster, as flags of `keelhaul bench`.
type route struct {
	flags []string
	depth int // unanswered operations that saturate it
}

var routes = map[string]route{
	"client": {[]string{"--via=client"}, 16384},
	"batch":  {[]string{"--via=batch"}, 16384},
	"http":   {[]string{"--via=balancer"}, 1024},
	"reads":  {[]string{"--via=balancer", "--mix=read=1", "--touch"}, 1024},
	"mail":   {[]string{"--via=batch", "--mix=fee=1,deadline=1"}, 16384}, // each event leaves a letter or a timer
}

// Routes returns the names of the ways to flood.
func Routes() []string { return slices.Sorted(maps.Keys(routes)) }

// Flood is a drill with no fault but its load. The flood comes from a process of its
// own on cores of its own, so that the light caller waits for the nodes and not for it.
type Flood struct {
	Program string // the path of parcelwise
	Tool    string // that of keelhaul
	Dir     string // gets the nodes' data and logs, and the loads' results
	// Cores has one for each node, one for this process, and the rest for the flood.
	Cores     []int
	MemoryMiB int
	Args      []string // for each node

	Route   string
	Through int     // nodes; the light caller has another if there is one, and else another token
	Times   float64 // saturation
	For     time.Duration
	// These are as in [bench.Workload].
	NoRetry, HangUp bool
	Connections     int

	Progress io.Writer
}

// flooding is what a [Flood] has seen.
type flooding struct {
	Flood
	cluster *cluster.Cluster

	saturated, flooded, light *bench.Result
	lightSends                probes
	began                     time.Time
	growth                    readings // of the nodes' metrics, over the flood
	shards                    int
	hostChanges, allChanges   int
	peakMiB                   float64
}

// Play starts the nodes, floods them, and removes them. It keeps this process to one core from then on.
func (f Flood) Play(ctx context.Context) (_ *Outcome, err error) {
	if _, ok := routes[f.Route]; !ok {
		return nil, fmt.Errorf("there is no route %q; there are %s", f.Route, strings.Join(Routes(), ", "))
	}
	if len(f.Cores) < floodNodes+2 || f.Through < 1 || f.Through > floodNodes || f.Times <= 0 || f.For <= 0 {
		return nil, errors.New("a flood needs five --cores or more, which may repeat, --through from 1 to 3, and --times and --for above 0")
	}
	if err := pin(os.Getpid(), coreList(f.Cores[floodNodes:floodNodes+1])); err != nil {
		return nil, err
	}
	f.Dir = filepath.Join(f.Dir, "flood-"+f.Route)
	if err := errors.Join(os.RemoveAll(f.Dir), os.MkdirAll(f.Dir, 0o755)); err != nil {
		return nil, err
	}
	c, err := cluster.Start(ctx, cluster.Config{
		Program: f.Program, Dir: f.Dir, Nodes: floodNodes, Secure: true,
		Args:  append([]string{"--memory", strconv.Itoa(f.MemoryMiB) + "MiB"}, f.Args...),
		Cores: func(i int) string { return coreList(f.Cores[i : i+1]) },
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeCluster(c)) }()
	seen := &flooding{Flood: f, cluster: c}
	if err := seen.play(ctx); err != nil {
		return nil, err
	}
	return seen.judge(), nil
}

func (f *flooding) play(ctx context.Context) error {
	var urls []string
	for _, n := range f.cluster.Nodes {
		urls = append(urls, n.URL)
	}
	fmt.Fprintf(f.Progress, "The nodes are at %s, and their keys in %s\n", strings.Join(urls, ","), f.cluster.Keys)
	lightURLs, lightCredentials := urls[f.Through:], f.cluster.Credentials
	if len(lightURLs) == 0 {
		token, err := f.cluster.Keys.AddToken(api.Grant{Name: "light", Roles: []api.Role{api.RoleSend, api.RoleRead}}, time.Time{})
		if err != nil {
			return err
		}
		lightURLs, lightCredentials.Token = urls, token
	}
	time.Sleep(2 * time.Second) // for the nodes to take up the token, and the shards to reach their hosts

	r := newRemote(urls[0], nil, f.cluster.Credentials)
	m, err := r.survey(ctx)
	if err != nil {
		return err
	}
	f.shards = len(m.shards)
	scouts, err := r.newSender(urls, m.fates(nil))
	if err != nil {
		return err
	}
	defer scouts.Close()
	scout := func() error {
		return scouts.prepare(ctx, m.everyShard("scout-"), "carrier_event", func(int) json.RawMessage { return scanned })
	}
	if err := scout(); err != nil {
		return err
	}

	f.began = time.Now()
	stopLight := f.callLightly(ctx, lightURLs, lightCredentials)
	time.Sleep(lightAlone)
	err = f.saturateAndFlood(ctx, r, urls)
	if err := errors.Join(err, stopLight(), scout()); err != nil {
		return err
	}
	f.hostChanges, f.allChanges = scouts.hostChanges()
	for _, n := range f.cluster.Nodes {
		peak, err := peakMiB(n)
		if err != nil {
			return err
		}
		f.peakMiB = max(f.peakMiB, peak)
	}
	return nil
}

func (f *flooding) saturateAndFlood(ctx context.Context, r *remote, urls []string) (err error) {
	depth := routes[f.Route].depth
	fmt.Fprintln(f.Progress, "Saturating")
	if f.saturated, err = f.bench(ctx, "saturated", urls[:f.Through], "--warmup=2s", "--duration=5s", "--window="+strconv.Itoa(depth)); err != nil {
		return err
	}
	before, err := r.scrape(ctx, urls)
	if err != nil {
		return err
	}
	rate, window := int(f.Times*f.saturated.Rate), floodBacklog
	if f.NoRetry && slices.Contains(routes[f.Route].flags, "--via=balancer") {
		window = f.Connections // a caller that does not wait has no queue either
	}
	fmt.Fprintf(f.Progress, "Flooding with %d a second\n", rate)
	f.flooded, err = f.bench(ctx, "flooded", urls[:f.Through], "--flood", "--warmup=0s", "--duration="+f.For.String(),
		"--rate="+strconv.Itoa(rate), "--window="+strconv.Itoa(window), "--connections="+strconv.Itoa(f.Connections),
		"--no-retry="+strconv.FormatBool(f.NoRetry), "--hang-up="+strconv.FormatBool(f.HangUp))
	if err != nil {
		return err
	}
	after, err := r.scrape(ctx, urls)
	f.growth = after.since(before)
	return err
}

// bench runs `keelhaul bench` on the flood's cores. Wrong answers are in the result.
func (f *flooding) bench(ctx context.Context, name string, urls []string, flags ...string) (*bench.Result, error) {
	file := filepath.Join(f.Dir, name+".json")
	cmd := exec.CommandContext(ctx, "taskset", slices.Concat([]string{
		"-c", coreList(f.Cores[floodNodes+1:]), f.Tool, "bench", "--url", strings.Join(urls, ","),
		"--ca", f.cluster.Keys.Path(keys.CAFile), "--token-file", f.cluster.Keys.Path(keys.AdminTokenFile),
		"--distribution=uniform", "--keys=" + strconv.Itoa(floodKeys), "--out", file,
	}, routes[f.Route].flags, flags)...)
	said, failure := cmd.CombinedOutput()
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("the load failed (%v): %s", failure, said)
	}
	result := new(bench.Result)
	return result, errors.Join(json.Unmarshal(data, result), os.WriteFile(filepath.Join(f.Dir, name+".txt"), said, 0o644))
}

// callLightly sends by plain HTTP until it is stopped.
func (f *flooding) callLightly(ctx context.Context, urls []string, credentials api.Credentials) (stop func() error) {
	var mu sync.Mutex
	enough := make(chan struct{})
	config := bench.Config{Workload: bench.Default(), URLs: urls, Credentials: credentials, Enough: enough, Answered: func(due time.Time) {
		mu.Lock()
		defer mu.Unlock()
		f.lightSends = append(f.lightSends, probe{due: due, answered: time.Now()})
	}}
	config.Via, config.Rate, config.Mix = bench.ViaBalancer, lightRate, bench.Mix{Carrier: 1}
	config.Keys, config.Distribution, config.Warmup, config.Duration = 100, bench.Uniform, 0, f.For+2*patience
	ended := make(chan error)
	go func() {
		var err error
		f.light, err = bench.Run(ctx, config)
		ended <- err
	}()
	return func() error {
		close(enough)
		return <-ended
	}
}

func (f *flooding) judge() *Outcome {
	o := &Outcome{Scenario: "flood " + f.Route, Nodes: floodNodes, Shards: f.shards, HoldS: f.For.Seconds()}
	var figures []string
	find := func(key string, finding Finding) {
		o.find(finding)
		figures = append(figures, fmt.Sprintf("%s=%.7g", key, o.Findings[len(o.Findings)-1].Value))
	}
	began := time.UnixMilli(f.flooded.StartMs)
	ended, seconds := began.Add(f.For), f.For.Seconds()

	find("saturation", Finding{Name: "saturation", Value: f.saturated.Rate, Unit: "/s"})
	offered := float64(f.flooded.Workload.Rate) - float64(f.flooded.Counts.Unsent)/seconds
	find("offered_x", Finding{Name: "new operations really offered", Value: offered / f.saturated.Rate, Unit: " times that"})
	goodput := 100 * f.flooded.Rate / f.saturated.Rate
	find("goodput_pct", Finding{Name: "goodput", Value: goodput, Unit: "%"})
	o.find(Finding{"short of saturation by", max(0, 100-goodput), "%", Target, 100 - leastGoodput})
	find("sends_429", Finding{Name: "sends that the nodes counted as overloaded", Value: f.growth.sum(`http_sends_total{outcome="overloaded"}`)})
	find("sends_503", Finding{Name: "and as unavailable", Value: f.growth.sum(`http_sends_total{outcome="unavailable"}`)})
	if a := f.flooded.Attempts; a != nil {
		refused := a.ByStatus[http.StatusTooManyRequests]
		find("requests_per_s", Finding{Name: "requests, with repeats", Value: float64(a.Total()) / seconds, Unit: "/s"})
		find("http_429", Finding{Name: "answered 429", Value: float64(refused)})
		find("429_p50_ms", Finding{Name: "  after, p50", Value: a.Refusals.Ms(50), Unit: " ms"})
		find("429_p99_ms", Finding{Name: "  p99", Value: a.Refusals.Ms(99), Unit: " ms"})
		figures = append(figures, "retry_after_s="+strings.ReplaceAll(strings.Trim(fmt.Sprint(a.RetryAfter), "map[]"), " ", ","))
		find("other_errors", Finding{Name: "answered with another error", Value: float64(a.Total() - refused - a.ByStatus[http.StatusOK] - a.ByStatus[0])})
		find("no_answer", Finding{Name: "not answered", Value: float64(a.ByStatus[0])})
		find("late", Finding{"later than their Keelhaul-Timeout-Ms", float64(a.Late), "", Target, 0})
	}
	if f.flooded.FeeToCharge.Count() > 0 {
		find("charge_p99_ms", Finding{Name: "fee to charge, p99", Value: f.flooded.FeeToCharge.Ms(99), Unit: " ms"})
		find("timer_p99_ms", Finding{Name: "timers late, p99", Value: f.flooded.TimerLateness.Ms(99), Unit: " ms"})
	}

	before, during := f.lightSends.between(f.began.Add(time.Second), f.began.Add(lightAlone)), f.lightSends.between(began, ended)
	find("light_before_p50_ms", Finding{Name: "the light caller before, p50", Value: ms(before.wait(0.5)), Unit: " ms"})
	find("light_before_p99_ms", Finding{Name: "  p99", Value: ms(before.wait(0.99)), Unit: " ms"})
	find("light_p50_ms", Finding{Name: "the light caller during the flood, p50", Value: ms(during.wait(0.5)), Unit: " ms"})
	find("light_p99_ms", Finding{"  p99", ms(during.wait(0.99)), " ms", Target, ms(lightP99)})
	// Normal is what the target allows even during the flood, or on a slow machine twice what there was before.
	normal := max(lightP99, 2*before.wait(0.99))
	slow := slices.DeleteFunc(f.lightSends.between(began, ended.Add(aftermath)), func(p probe) bool { return p.answered.Sub(p.due) <= normal })
	find("tail_normal_ms", Finding{"its last slow answer after the flood", ms(slow.lastAfter(ended)), " ms", Target, ms(tailNormal)})

	find("host_changes_most", Finding{"changes of one shard's host", float64(f.hostChanges), "", Target, 1})
	find("host_changes", Finding{Name: "  of all shards'", Value: float64(f.allChanges)})
	find("peak_rss_mib", Finding{"a node's resident memory, peak", f.peakMiB, " MiB", Promise, float64(f.MemoryMiB)})
	find("wrong", Finding{"wrong answers", float64(f.saturated.Wrong + f.flooded.Wrong + f.light.Wrong), "", Promise, 0})
	o.Problem = strings.Join(slices.Concat(f.saturated.Examples, f.flooded.Examples, f.light.Examples), "\n")
	o.Figures = strings.Join(figures, " ")
	return o
}

func coreList(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

var peakLine = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

func peakMiB(n *cluster.Node) (float64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	found := peakLine.FindSubmatch(status)
	if found == nil {
		return 0, errors.Join(fmt.Errorf("%s has died; see %s", n.Name, n.Log), err)
	}
	kiB, err := strconv.ParseFloat(string(found[1]), 64)
	return kiB / 1024, err
}
