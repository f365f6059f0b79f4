package process

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"
)

// Stderr is standard error, for a process that must go on when nobody reads that.
var Stderr = &logWriter{out: os.Stderr}

const (
	// logPatience is how long a line may hold up the goroutine that logs it.
	logPatience = 100 * time.Millisecond
	// logBacklog is how many bytes are kept for a reader that has stalled.
	logBacklog = 1 << 20
)

// logWriter writes each line before it returns, so that a crash loses none, unless its reader has stalled.
// Lines are then kept until the reader is back, and those that do not fit are dropped.
type logWriter struct {
	out io.Writer

	mu      sync.Mutex
	backlog bytes.Buffer
	drained chan struct{} // nil unless a goroutine is writing; closed when that has written everything
	stalled bool
	dropped int
	// resumed, if set, is told how many lines were dropped, once the reader is back.
	resumed func(dropped int)
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.backlog.Len() < logBacklog {
		w.backlog.Write(line)
	} else {
		w.dropped++
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain(w.drained)
	}
	drained, stalled := w.drained, w.stalled
	w.mu.Unlock()
	if stalled {
		return len(line), nil
	}

	select {
	case <-drained:
	case <-time.After(logPatience):
		w.mu.Lock()
		w.stalled = w.drained == drained
		w.mu.Unlock()
	}
	return len(line), nil
}

func (w *logWriter) drain(drained chan struct{}) {
	w.mu.Lock()
	for w.backlog.Len() > 0 {
		lines := w.backlog.Bytes()
		w.backlog = bytes.Buffer{}
		w.mu.Unlock()
		for line := range bytes.Lines(lines) { // one at a time, since other processes may write to the same pipe
			_, _ = w.out.Write(line) // there is nowhere else to tell of a failure
		}
		w.mu.Lock()
	}
	dropped, resumed := w.dropped, w.resumed
	w.drained, w.stalled, w.dropped = nil, false, 0
	w.mu.Unlock()
	close(drained)
	if dropped > 0 && resumed != nil {
		resumed(dropped)
	}
}

func (w *logWriter) onResume(f func(dropped int)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resumed = f
}

// Flush gives a slow reader a last chance, before the process exits.
func (w *logWriter) Flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(2 * time.Second):
		}
	}
}
