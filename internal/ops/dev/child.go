package dev

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	restartDelay = 5 * time.Second // long enough to watch a failover
	stopTimeout  = 8 * time.Second // from SIGTERM to SIGKILL

	// childVariable tells a node that dev started it, and so to stop when its standard input closes.
	childVariable = "KEELHAUL_DEV_CHILD"
)

// IsChild reports whether the dev command started this process.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// OnOrphaned calls stop when the dev command that started this process is gone,
// if one did. The parent holds a pipe open and never writes to it. Unlike a
// signal handler, the kernel's closing of that pipe survives SIGKILL.
func OnOrphaned(stop func()) {
	if IsChild() {
		signal.Ignore(syscall.SIGHUP) // a closed terminal ends the parent, and that ends us
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			stop()
		}()
	}
}

// child is one node's process, and its successors.
type child struct {
	place
	program string
	args    []string
	log     string
	out     io.Writer
	pid     atomic.Int64
}

func newChild(cfg Config, plan []place, i int) *child {
	var join []string
	for _, p := range plan {
		join = append(join, p.Listen)
	}
	p := plan[i]
	return &child{
		place: p, program: cfg.Program, out: cfg.Out, log: filepath.Join(cfg.Data, p.Name+".log"),
		args: append([]string{
			"serve", "--insecure", "--name", p.Name, "--data", filepath.Join(cfg.Data, p.Name),
			"--listen", p.Listen, "--http", p.HTTP, "--join", strings.Join(join, ","),
			"--machine", p.Name, // so that replicas are placed as they would be on real ones
		}, cfg.Args...),
	}
}

// keep restarts the node whenever it exits, until ctx ends. But a node that exits
// while the cluster is still starting up would do so again, so that is told to abort.
func (c *child) keep(ctx, startup context.Context, abort func(error)) {
	for {
		err := c.run(ctx)
		if ctx.Err() != nil {
			return
		}
		if startup.Err() == nil {
			abort(err)
			return
		}
		fmt.Fprintf(c.out, "%v\nStarting %s again in %v.\n", err, c.Name, restartDelay)
		if !wake.After(ctx, restartDelay) {
			return
		}
	}
}

// run runs the process once, and says how it ended.
func (c *child) run(ctx context.Context) error {
	log, err := os.OpenFile(c.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, c.program, c.args...)
	cmd.Env = append(os.Environ(), childVariable+"=1")
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	if _, err := cmd.StdinPipe(); err != nil { // cmd keeps it open until Wait returns
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting node %s: %w", c.Name, err)
	}
	if previous := c.pid.Swap(int64(cmd.Process.Pid)); previous != 0 {
		fmt.Fprintf(c.out, "Started %s again, with PID %d.\n", c.Name, cmd.Process.Pid)
	}
	_ = cmd.Wait()                        // ProcessState says it better
	if cmd.ProcessState.ExitCode() <= 0 { // it was stopped or killed
		return fmt.Errorf("node %s has stopped (%v)", c.Name, cmd.ProcessState)
	}
	return fmt.Errorf("node %s has failed (%v); %s ends with:\n%s", c.Name, cmd.ProcessState, c.log, tail(c.log))
}

// tail returns the last few lines of a file, indented.
func tail(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return "    " + strings.Join(lines[max(0, len(lines)-3):], "\n    ")
}
