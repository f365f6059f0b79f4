package drill

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// splitNarrow is the smallest form of an outage of 300 nodes; journal 103 tells of it. Three
// nodes that share shards can receive only so many packets. If their shards once
// lose their hosts, whatever all the other nodes then ask of them must not keep it so.
func splitNarrow(s *stage) {
	const load, packets = 1000, 1700 // a second; the load brings each node about 800
	narrow := func(packets int) (err error) {
		for _, name := range s.chart.clique() {
			err = errors.Join(err, s.local.Narrow(s.local.Node(name), packets))
		}
		return err
	}
	s.try(narrow(packets))
	// An outage that feeds itself is ended long after every limit, so that its answers can still be checked.
	relieved := make(chan error, 1)
	relief := time.AfterFunc(calm+s.hold+3*checker.ResumeWithin, func() { relieved <- narrow(100 * packets) })
	s.splitUnderPlainLoad(load)
	if !relief.Stop() {
		s.try(<-relieved)
	}
}

// splitStarved has three nodes that share shards also share one core.
func splitStarved(s *stage) {
	const load = 3000
	s.try(s.starve(s.chart.clique()))
	s.splitUnderPlainLoad(load)
}

// splitUnderPlainLoad has the backlog come by plain HTTP through every node, so that no one
// gateway sees much of it. The load is in events a second, and each comes with a read.
func (s *stage) splitUnderPlainLoad(load int) {
	s.Load, s.plainLoad = cmp.Or(s.Load, load), true
	split(s)
	bystanders := probes(s.stream.probes).of(bystander)
	before, during := bystanders.between(s.faulted.Add(-calm/2), s.faulted).wait(0.99), bystanders.between(s.faulted, s.ended).wait(0.99)
	s.note("bystanders' p99 under the load, before the cut", before)
	s.note("and from the cut to the end", during)
	hostChanges := func(of fate, name string, limit float64) {
		most, _ := s.stream.hostChanges(of)
		s.count(Target, "changes of host, most of "+name, float64(most), limit)
	}
	hostChanges(bystander, "a bystander", 1)         // for overload
	hostChanges(displaced, "a displaced shard", 2+1) // away, back, and for overload
	// The victims take it over, the heal brings a host, and then the preferred one.
	hostChanges(stranded, "a stranded shard", 3)
}

var allowedCores = regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)-(\d+)\n`)

// starve keeps these nodes to the last of our cores, and everything else off it.
func (s *stage) starve(names []string) error {
	status, _ := os.ReadFile("/proc/self/status") // if there is none, nothing is found
	cores := allowedCores.FindSubmatch(status)
	if cores == nil {
		return errors.New("starving nodes needs Linux, and one range of two cores or more")
	}
	last, err := strconv.Atoi(string(cores[2]))
	rest := fmt.Sprintf("%s-%d", cores[1], last-1)
	errs := []error{err, pin(os.Getpid(), rest)}
	for _, n := range s.local.Nodes {
		if slices.Contains(names, n.Name) {
			errs = append(errs, pin(n.PID(), strconv.Itoa(last)))
		} else {
			errs = append(errs, pin(n.PID(), rest))
		}
	}
	return errors.Join(errs...)
}

// pin keeps a running process to a list of cores.
func pin(pid int, cores string) error {
	if out, err := exec.Command("taskset", "-acp", cores, strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}
