package worker

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// forkLimit is how long a template may take to say that it has forked.
const forkLimit = 5 * time.Second

// Forker launches workers as copies of a template, which is a worker that takes no steps. That takes milliseconds,
// where a program may take seconds to load. So a burst of fatal messages holds up nobody for a start each. A program
// whose library cannot fork is run anew for each worker.
type Forker struct {
	line   string
	cannot atomic.Bool   // fork, so its workers start side by side
	busy   chan struct{} // guards the rest

	manifest []byte // of the first template
	template *osProcess
}

// NewForker takes a line for the shell, and starts nothing.
func NewForker(line string) *Forker { return &Forker{line: line, busy: make(chan struct{}, 1)} }

// Launch is a [Launch].
func (f *Forker) Launch(ctx context.Context) (Process, error) {
	if f.cannot.Load() {
		return Command(f.line)(ctx)
	}
	select {
	case f.busy <- struct{}{}:
		defer func() { <-f.busy }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if f.template != nil {
		if p, err := f.fork(); err == nil {
			return p, nil
		}
		f.drop() // somebody has killed it
	}
	if p, err := f.startTemplate(ctx); f.template == nil {
		return p, err
	}
	return f.fork()
}

// Close ends the template. Its copies live on.
func (f *Forker) Close() {
	f.busy <- struct{}{}
	defer func() { <-f.busy }()
	f.drop()
}

func (f *Forker) drop() {
	if f.template != nil {
		f.template.Kill()
		f.template.Wait()
		f.template.Close()
		f.template = nil
	}
}

// startTemplate returns the process only if it is no use as one. It is then as a plain launch would have left it.
func (f *Forker) startTemplate(ctx context.Context) (Process, error) {
	p, err := startCommand(f.line)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	go p.Wait() // which fails the read, even if some other process has the pipe
	var heard bytes.Buffer
	kind, content, _ := NewConn(struct {
		io.Reader
		io.Writer
	}{Reader: io.TeeReader(p.Reader, &heard)}).Receive() // the pool meets the same error
	hello, err := ParseHello(kind, content)
	if err == nil && hello.Forks && (f.manifest == nil || bytes.Equal(f.manifest, hello.Manifest)) {
		f.manifest, f.template = hello.Manifest, p
		return nil, NewConn(p).Send(KindTemplate)
	}
	f.cannot.Store(err == nil && f.manifest == nil)
	p.Reader = io.MultiReader(&heard, p.Reader)
	return p, nil
}

func socketPair() (ours *net.UnixConn, theirs *os.File, _ error) {
	syscall.ForkLock.RLock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	file, theirs := os.NewFile(uintptr(pair[0]), "template"), os.NewFile(uintptr(pair[1]), "template")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return conn.(*net.UnixConn), theirs, nil
}

// fork hands the template a worker's files, and a pipe. On that come two lines: the copy's process group, and how it
// has ended.
func (f *Forker) fork() (Process, error) {
	files, err1 := newFiles()
	report, reportTo, err2 := os.Pipe()
	err, group, lines := errors.Join(err1, err2), 0, bufio.NewReader(report)
	if err == nil {
		rights := syscall.UnixRights(
			int(files.reads.Fd()),
			int(files.writes.Fd()),
			int(files.step.Fd()),
			int(reportTo.Fd()),
		)
		_, _, err = f.template.socket.WriteMsgUnix([]byte{0}, rights, nil)
	}
	closeAll(files.reads, files.writes, reportTo)
	if err == nil {
		_ = report.SetReadDeadline(time.Now().Add(forkLimit)) // a pipe has deadlines
		_, err = fmt.Fscanln(lines, &group)
		_ = report.SetReadDeadline(time.Time{})
	}
	if err != nil || group <= 1 {
		closeAll(files.to, files.from, files.step, report)
		return nil, fmt.Errorf("its template has not forked: %v", err)
	}
	return files.process(group, func() string {
		defer report.Close()
		if status, err := lines.ReadString('\n'); err == nil {
			return status[:len(status)-1]
		}
		return "signal: killed" // with its whole group
	}), nil
}
