// Package stage runs a real cluster with keys, loads it, breaks it, and writes
// down what clients and operators see. It judges nothing; package check does.
//
// It expects to be root in network, mount and process namespaces of its own, so it
// uses fixed addresses and cleans up little. Each node gets a further network
// namespace, where nft drops its packets.
//
// The seed fixes the order of a plan's faults. The load is drawn afresh each time,
// since real processes would not repeat a run anyway.
package stage

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// Config says where a run finds its programs and leaves its record and logs. Paths are absolute.
type Config struct {
	Bin, Clients, Out string
	Seed              uint64
}

// stage is one run of a plan.
type stage struct {
	Config
	plan   Plan
	record *record.Writer
	web    *http.Client
	admin  string // a token

	machines []*node                 // all that are wired
	roster   atomic.Pointer[[]*node] // those that should be in the cluster
	secrets  []string                // what no log may hold
	deaths   atomic.Int64            // by fatal messages
	load
}

// abandon is what a run panics with when there is no point in going on.
type abandon string

// Run plays a plan. What goes wrong with the cluster goes in the record; an error
// means that the run could not be completed.
func Run(plan Plan, config Config) (err error) {
	s := &stage{Config: config, plan: plan}
	if s.record, err = record.Create(filepath.Join(s.Out, "record.jsonl")); err != nil {
		return err
	}
	defer func() {
		cause := recover()
		if closed := s.record.Close(); cause == nil {
			err = closed
		} else if why, ok := cause.(abandon); ok {
			err = fmt.Errorf("gave up: %s", why)
		} else {
			panic(cause)
		}
	}()
	must(os.MkdirAll(s.path("hazards"), 0o755))
	s.makeKeys()
	s.wire()
	s.serveProvider()
	s.begin()
	go s.watchStrain()
	go s.watchMemory()
	plan.play(s)
	each(s.nodes(), (*node).kill)
	s.readLogs()
	s.record.Add(record.Event{Kind: record.Finish})
	return nil
}

func (s *stage) begin() {
	setup := &record.Setup{Replicas: cmp.Or(s.plan.replicas, 3), Retention: record.Time(s.plan.retention.Microseconds()), Repairs: s.plan.repairs, Domains: map[string]string{}, Standing: standing}
	for _, n := range s.machines {
		setup.Domains[n.name] = strconv.Itoa(n.domain)
	}
	s.record.Add(record.Event{Kind: record.Begin, Setup: setup})
}

// path is that of a file which is deleted after the run.
func (s *stage) path(names ...string) string {
	return filepath.Join(append([]string{s.Out, "data"}, names...)...)
}

// expect records a case for a check. The details are for whoever reads a finding.
func (s *stage) expect(check, what string, want, got any, details ...any) {
	e := record.Event{Kind: record.Case, Check: check, Message: what, Want: fmt.Sprint(want), Got: fmt.Sprint(got)}
	if e.Want != e.Got {
		e.Detail = fmt.Sprintf("%.1000s", fmt.Sprint(details...))
	}
	s.record.Add(e)
}

// await records a case that something comes true within a time, and reports whether it did.
func (s *stage) await(check, what string, limit time.Duration, holds func() bool) bool {
	deadline, ok := time.Now().Add(limit), holds()
	for ; !ok && time.Now().Before(deadline); ok = holds() {
		sleep(0.2)
	}
	s.expect(check, fmt.Sprintf("%s, within %v", what, limit), true, ok)
	return ok
}

// watchStrain records signs of starvation twice a second.
func (s *stage) watchStrain() {
	probe, err := os.Create(s.path("sync-probe"))
	must(err)
	waited := map[int64]int64{}
	for {
		start := record.Now()
		sleep(0.5)
		woke := record.Now()
		probe.WriteAt([]byte("x"), 0)
		probe.Sync()
		delays := &record.Delays{WakeMs: (woke - start).Ms() - 500, SyncMs: (record.Now() - woke).Ms()}
		for _, n := range s.nodes() {
			pid := n.pid.Load()
			ms := runQueueMs(pid)
			delays.RunQueueMs, waited[pid] = max(delays.RunQueueMs, ms-waited[pid]), ms
		}
		s.record.Add(record.Event{Kind: record.Strain, Start: start, Delays: delays})
	}
}

func runQueueMs(pid int64) (ms int64) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, thread := range threads {
		var ran, waited int64
		text, _ := os.ReadFile(thread)
		fmt.Sscan(string(text), &ran, &waited)
		ms += waited / 1e6
	}
	return ms
}

// hush is in bodies, states and panics, and so must be in no log.
const hush = "hush-hush"

func (s *stage) readLogs() {
	for _, n := range s.machines {
		log, _ := os.ReadFile(n.log()) // a spare node has none
		if s.plan.supervised {
			log = []byte(lessIntendedCrashes.ReplaceAllString(string(log), ""))
		}
		for _, word := range append([]string{hush, "diverged", "\npanic:", "\nfatal error:"}, s.secrets...) {
			_, after, found := strings.Cut(string(log), word)
			s.expect("logs", fmt.Sprintf("%s's log has %q", n.name, word), false, found, after[:min(200, len(after))])
		}
	}
}

// must is for the scaffolding, without which the record would mean nothing.
func must(err error) {
	if err != nil {
		panic(abandon(err.Error()))
	}
}

func shell(format string, args ...any) {
	script := fmt.Sprintf(format, args...)
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		must(fmt.Errorf("%s: %w: %s", script, err, out))
	}
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func pick[T any](from []T) T { return from[rand.N(len(from))] }

func chance(percent int) bool { return rand.N(100) < percent }

// each does something to all the items at once, and waits.
func each[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}
