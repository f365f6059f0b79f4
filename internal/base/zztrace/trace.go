// Package zztrace stamps the hand-overs of entries, for a trial.
package zztrace

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"bufio"
	"strings"
)

type event struct {
	at      int64
	kind    byte
	a, b, c uint64
}

var (
	events []event
	next   atomic.Int64
	on     atomic.Bool
	Self   uint64
)

func Knob(name string) bool { return os.Getenv(name) != "" }

func Mark(kind byte, a, b, c uint64) {
	if on.Load() {
		if i := next.Add(1); i < int64(len(events)) {
			events[i] = event{time.Now().UnixNano(), kind, a, b, c}
		}
	}
}

func init() {
	dir := os.Getenv("TRACE")
	if dir == "" || len(os.Args) < 2 || os.Args[1] != "serve" {
		return
	}
	events = make([]event, 1<<20)
	for i := range events {
		events[i].at = 1
	}
	go func() {
		for {
			if _, err := os.Stat(dir + "/go"); err == nil {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		on.Store(true)
		time.Sleep(3 * time.Second)
		on.Store(false)
		time.Sleep(4 * time.Second)
		f, _ := os.Create(fmt.Sprint(dir, "/trace.", Self))
		w := bufio.NewWriter(f)
		for _, e := range events[1:min(int(next.Load()), len(events))] {
			fmt.Fprintf(w, "%d %c %d %d %d\n", e.at, e.kind, e.a, e.b, e.c)
		}
		w.Flush()
		f.Close()
	}()
}

var variants = strings.Fields(os.Getenv("VARIANTS"))

// On reports whether this second's variant has that letter.
func On(letter byte) bool {
	return len(variants) > 0 && strings.IndexByte(variants[time.Now().Unix()%int64(len(variants))], letter) >= 0
}
