package process

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// pipe takes nothing while it is blocked.
type pipe struct {
	blocked chan struct{}
	got     bytes.Buffer
}

func (p *pipe) Write(line []byte) (int, error) {
	if p.blocked != nil {
		<-p.blocked
	}
	return p.got.Write(line)
}

func TestBugBlockedLogHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, dropped := new(pipe), 0
		w := &logWriter{out: out, resumed: func(n int) { dropped = n }}
		w.Write([]byte("first\n"))
		if out.got.String() != "first\n" {
			t.Fatal("a line was not written at once, so a crash would lose it")
		}

		out.blocked = make(chan struct{})
		line, began := []byte(strings.Repeat("x", 1023)+"\n"), time.Now()
		for range 2000 {
			w.Write(line)
		}
		if waited := time.Since(began); waited > logPatience {
			t.Errorf("logging took %v", waited)
		}
		close(out.blocked)
		synctest.Wait()
		if written := bytes.Count(out.got.Bytes(), line); written < logBacklog/len(line) || written+dropped != 2000 {
			t.Errorf("of 2,000 lines %d were written, and %d told of as dropped", written, dropped)
		}
	})
}
