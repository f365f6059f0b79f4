// Package dev runs a cluster on one machine, for development.
//
// Each node is a child process that runs the real "serve" command, so what a
// developer sees here, a killed node included, is what production does.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/internal/base/files"
)

const maxNodes = 100

// Config describes the cluster.
type Config struct {
	Program    string   // has the "serve" command
	Args       []string // are added to every node's
	Nodes      int
	NodesGiven bool   // Nodes is no mere default, so a resumed cluster must match it
	Data       string // a temporary folder if empty
	Temporary  bool   // the caller deletes Data in the end
	HTTP       string // the first node's API
	Out        io.Writer
}

// Run runs the cluster until ctx ends, and returns once its nodes have exited.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Nodes < 1 || cfg.Nodes > maxNodes {
		return fmt.Errorf("--nodes must be from 1 to %d", maxNodes)
	}
	if !loopback(cfg.HTTP) {
		return fmt.Errorf("--http %q must be a loopback IP:PORT such as 127.0.0.1:7700, because a dev cluster trusts everybody", cfg.HTTP)
	}
	temporary := cfg.Data == ""
	if temporary {
		dir, err := os.MkdirTemp("", "keelhaul-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		cfg.Data = dir
	}
	lock, err := lockFolder(cfg.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	plan, err := loadPlan(cfg)
	if err != nil {
		return err
	}

	// Until the cluster is up, the exit of any node ends the attempt.
	startup, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	running, stop := context.WithCancel(ctx)
	var keepers sync.WaitGroup
	defer keepers.Wait()
	defer stop()

	fmt.Fprintf(cfg.Out, "Starting a cluster of %d ...\n", len(plan))
	children := make([]*child, len(plan))
	for i := range plan {
		children[i] = newChild(cfg, plan, i)
		keepers.Go(func() { children[i].keep(running, startup, abort) })
	}
	removed, err := bringUp(startup, plan)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	abort(nil)
	announce(cfg, slices.DeleteFunc(slices.Clone(children), func(c *child) bool { return removed[c.Name] }), temporary || cfg.Temporary)
	<-ctx.Done()
	fmt.Fprintln(cfg.Out, "Stopping ...")
	return nil
}

func loopback(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	ip, _ := netip.ParseAddr(host)
	return err == nil && (host == "localhost" || ip.IsLoopback())
}

func lockFolder(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	lock, err := files.System().Lock(filepath.Join(dir, "lock"))
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("data folder %s is in use by another process; stop that one, or choose another --data", dir)
	}
	return lock, err
}

func announce(cfg Config, children []*child, temporary bool) {
	fmt.Fprintf(cfg.Out, "\nThe cluster is ready at %s\n\n", children[0].url())
	table := tabwriter.NewWriter(cfg.Out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "  NODE\tAPI\tPID\tLOG")
	for _, c := range children {
		fmt.Fprintf(table, "  %s\t%s\t%d\t%s\n", c.Name, c.url(), c.pid.Load(), c.log)
	}
	table.Flush()
	fmt.Fprintf(cfg.Out, "\nEvery node answers for every actor. Try: keelhaul --url %s status\n", children[0].url())
	if temporary {
		fmt.Fprintln(cfg.Out, "Ctrl-C stops the cluster and deletes its data; --data DIR would keep it.")
	} else {
		fmt.Fprintf(cfg.Out, "Ctrl-C stops the cluster; its data stays in %s.\n", cfg.Data)
	}
}
