package client

import (
	"fmt"
	"os"
	"time"
)

var debugOn, debugBegan = os.Getenv("DBG") != "", time.Now()

func debugAnswer(n *node, s *sender, b *batch, f feedback, took time.Duration) {
	if debugOn {
		fmt.Fprintf(os.Stderr, "DBG %s t=%.3f n=%d retry=%v took=%d waited=%d refused=%v failed=%d win=%d room=%d queued=%d retries=%d trip=%d reqs=%d bytes=%d\n", fmt.Sprintf("%p", s)[7:], time.Since(debugBegan).Seconds(), len(b.calls), b.retry, took.Milliseconds(), f.waited.Milliseconds(), f.refused, f.failed, s.window.Size(), s.window.Room(time.Now()), s.queued, len(s.retries), s.trip.Milliseconds(), s.requests, s.share.bytes/600)
	}
}

var kFirst = func() int {
	if os.Getenv("WIDE") != "" {
		return 20000
	}
	return firstWindow
}()

func debugLand(k *call, o *outcome) {
	if !debugOn {
		return
	}
	if o.err != nil || time.Since(k.born) > 900*time.Millisecond {
		e := "ok"
		if o.err != nil {
			e = fmt.Sprintf("%.40s/%v", o.err, o.retryAfter.Milliseconds())
		}
		k.story += fmt.Sprintf(" [%d-%d link %d %s]", k.left.Sub(k.born).Milliseconds(), time.Since(k.born).Milliseconds(), k.link, e)
		if o.err == nil {
			fmt.Fprintf(os.Stderr, "SLOW %d born %.2f %s count %d reach %d%s\n", time.Since(k.born).Milliseconds(), k.born.Sub(debugBegan).Seconds(), k.Key[len(k.Key)-6:], k.line.count, k.line.reach, k.story)
		}
	}
}
