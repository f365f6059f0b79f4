// Package inworker has workers that are goroutines, so that a pool can run in virtual time, and under faults that
// repeat.
package inworker

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/worker"
)

// Program is what a worker runs.
type Program struct {
	Manifest []byte
	Code     uint64
	// StartTime passes before its hello. An empty Manifest has it exit then.
	StartTime time.Duration
	// Step answers a line. It is given the answer before it in the frame, if any.
	Step func(p *Process, line, before []byte) []byte
	// Call answers a call, on a goroutine of its own. Cancelled is closed if the node withdraws that.
	Call func(p *Process, request []byte, cancelled <-chan struct{}) []byte
}

// Process is a [worker.Process].
type Process struct {
	io.Reader
	io.Writer
	// Bytes is its memory.
	Bytes atomic.Int64

	conn    *worker.Conn
	sending chan struct{}
	frame   []byte // the number of the one whose steps it takes
	step    atomic.Int32
	ended   chan struct{}
	end     func(status string)
	status  string
}

// frameTime is after how long a frame ends early, as in the libraries.
const frameTime = 20 * time.Millisecond

// Start is for a [worker.Launch].
func (program Program) Start() *Process {
	workerReads, to := io.Pipe()
	from, workerWrites := io.Pipe()
	p := &Process{Reader: from, Writer: to, ended: make(chan struct{}), sending: make(chan struct{}, 1)}
	p.conn = worker.NewConn(struct {
		io.Reader
		io.Writer
	}{workerReads, workerWrites})
	var once sync.Once
	p.end = func(status string) {
		once.Do(func() {
			p.status = status
			_, _ = workerReads.Close(), workerWrites.Close() // pipes never fail to
			close(p.ended)
		})
	}
	go p.serve(program)
	return p
}

func (p *Process) serve(program Program) {
	p.Sleep(program.StartTime)
	if program.Manifest == nil {
		p.Exit()
	}
	hello, _ := json.Marshal(worker.Hello{Protocol: worker.Protocol, Code: program.Code, Manifest: program.Manifest})
	p.send(worker.KindHello, hello)
	calls := map[string]chan struct{}{}
	for {
		switch kind, content := p.receive(); kind {
		case worker.KindSteps:
			p.frame = content[:4]
			answers := p.takeSteps(program, content[4:])
			p.send(kind, p.frame, answers)
		case worker.KindCall:
			cancelled := make(chan struct{})
			calls[string(content[:4])] = cancelled
			go func() { p.send(kind, content[:4], program.Call(p, content[4:], cancelled)) }()
		case worker.KindCancel:
			if cancelled := calls[string(content)]; cancelled != nil {
				close(cancelled)
			}
		}
	}
}

func (p *Process) takeSteps(program Program, frame []byte) (answers []byte) {
	var answer []byte
	end := time.Now().Add(frameTime)
	for line := range bytes.Lines(frame) {
		p.step.Add(1)
		answer = program.Step(p, line[:len(line)-1], answer)
		p.Sleep(0)
		answers = fmt.Appendf(answers, "%d\t%s\n", p.step.Load(), answer)
		if time.Now().After(end) {
			break
		}
	}
	p.step.Store(0)
	return answers
}

func (p *Process) send(kind worker.Kind, parts ...[]byte) {
	p.sending <- struct{}{}
	defer func() { <-p.sending }()
	if p.conn.Send(kind, parts...) != nil {
		p.Exit()
	}
}

func (p *Process) receive() (worker.Kind, []byte) {
	kind, content, err := p.conn.Receive()
	if err != nil {
		p.Exit()
	}
	return kind, content
}

// Ask makes a step's query.
func (p *Process) Ask(query []byte) []byte {
	numbers := binary.LittleEndian.AppendUint64(nil, uint64(p.step.Load())) // the step's, and 0 for the query's
	p.send(worker.KindRead, p.frame, numbers, query)
	_, answer := p.receive()
	return answer[len(p.frame)+len(numbers):]
}

// LoseCount has it take its frame for the one before, as a library would that had missed one.
func (p *Process) LoseCount() {
	p.frame = binary.LittleEndian.AppendUint32(nil, binary.LittleEndian.Uint32(p.frame)-1)
}

// Sleep is for the worker's own goroutines. It does not return if the worker has ended.
func (p *Process) Sleep(d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-p.ended:
		}
	}
	if p.Ended() {
		runtime.Goexit()
	}
}

// Exit is for those too, and does not return.
func (p *Process) Exit() {
	p.end("exit status 1")
	runtime.Goexit()
}

// Ended reports whether it has.
func (p *Process) Ended() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// Step implements [worker.Process], as the rest do.
func (p *Process) Step() int        { return int(p.step.Load()) }
func (p *Process) Memory(int) int64 { return p.Bytes.Load() }
func (p *Process) Kill()            { p.end("signal: killed") }
func (p *Process) Close()           {}

func (p *Process) Wait() string {
	<-p.ended
	return p.status
}
