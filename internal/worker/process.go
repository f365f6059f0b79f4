package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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

// startCommand runs a line for the shell, with descriptors 3 to 7. What it prints goes to this process's standard error.
func startCommand(line string, pin *os.File, env ...string) (Process, error) {
	reads, to, err1 := os.Pipe()
	from, writes, err2 := os.Pipe()
	step, err3 := newUnnamedFile()
	// By the end of this pipe a worker learns, with no need to read a frame, that the node has gone.
	watches, lifeline, err4 := os.Pipe()
	defer closeAll(reads, writes, watches)
	cmd := exec.Command("/bin/sh", "-c", line)
	cmd.Env = append(append(os.Environ(), variable), env...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stderr, os.Stderr, []*os.File{reads, writes, step, watches, pin}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that a kill reaches all that the command starts
	err := errors.Join(err1, err2, err3, err4)
	if err == nil {
		_, err = step.Write(make([]byte, 4))
	}
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		closeAll(to, from, step, lifeline)
		return nil, err
	}
	_ = killAtHangUp(watches, cmd.Process.Pid) // it may have ended
	p := &osProcess{Reader: from, Writer: to, step: step}
	p.kill = sync.OnceFunc(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // it may have ended
		closeAll(to, from, lifeline)
	})
	p.wait = sync.OnceValue(func() string {
		defer p.kill() // what it has started may hold the pipes open
		_ = cmd.Wait() // ProcessState has the outcome
		return cmd.ProcessState.String()
	})
	return p, nil
}

func newUnnamedFile() (*os.File, error) {
	f, err := os.CreateTemp("", "keelhaul-worker-")
	if err != nil {
		return nil, err
	}
	return f, os.Remove(f.Name())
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
	kill func()
	wait func() string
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
