package client

import (
	"fmt"
	"os"
	"time"
)

var debugOn, debugBegan = os.Getenv("DBG") != "", time.Now()

func debugAnswer(n *node, s *sender, b *batch, f feedback, took time.Duration) {
	if debugOn {
		fmt.Fprintf(os.Stderr, "DBG %s t=%.3f n=%d retry=%v took=%d waited=%d refused=%v failed=%d win=%d room=%d queued=%d retries=%d trip=%d reqs=%d bytes=%d\n", n.url[len(n.url)-6:len(n.url)-5], time.Since(debugBegan).Seconds(), len(b.calls), b.retry, took.Milliseconds(), f.waited.Milliseconds(), f.refused, f.failed, s.window.Size(), s.window.Room(time.Now()), s.queued, len(s.retries), s.trip.Milliseconds(), s.requests, s.share.bytes/600)
	}
}

var kFirst = func() int {
	if os.Getenv("WIDE") != "" {
		return 20000
	}
	return firstWindow
}()
