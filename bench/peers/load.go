package main

import (
	"encoding/json"
	"flag"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	numKeys = 100_000
	warmup  = 2 * time.Second        // run but not measured; a fault strikes when it ends
	giveUp  = 60 * time.Second       // a send is retried for this long
	slow    = 500 * time.Millisecond // after a fault, a slower send counts as not served
)

// sampled says which keys are checked: the 200 hottest and 1% of the rest.
func sampled(key int) bool { return key < 200 || key%100 == 0 }

func readCounters(c client) map[int]int64 {
	counts := map[int]int64{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for w := range 7 {
		wg.Go(func() {
			c := c
			defer c.close()
			for key := w; key < numKeys; key += 7 {
				if sampled(key) {
					n := c.call(countRequest(key))
					mu.Lock()
					counts[key] = n
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	return counts
}

// picker returns a source of keys; "fill" gives each key once and then -1.
func picker(dist string) func() int {
	switch dist {
	case "hot":
		return func() int { return 0 }
	case "uniform":
		return func() int { return rand.IntN(numKeys) }
	case "fill":
		var left atomic.Int64
		left.Store(numKeys)
		return func() int { return int(max(left.Add(-1), -1)) }
	case "zipf": // s = 0.99, which math/rand's Zipf cannot do
		cdf, sum := make([]float64, numKeys), 0.0
		for i := range cdf {
			sum += math.Pow(float64(i+1), -0.99)
			cdf[i] = sum
		}
		return func() int { return sort.SearchFloat64s(cdf, rand.Float64()*sum) }
	}
	log.Fatalf("unknown distribution %q", dist)
	return nil
}

// send is one acknowledged event. Times are offsets from the end of the warm-up.
type send struct {
	key       int
	due, done time.Duration
}

func round(x float64) float64 { return math.Round(x*100) / 100 }

func quantileMs(d []time.Duration, q float64) float64 {
	slices.Sort(d)
	return round(d[int(q*float64(len(d)-1))].Seconds() * 1e3)
}

// run is one measurement, and what it has sent so far.
type run struct {
	length time.Duration
	zero   time.Time // when the warm-up ends
	pick   func() int
	active sync.WaitGroup

	mu     sync.Mutex
	sends  []send
	repeat [][]byte // acknowledged requests, sent again to test deduplication
}

// figures are the result, which is printed as one line of JSON.
type figures map[string]any

func load(args []string) {
	fs := flag.NewFlagSet("load", flag.ExitOnError)
	name := fs.String("name", "", "label for the result")
	addrs := fs.String("addrs", "", "space-separated HTTP addresses")
	dist := fs.String("dist", "zipf", "zipf, uniform, hot or fill")
	conns := fs.Int("conns", 256, "closed loop: clients; open loop: most sends in flight")
	batch := fs.Int("batch", 1, "closed loop: sends in a request, for a system that takes batches")
	rate := fs.Int("rate", 0, "sends a second, open loop; 0 for a closed loop")
	length := fs.Duration("for", 10*time.Second, "measured time")
	servers := fs.String("servers", "", "server pids")
	service := fs.String("service", "", "service pids")
	fault := fs.String("fault", "", "bash command to run when the warm-up ends")
	system := fs.String("system", "", "restate, postgres, batching, floor or keelhaul")
	fs.Func("keys", "Keelhaul's `folder` of keys, for TLS and a token", useKeys)
	fs.Parse(args)
	keelhaul = *system == "keelhaul"

	proto := client{addrs: strings.Fields(*addrs), timeout: 30 * time.Second}
	if *fault != "" {
		proto.timeout = time.Second
	}
	r := &run{length: *length, pick: picker(*dist)}
	before := readCounters(proto)
	retries.Store(0)
	r.zero = time.Now().Add(warmup)

	clients := make([]*client, *conns)
	for i := range clients {
		clients[i] = new(proto)
		clients[i].at = i
	}
	if *rate == 0 {
		for _, c := range clients {
			r.active.Go(func() { r.closedLoop(c, *batch) })
		}
	} else {
		r.active.Go(func() { r.openLoop(clients, *rate) })
	}
	out := figures{"name": *name}
	var cpu map[string]time.Duration
	if *dist != "fill" {
		cpu = r.observe(out, *fault, map[string]string{"server": *servers, "service": *service, "load": strconv.Itoa(os.Getpid())})
	}
	r.active.Wait()
	for _, c := range clients {
		c.close()
	}

	out["acked"], out["retries"] = len(r.sends), retries.Load()
	if turns, latency := r.measured(); *dist != "fill" && turns > 0 && len(latency) > 0 {
		out["p50_ms"], out["p99_ms"], out["max_ms"] = quantileMs(latency, 0.5), quantileMs(latency, 0.99), quantileMs(latency, 1)
		if *fault != "" {
			due, done := r.lastSlow()
			out["last_slow_send_due_s"], out["all_served_s"] = round(due.Seconds()), round(done.Seconds())
		} else {
			out["turns_per_s"] = math.Round(turns / length.Seconds())
			for group, used := range cpu {
				out[group+"_cpu_us"] = math.Round(used.Seconds() * 1e6 / turns)
			}
			out["server_mib"], out["service_mib"] = residentMiB(*servers), residentMiB(*service)
		}
	}
	out["keys_checked"], out["keys_wrong"] = len(before), r.countWrong(proto, before)
	json.NewEncoder(os.Stdout).Encode(out)
}

// send makes an event for each key, and returns once they are acknowledged.
func (r *run) send(c *client, due time.Duration, keys ...int) {
	request := applyRequest(keys...)
	c.call(request)
	done := time.Since(r.zero)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		r.sends = append(r.sends, send{key, due, done})
	}
	if slices.ContainsFunc(keys, sampled) && len(r.repeat) < 100 {
		r.repeat = append(r.repeat, request)
	}
}

// closedLoop sends each request as soon as the last is acknowledged.
func (r *run) closedLoop(c *client, batch int) {
	var keys []int
	for key := r.pick(); key >= 0 && time.Since(r.zero) < r.length; key = r.pick() {
		if keys = append(keys, key); len(keys) == batch {
			r.send(c, time.Since(r.zero), keys...)
			keys = keys[:0]
		}
	}
}

// openLoop sends at a fixed rate. Latency counts from when a send was due, so a
// stall is not hidden. Idle clients form a stack, so only as many connect as are needed.
func (r *run) openLoop(clients []*client, rate int) {
	idle, slots := slices.Clone(clients), make(chan struct{}, len(clients))
	for due := -warmup; due < r.length && time.Since(r.zero) < r.length+time.Second; due += time.Second / time.Duration(rate) {
		for wait := due - time.Since(r.zero); wait > 0; wait = due - time.Since(r.zero) {
			ts := syscall.NsecToTimespec(int64(wait)) // time.Sleep can be 1 ms late
			syscall.Nanosleep(&ts, nil)
		}
		slots <- struct{}{}
		r.mu.Lock()
		c := idle[len(idle)-1]
		idle = idle[:len(idle)-1]
		r.mu.Unlock()
		r.active.Go(func() {
			r.send(c, due, r.pick())
			r.mu.Lock()
			idle = append(idle, c)
			r.mu.Unlock()
			<-slots
		})
	}
}

// observe waits out the warm-up, causes the fault if there is one, and probes the disk
// for the measured time. It returns the processor time that each group of pids used.
func (r *run) observe(out figures, fault string, groups map[string]string) map[string]time.Duration {
	time.Sleep(time.Until(r.zero))
	if fault != "" {
		if b, err := exec.Command("bash", "-ec", fault).CombinedOutput(); err != nil {
			log.Fatalf("fault: %v: %s", err, b)
		}
	}
	cpu := map[string]time.Duration{}
	for g, pids := range groups {
		_, cpu[g] = family(pids)
	}
	syncs := probeDisk(r.zero.Add(r.length))
	out["disk_sync_p50_ms"], out["disk_sync_p99_ms"] = quantileMs(syncs, 0.5), quantileMs(syncs, 0.99)
	for g, pids := range groups {
		_, now := family(pids)
		cpu[g] = now - cpu[g]
	}
	return cpu
}

// measured counts the sends answered in the measured time, and times those due in it.
func (r *run) measured() (turns float64, latency []time.Duration) {
	for _, s := range r.sends {
		if s.done >= 0 && s.done < r.length {
			turns++
		}
		if s.due >= 0 {
			latency = append(latency, s.done-s.due)
		}
	}
	return turns, latency
}

// lastSlow returns the latest times at which a slow send was due, and was answered.
func (r *run) lastSlow() (due, done time.Duration) {
	for _, s := range r.sends {
		if s.done-s.due > slow {
			due, done = max(due, s.due), max(done, s.done)
		}
	}
	return due, done
}

// countWrong repeats some requests, and then counts the sampled keys whose counters
// have not risen by exactly their acknowledged sends.
func (r *run) countWrong(proto client, before map[int]int64) (wrong int) {
	sent := map[int]int64{}
	for _, s := range r.sends {
		sent[s.key]++
	}
	again := proto
	for _, request := range r.repeat {
		again.call(request)
	}
	for key, n := range readCounters(proto) {
		if n != before[key]+sent[key] {
			wrong++
		}
	}
	return wrong
}
