package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/bench"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
)

const (
	peakZones   = 3
	peakWarmup  = 5 * time.Second
	peakKeyRate = 200 // the most events a second for one shipment
	// So many seconds are measured before an incident, and after it.
	secondsBefore, secondsAfter = 10, 18
	// ordinaryLoad is the share of saturation at which a cluster is meant to run.
	ordinaryLoad = 0.7
	// operationP99 is the target for every second of an incident that is no fault.
	operationP99 = 50 * time.Millisecond
)

// Peak is a drill that is judged by its whole load, as the Go client sees it, and not by probes.
type Peak struct {
	Incident string
	Hold     time.Duration // how long it lasts, if not its own time
	Rate     int           // events a second, if not ordinaryLoad
	// Keys and Stored are as in [bench.Workload].
	Keys, Stored int

	Program   string // the path of parcelwise
	Dir       string // gets the nodes' data and logs, and the load's result
	Nodes     int
	Cores     []int
	MemoryMiB int
	Args      []string // for each node

	// Run makes the load, as [bench.Run] does.
	Run      func(context.Context, bench.Config) (*bench.Result, error)
	Progress io.Writer
}

// Check says what is wrong with the drill's settings.
func (p Peak) Check() error {
	what, ok := incidents[p.Incident]
	switch {
	case !ok:
		return fmt.Errorf("there is no incident %q; there are %s", p.Incident, strings.Join(Incidents(), ", "))
	case p.Nodes < peakZones || p.Nodes > 99 || p.Nodes%peakZones != 0 || len(p.Cores) <= peakZones:
		return errors.New("three zones need a multiple of three --nodes, up to 99, and four --cores or more, which may repeat")
	case min(p.Rate, p.Stored, int(p.Hold)) < 0 || p.Keys < 1 || p.Hold%time.Second != 0:
		return errors.New("--load and --stored must not be negative, --keys must be 1 or more, and --hold whole seconds")
	case what.outage && p.Hold != 0 && p.Hold <= bench.FailoverSeconds*time.Second:
		return fmt.Errorf("--hold must be over %d s, which are the failover's", bench.FailoverSeconds)
	}
	return nil
}

// zoneCores is how many cores each zone has. No other can use those of a zone that is lost.
func (p Peak) zoneCores() int { return len(p.Cores) * 7 / 8 / peakZones }

// coresOf shares a zone's cores among its nodes. One that is added later shares the first's.
func (p Peak) coresOf(node int) string {
	cores, nodes := p.Cores[node%peakZones*p.zoneCores():][:p.zoneCores()], p.Nodes/peakZones
	place := node / peakZones % nodes
	first := place * len(cores) / nodes
	return coreList(cores[first:max(first+1, (place+1)*len(cores)/nodes)])
}

// Play starts the nodes, plays the incident under load, and removes them. It keeps this process to the load's cores from then on.
func (p Peak) Play(ctx context.Context) (_ *Outcome, err error) {
	if err := pin(os.Getpid(), coreList(p.Cores[peakZones*p.zoneCores():])); err != nil {
		return nil, err
	}
	runtime.SetDefaultGOMAXPROCS()
	p.Dir = filepath.Join(p.Dir, "peak-"+p.Incident)
	if err := errors.Join(os.RemoveAll(p.Dir), os.MkdirAll(p.Dir, 0o755)); err != nil {
		return nil, err
	}
	c, err := cluster.Start(ctx, cluster.Config{
		Program: p.Program, Dir: p.Dir, Nodes: p.Nodes, Secure: true, Cores: p.coresOf,
		Args: append([]string{"--memory", strconv.Itoa(p.MemoryMiB) + "MiB"}, p.Args...),
		Zone: func(i int) string { return shape{}.zone(i, p.Nodes) },
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeCluster(c)) }()
	load, err := p.prepare(ctx, c)
	if err != nil {
		return nil, err
	}
	before, err := newRemote(load.URLs[0], c.Dial, c.Credentials).survey(ctx)
	if err != nil {
		return nil, err
	}
	what := incidents[p.Incident]
	what.hold = cmp.Or(p.Hold, what.hold)
	result, err := p.endure(ctx, c, load, what)
	if err != nil {
		return nil, err
	}
	o := &Outcome{Scenario: "peak " + p.Incident, Nodes: p.Nodes, Shards: len(before.shards), HoldS: what.hold.Seconds()}
	data, err := json.Marshal(result)
	return o, errors.Join(err, os.WriteFile(filepath.Join(p.Dir, "result.json"), data, 0o644), what.judge(o, result))
}

// prepare stores the cold shipments, and settles the rate.
func (p Peak) prepare(ctx context.Context, c *cluster.Cluster) (load bench.Config, err error) {
	load = bench.Config{Workload: bench.Default(), Credentials: c.Credentials, Dial: c.Dial, Progress: p.Progress}
	for _, n := range c.Nodes {
		load.URLs = append(load.URLs, n.URL)
	}
	fmt.Fprintf(p.Progress, "The nodes are at %s, and their keys in %s\n", strings.Join(load.URLs, ","), c.Keys)
	load.Keys, load.RandomIDs, load.Warmup = p.Keys, true, peakWarmup
	if p.Stored > 0 {
		load.Stored, load.ColdPercent = p.Stored, 10
		if err := bench.Preload(ctx, load); err != nil {
			return load, err
		}
	}
	if p.Rate == 0 {
		saturating := load
		saturating.Distribution = bench.Uniform // or the busiest shipment would set the pace
		saturating.Duration = 30 * time.Second  // so that it includes flushes
		saturated, err := p.Run(ctx, saturating)
		if err != nil {
			return load, err
		}
		if saturated.Wrong > 0 {
			return load, fmt.Errorf("wrong answers at saturation: %s", strings.Join(saturated.Examples, "\n"))
		}
		p.Rate = int(ordinaryLoad * saturated.Rate)
	}
	load.Rate, load.MaxKeyRate = p.Rate, peakKeyRate
	return load, nil
}

// endure makes the load, and plays the incident beside it.
func (p Peak) endure(ctx context.Context, c *cluster.Cluster, load bench.Config, what incident) (*bench.Result, error) {
	const preparation = 4 * time.Second
	load.Start, load.Duration = time.Now().Add(preparation), secondsBefore*time.Second+what.hold+what.aftermath()
	begins := load.Start.Add(peakWarmup + secondsBefore*time.Second)
	playing, stop := context.WithCancel(ctx)
	played := make(chan error)
	go func() {
		if !wake.After(playing, time.Until(begins)) {
			played <- nil // the load has failed, and says why
			return
		}
		played <- what.play(playing, c, begins.Add(what.hold))
	}()
	result, err := p.Run(ctx, load)
	stop()
	return result, errors.Join(err, <-played)
}
