// Package knob switches variants by the wall clock, and times the stages of a commit. It is for one experiment.
package knob

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var Pipe, Gate, Round, Gather, Marks, Procs, Slack, X, Y atomic.Int64

const Period = 4

var all = map[string]*atomic.Int64{"pipe": &Pipe, "gate": &Gate, "round": &Round, "gather": &Gather, "marks": &Marks, "procs": &Procs, "slack": &Slack, "x": &X, "y": &Y}

// round: -1 by the gauge, 0 never, or microseconds.
const defaults = "pipe=0,gate=1,round=-1,gather=3,marks=0,procs=0,slack=50,x=0,y=0"

func set(s string) {
	values := map[string]int64{}
	for _, kv := range strings.Split(defaults+","+s, ",") {
		k, v, _ := strings.Cut(kv, "=")
		values[k], _ = strconv.ParseInt(v, 10, 64)
	}
	for k, p := range all {
		p.Store(values[k])
	}
}

var (
	mu     sync.Mutex
	stages = map[int]*[5]float64{}
	slow   time.Duration
)

// Observe takes a turn's stages: gathering, quorum, own sync, applying.
func Observe(d ...time.Duration) {
	var total time.Duration
	for _, x := range d {
		total += x
	}
	b := int(4 * math.Log2(float64(total.Microseconds()+1)))
	mu.Lock()
	defer mu.Unlock()
	if stages[b] == nil {
		stages[b] = new([5]float64)
	}
	stages[b][0]++
	for i, x := range d {
		stages[b][i+1] += x.Seconds() * 1000
	}
}

// SlowSync models a slow disk.
func SlowSync() {
	if slow > 0 {
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(slow)))
	}
}

func init() {
	set(os.Getenv("KNOB"))
	slow, _ = time.ParseDuration(os.Getenv("KNOB_SLOW"))
	if dir := os.Getenv("KNOB_DIR"); dir != "" {
		go run(dir)
	}
}

func run(dir string) {
	out, _ := os.Create(dir + "/stages." + os.Getenv("KNOB_NAME"))
	before := usage()
	procs, slack := runtime.GOMAXPROCS(0), int64(50)
	for {
		slot := time.Now().Unix()/Period + 1
		time.Sleep(time.Until(time.Unix(slot*Period, 0)))
		used := usage()
		for i := range used {
			used[i] -= before[i]
		}
		mu.Lock()
		line, _ := json.Marshal([]any{slot - 1, stages, used})
		clear(stages)
		mu.Unlock()
		out.Write(append(line, '\n'))
		text, _ := os.ReadFile(dir + "/variants")
		if list := strings.Fields(string(text)); len(list) > 0 {
			set(list[slot%int64(len(list))])
		}
		if p := int(Procs.Load()); p > 0 {
			runtime.GOMAXPROCS(p)
		} else {
			runtime.GOMAXPROCS(procs)
		}
		if s := Slack.Load(); s != slack {
			slack = s
			tasks, _ := filepath.Glob("/proc/self/task/*")
			for _, t := range tasks {
				os.WriteFile("/proc/"+filepath.Base(t)+"/timerslack_ns", []byte(strconv.FormatInt(s*1000, 10)), 0)
			}
		}
		time.Sleep(time.Second)
		before = usage()
		mu.Lock()
		clear(stages)
		mu.Unlock()
	}
}

// usage is the process's seconds run, seconds waited and switches, and the machine's idle and stolen ticks.
func usage() (u [5]float64) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for i, f := range strings.Fields(string(text)) {
			x, _ := strconv.ParseFloat(f, 64)
			u[i] += x
		}
	}
	text, _ := os.ReadFile("/proc/stat")
	f := strings.Fields(string(text[:200]))
	u[0], u[1] = u[0]/1e9, u[1]/1e9
	u[3], _ = strconv.ParseFloat(f[4], 64)
	u[4], _ = strconv.ParseFloat(f[8], 64)
	return u
}
