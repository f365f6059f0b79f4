// Audit holds Keelhaul to its documents from the outside. It runs real clusters
// with keys under load and faults (package stage), writes down what clients see
// (package record), and checks that against each promise (package check).
//
// It is a second opinion. It was written from the documents, and shares no code
// with the runtime's insides or the other tests, so that it does not share their
// misreadings either. test/audit/README.md says what it covers.
//
//	make audit                          every plan
//	make audit PLANS="upgrade recover"  some
//	go run ./test/audit -check FILE...  judge records again
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/test/audit/stage"
)

var (
	bin     = flag.String("bin", "bin", "the `folder` with parcelwise, keelhaul and depot")
	clients = flag.String("clients", "clients", "the `folder` with the Python client and the built TypeScript one")
	out     = flag.String("out", "out/audit", "the `folder` for records and logs")
	seed    = flag.Uint64("seed", rand.Uint64N(1e6), "the order of the faults")
	jobs    = flag.Int("jobs", max(1, runtime.NumCPU()/2), "how many clusters to run at once")
	again   = flag.Bool("check", false, "take the arguments as records, and only judge them")
	inside  = flag.Bool("inside", false, "record one plan, in namespaces that the audit has already made")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	r := newReport()
	if *again {
		for _, file := range args {
			r.judge(file, file, nil)
		}
		return r.conclude(false)
	}
	plans, err := choose(args)
	if err != nil {
		return err
	}
	for _, path := range []*string{bin, clients, out} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if *inside {
		return stage.Run(plans[0], stage.Config{Bin: *bin, Clients: *clients, Out: *out, Seed: *seed})
	}
	if os.Geteuid() != 0 || runtime.GOOS != "linux" {
		return errors.New("this needs Linux and root, with unshare, ip and nft, to give each node a network of its own")
	}
	fmt.Printf("Seed %d. Records and logs are in %s.\n", *seed, *out)
	var running errgroup.Group
	running.SetLimit(*jobs)
	for _, plan := range plans {
		if plan.Alone {
			running.Wait()
		}
		running.Go(func() error {
			folder := filepath.Join(*out, plan.Name)
			r.judge(plan.Name, filepath.Join(folder, "record.jsonl"), recordApart(plan, folder))
			return nil
		})
	}
	running.Wait()
	return r.conclude(len(args) == 0)
}

// choose finds the plans with these names, or all, in their own order.
func choose(names []string) ([]stage.Plan, error) {
	var all []string
	for _, plan := range stage.Plans {
		all = append(all, plan.Name)
	}
	for _, name := range names {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("there is no plan %q; choose from %v", name, all)
		}
	}
	return slices.DeleteFunc(slices.Clone(stage.Plans), func(p stage.Plan) bool { return len(names) > 0 && !slices.Contains(names, p.Name) }), nil
}

// recordApart runs a plan in namespaces of its own, so that its nodes, networks and mounts all end with it.
func recordApart(plan stage.Plan, folder string) error {
	self, err := os.Executable()
	if err = errors.Join(err, os.RemoveAll(folder), os.MkdirAll(folder, 0o755)); err != nil {
		return err
	}
	defer os.RemoveAll(filepath.Join(folder, "data"))
	ctx, cancel := context.WithTimeout(context.Background(), 335*time.Second)
	defer cancel()
	recorder := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
		self, "-inside", "-bin", *bin, "-clients", *clients, "-out", folder, "-seed", strconv.FormatUint(*seed, 10), plan.Name)
	recorder.Env = append(os.Environ(), "GOMAXPROCS=4")
	if output, err := recorder.CombinedOutput(); err != nil {
		return fmt.Errorf("the recorder failed: %w\n%.3000s", errors.Join(err, ctx.Err()), output)
	}
	return nil
}
