// Command measure measures one process of the Python or TypeScript client against a fresh
// cluster with TLS, and prints a line of JSON. It needs Linux, and "make build clients".
//
//	go run ./test/clients/measure python3 test/clients/measure/load.py clients/python/src
//	go run ./test/clients/measure -rate 500 node test/clients/measure/load.mjs clients/typescript/dist
//
// The last argument is the client to load, so another version's can be given.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster"
)

var (
	program = flag.String("program", "bin/parcelwise", "the nodes' `program`")
	nodes   = flag.Int("nodes", 5, "the cluster's size")
	callers = flag.Int("callers", 256, "how many send at once, each waiting for its answer")
	rate    = flag.Int("rate", 0, "sends a second, in an open loop; 0 for as many as the callers can")
	actors  = flag.Int("keys", 100_000, "how many actors there are; low numbers are the busy ones")
	seconds = flag.Int("seconds", 10, "how long to send")
)

func main() {
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("give a command that makes load, such as: python3 test/clients/measure/load.py clients/python/src")
	}
	if err := measure(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func measure(command []string) error {
	dir, err := os.MkdirTemp("", "measure-clients")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := cluster.Start(context.Background(), cluster.Config{Program: *program, Dir: dir, Nodes: *nodes, Secure: true})
	if err != nil {
		return err
	}
	defer c.Close()

	var urls []string
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	settings, _ := json.Marshal(map[string]any{ // strings and numbers always encode
		"urls": urls, "ca": c.Keys.Path(keys.CAFile), "token_file": c.Keys.Path(keys.AdminTokenFile),
		"callers": *callers, "rate": *rate, "seconds": *seconds, "keys": *actors,
	})
	load := exec.Command(command[0], append(command[1:], string(settings))...)
	load.Stderr = os.Stderr
	before := clusterCPU(c)
	output, err := load.Output()
	if err != nil {
		return err
	}
	spent := clusterCPU(c) - before

	var result map[string]float64
	if err := json.Unmarshal(output, &result); err != nil {
		return err
	}
	perSend := func(d time.Duration) float64 { return float64(d.Microseconds() / int64(result["sends"])) }
	result["cluster_cpu_us"] = perSend(spent)
	result["client_cpu_us"] = perSend(load.ProcessState.UserTime() + load.ProcessState.SystemTime())
	return json.NewEncoder(os.Stdout).Encode(result)
}

// clusterCPU adds up the time that the nodes' threads have run.
func clusterCPU(c *cluster.Cluster) (total time.Duration) {
	const tick = 10 * time.Millisecond
	for _, n := range c.Nodes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID()))
		if err != nil {
			log.Print(err)
			continue
		}
		var user, system time.Duration
		_, _ = fmt.Sscan(strings.Join(strings.Fields(string(stat))[13:15], " "), &user, &system)
		total += (user + system) * tick
	}
	return total
}
