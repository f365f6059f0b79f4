package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node/crashreport"
)

// Node is one node of a cluster, across all its restarts.
type Node struct {
	Name         string
	Listen, HTTP string // as given to serve
	URL          string
	Log          string   // the file with the output of all its processes
	Program      string   // that the next Start runs
	Env          []string // added to the cluster's, from the next Start
	Cores        string   // that it keeps the node to; empty for any

	cluster   *Cluster
	zone      string
	disk      string     // the folder that holds the data folder
	tmpfs     *tmpfs     // behind disk, if that can be filled
	namespace *namespace // nil unless isolated
	ip        net.IP     // if isolated
	process   *process   // the latest
	expected  []string   // the lines that its crashes begin with, in order
}

type process struct {
	*exec.Cmd
	exited chan struct{}
}

// Start starts the node, always with the same command line, and does not wait
// for it to be ready. It does nothing if the node is running.
func (n *Node) Start() error {
	if n.Running() {
		return nil
	}
	log, err := n.openLog()
	if err != nil {
		return err
	}
	defer log.Close()

	var join []string
	for _, peer := range n.cluster.Nodes {
		join = append(join, peer.Listen)
	}
	security := "--insecure"
	if n.cluster.config.Secure {
		security = "--keys=" + string(n.cluster.Keys)
	}
	args := []string{"serve", security, "--name", n.Name, "--machine", n.Name, "--data", n.Data(),
		"--listen", n.Listen, "--http", n.HTTP, "--join", strings.Join(join, ",")}
	if n.zone != "" {
		args = append(args, "--zone", n.zone)
	}
	if worker := n.cluster.config.Worker; worker != "" {
		args = append(args, "--worker", worker)
	}
	command := slices.Concat([]string{n.Program}, args, n.cluster.config.Args)
	if n.Cores != "" {
		command = append([]string{"taskset", "-c", n.Cores}, command...)
	}
	if limit := n.cluster.config.OpenFiles; limit != 0 {
		command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}, command...)
	}
	p := &process{withSyncDelay(n.cluster.config.SyncDelay, command[0], command[1:]...), make(chan struct{})}
	p.Env = slices.Concat(os.Environ(), n.cluster.config.Env, n.Env)
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, dieWithParent()

	started := make(chan error)
	go func() {
		// To the kernel the parent is this thread, so it must live as long as the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.exited)
		err := n.namespace.do(p.Start)
		started <- err
		if err == nil {
			_ = p.Wait() // ProcessState has the outcome
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.process = p
	return nil
}

func (n *Node) openLog() (*os.File, error) {
	return os.OpenFile(n.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// PID is that of the latest process.
func (n *Node) PID() int { return n.process.Process.Pid }

// ExitCode is that of a node that is not running, or -1 if a signal ended it.
func (n *Node) ExitCode() int { return n.process.ProcessState.ExitCode() }

// Kill sends SIGKILL and waits for the process to be gone.
func (n *Node) Kill() {
	if n.Running() {
		n.signal(syscall.SIGKILL)
		<-n.process.exited
	}
}

// Terminate sends SIGTERM, and fails unless the node exits with status 0.
func (n *Node) Terminate(ctx context.Context) error {
	n.signal(syscall.SIGTERM)
	select {
	case <-n.process.exited:
	case <-ctx.Done():
		return fmt.Errorf("%s did not exit after SIGTERM: %w", n.Name, ctx.Err())
	}
	if state := n.process.ProcessState; !state.Success() {
		return fmt.Errorf("%s answered SIGTERM with %v; see %s", n.Name, state, n.Log)
	}
	return nil
}

// Pause sends SIGSTOP.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// signal can fail only if the process is gone, which Running and AwaitWhole report.
func (n *Node) signal(s os.Signal) { _ = n.process.Process.Signal(s) }

var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// ExpectCrash excuses one such line in the node's log, which a test has caused on purpose.
func (n *Node) ExpectCrash(line string) { n.expected = append(n.expected, line) }

// Unlogged is the report of a crash that the node's next start will add to its log, if there is one.
func (n *Node) Unlogged() string {
	if report, _ := os.ReadFile(n.report()); len(report) > 0 {
		return crashreport.WithoutArguments(string(report))
	}
	return ""
}

func (n *Node) report() string { return filepath.Join(n.Data(), "quarantine-crash") }

// logCrash moves that report to the log, so that a change of disks neither loses it nor brings it back.
func (n *Node) logCrash() error {
	report := n.Unlogged()
	if report == "" {
		return nil
	}
	log, err := n.openLog()
	if err != nil {
		return err
	}
	_, err = log.WriteString(report)
	return errors.Join(err, log.Close(), os.Remove(n.report()), env.DefaultRunDir.RemoveStderr(n.Data()))
}

// Crashed reports the first panic in the node's log that was not expected. No fault excuses one.
func (n *Node) Crashed() error {
	log, err := os.ReadFile(n.Log)
	for i, line := range crashLine.FindAll(append(log, n.Unlogged()...), -1) {
		if i >= len(n.expected) || string(line) != n.expected[i] {
			return fmt.Errorf("%s crashed with %q; see %s", n.Name, line, n.Log)
		}
	}
	return err
}
