package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
)

// Launch starts a worker. The context bounds only that.
type Launch func(context.Context) (Process, error)

// Process is a worker and its pipes. All methods may be called at once.
type Process interface {
	io.ReadWriter
	// Step is the number, from 1, of the step of its frame that it is taking or has died in. It is 0 between frames.
	Step() int
	// Memory is the resident bytes of the process that a [Hello] names, or 0 if those are unknown.
	Memory(pid int) int64
	// Kill ends it, and makes reads and writes fail.
	Kill()
	// Wait returns once it has ended, and says how. Reads and writes fail from then on.
	Wait() string
	// Close frees what Step needs.
	Close()
}

// variable tells a worker that it is one.
const variable = "_KEELHAUL_WORKER=1"

// Command launches a line for the shell. What the worker prints goes to this process's standard error.
func Command(line string) Launch {
	return func(context.Context) (Process, error) {
		p, err := startCommand(line)
		if err != nil {
			return nil, err
		}
		return p, nil
	}
}

// startCommand gives the worker its files as descriptors 3 to 5, and a socket as 6.
func startCommand(line string) (*osProcess, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	f, err := newFiles()
	defer closeAll(f.reads, f.writes, theirs)
	cmd := exec.Command("/bin/sh", "-c", line)
	cmd.Env = append(os.Environ(), variable)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stderr, os.Stderr, []*os.File{f.reads, f.writes, f.step, theirs}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that a kill reaches all that the command starts
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		closeAll(f.to, f.from, f.step)
		return nil, errors.Join(err, ours.Close())
	}
	p := f.process(cmd.Process.Pid, func() string {
		defer ours.Close()
		_ = cmd.Wait() // ProcessState has the outcome
		return cmd.ProcessState.String()
	})
	p.socket = ours
	return p, nil
}

// files are a worker's two pipes, with the node's ends first, and the file in which it notes its step.
type files struct{ to, from, reads, writes, step *os.File }

func newFiles() (f files, _ error) {
	var errs [3]error
	f.reads, f.to, errs[0] = os.Pipe()
	f.from, f.writes, errs[1] = os.Pipe()
	f.step, errs[2] = newStepFile()
	return f, errors.Join(errs[:]...)
}

// process takes the worker's process group, and what waits for its end.
func (f files) process(group int, wait func() string) *osProcess {
	p := &osProcess{Reader: f.from, Writer: f.to, step: f.step}
	p.kill = sync.OnceFunc(func() {
		_ = syscall.Kill(-group, syscall.SIGKILL) // it may have ended
		closeAll(f.to, f.from)
	})
	p.wait = sync.OnceValue(func() string {
		defer p.kill() // what it has started may hold the pipes open
		return wait()
	})
	return p
}

func newStepFile() (*os.File, error) {
	f, err := os.CreateTemp("", "keelhaul-worker-")
	if err != nil {
		return nil, err
	}
	_, err = f.Write(make([]byte, 4))
	return f, errors.Join(err, os.Remove(f.Name()))
}

func closeAll(files ...*os.File) {
	for _, f := range files {
		_ = f.Close() // it may be nil
	}
}

type osProcess struct {
	io.Reader
	io.Writer
	step *os.File
	// socket takes a template's orders. By its end any worker learns, with no need to read a frame, that the node has
	// gone. A copy has none.
	socket *net.UnixConn
	kill   func()
	wait   func() string
}

func (p *osProcess) Kill()        { p.kill() }
func (p *osProcess) Wait() string { return p.wait() }
func (p *osProcess) Close()       { closeAll(p.step) }

func (p *osProcess) Step() int {
	var step [4]byte
	_, _ = p.step.ReadAt(step[:], 0) // if it fails, no step is blamed
	return int(binary.LittleEndian.Uint32(step[:]))
}

// Memory needs Linux.
func (p *osProcess) Memory(pid int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var size, resident int64
	_, _ = fmt.Fscan(strings.NewReader(string(text)), &size, &resident)
	return resident * int64(os.Getpagesize())
}
