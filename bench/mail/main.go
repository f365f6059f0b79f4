// Mail times mail, timers and calls beside a client's sends. It is both the load and, with "serve", the node. See run.sh.
//
// A case's time ends when the nodes have counted all its turns, and it fails if they count one more. Its CPU is that of all nodes.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

const (
	nodes = 3
	fan   = 10_000 // receivers of one turn's mail
)

type load struct {
	*client.Client
	n        int
	name     string // of the case
	prefix   string // of its keys
	profiles string
}

var cases = map[string]func(load){
	// A client sends one message to each of n new actors, or all to one.
	"spread": func(l load) { l.time(l.n, func() { l.sendEach(Do{}) }) },
	"hot":    func(l load) { l.time(l.n, func() { l.send(l.n, func(int) (string, Do) { return "", Do{} }) }) },
	// Each of those n mails a new actor of its own, or all mail one. The client's sends are part of the time.
	"pairs": func(l load) {
		l.time(2*l.n, func() { l.send(l.n, func(i int) (string, Do) { return strconv.Itoa(i), Do{To: l.key("to", i)} }) })
	},
	"fan-in": func(l load) { l.time(2*l.n, func() { l.sendEach(Do{To: l.key("hub", 0)}) }) },
	// One actor mails n new ones.
	"fan-out": func(l load) {
		l.time(l.n+l.n/fan, func() {
			l.send(l.n/fan, func(i int) (string, Do) { return "", Do{To: l.key("to", i) + "-", Fan: fan} })
		})
	},
	// n actors have timers for one instant, from which the time runs.
	"timers": func(l load) {
		l.setTimers()
		l.time(l.n, func() {})
	},
	// The same, and in their first two seconds a thousand of those actors get a send, whose waits are shown.
	"timers-and-sends": func(l load) {
		const sends = 1000
		l.setTimers()
		l.time(l.n+sends, func() { l.probe(sends, 2*time.Millisecond) })
	},
	// Each of n actors calls a service that answers at once, and has its sequel.
	"calls": func(l load) { l.time(2*l.n, func() { l.sendEach(Do{Call: true}) }) },
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		serve()
		return
	}
	n := flag.Int("n", 100_000, "a multiple of 10,000")
	profiles := flag.String("profiles", "", "a folder for the nodes' profiles of each case's first four seconds")
	flag.Parse()
	names := flag.Args()
	if len(names) == 0 {
		names = strings.Fields("spread hot pairs fan-in fan-out timers calls")
	}
	c := must(client.New(client.Config{URLs: []string{"http://127.0.0.1:7700"}}))
	load{Client: c, n: fan, prefix: "warm"}.sendEach(Do{})
	for i, name := range names {
		if cases[name] == nil {
			log.Fatalf("there is no case %q", name)
		}
		cases[name](load{c, *n, name, fmt.Sprint(name, i, "-"), *profiles})
	}
}

func (l load) key(role string, i int) actor.Key[Cell] {
	return actor.Key[Cell](l.prefix + role + strconv.Itoa(i))
}

// setTimers returns just before they are due.
func (l load) setTimers() {
	due := time.Now().Add(time.Second + time.Duration(l.n)*40*time.Microsecond)
	l.sendEach(Do{Due: due.UnixMilli()})
	if time.Until(due) < 100*time.Millisecond {
		log.Fatal("the timers were not set in time")
	}
	time.Sleep(time.Until(due) - 30*time.Millisecond)
}

// probe sends to some of the n actors at an even pace, and prints how long that took.
func (l load) probe(sends int, gap time.Duration) {
	waits, began := make([]time.Duration, sends), time.Now()
	var all sync.WaitGroup
	for i := range sends {
		at := began.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(at))
		message := client.Message{Type: "cell", Key: l.prefix + strconv.Itoa(i*l.n/sends), Name: "do", ID: rand.Text(), Body: []byte("{}")}
		all.Add(1)
		must(0, l.Go(context.Background(), message, func(ack client.Ack, err error) {
			must(ack, err)
			waits[i] = time.Since(at).Round(time.Millisecond)
			all.Done()
		}))
	}
	all.Wait()
	slices.Sort(waits)
	fmt.Printf("sends waited %v at the median, %v at p99 and %v at most\n", waits[sends/2], waits[sends*99/100], waits[sends-1])
}

func (l load) sendEach(m Do) { l.send(l.n, func(i int) (string, Do) { return strconv.Itoa(i), m }) }

func (l load) send(n int, draw func(i int) (key string, m Do)) {
	window := make(chan struct{}, 8192)
	for i := range n {
		key, m := draw(i)
		window <- struct{}{}
		message := client.Message{Type: "cell", Key: l.prefix + key, Name: "do", ID: rand.Text(), Body: must(json.Marshal(m)), Ordering: client.AnyOrder}
		must(0, l.Go(context.Background(), message, func(ack client.Ack, err error) {
			must(ack, err)
			<-window
		}))
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

func (l load) time(turns int, begin func()) {
	var profiling sync.WaitGroup
	defer profiling.Wait()
	for i := 0; i < nodes && l.profiles != ""; i++ {
		profiling.Go(func() {
			must(0, os.WriteFile(filepath.Join(l.profiles, fmt.Sprint(l.name, i)), []byte(get(7800+i, "/debug/pprof/profile?seconds=4")), 0o644))
		})
	}
	const taken, used = "keelhaul_host_turns_total", "keelhaul_process_cpu_seconds_total"
	const inDoubt = "keelhaul_host_turns_abandoned_total" // when a shard moves
	want, before, cpu, began := metric(taken)+float64(turns), metric(inDoubt), metric(used), time.Now()
	for begin(); metric(taken, inDoubt)-before < want; time.Sleep(25 * time.Millisecond) {
		if time.Since(began) > time.Duration(l.n)*time.Millisecond/2 {
			log.Fatalf("%s: %.0f turns are missing", l.name, want-metric(taken))
		}
	}
	took, cpu := time.Since(began).Seconds(), metric(used)-cpu
	fmt.Printf("%-8s %7.0f a second %5.0f µs each\n", l.name, float64(l.n)/took, cpu*1e6/float64(l.n))
	if time.Sleep(time.Second); metric(taken) > want {
		log.Fatalf("there were %.0f turns too many", metric(taken)-want)
	}
}

// metric is the sum over the nodes.
func metric(names ...string) (sum float64) {
	for i := range nodes {
		all := get(7700+i, "/metrics")
		for _, name := range names {
			_, rest, _ := strings.Cut(all, "\n"+name+" ")
			value, _, _ := strings.Cut(rest, "\n")
			sum += must(strconv.ParseFloat(value, 64))
		}
	}
	return sum
}

func get(port int, path string) string {
	response := must(http.Get(fmt.Sprint("http://127.0.0.1:", port, path)))
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
