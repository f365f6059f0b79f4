package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsThatQueueAreNoStallAndOneThatHangsIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w readWatch
		want := func(stalled bool, when string) {
			t.Helper()
			if w.stalledAt(time.Now()) != stalled {
				t.Fatalf("%s: stalled is %v", when, !stalled)
			}
		}
		var queue []uint64
		for range 120 {
			if queue = append(queue, w.begin()); len(queue) > 5 {
				w.end(queue[0])
				queue = queue[1:]
			}
			w.end(w.begin())
			time.Sleep(time.Second)
			want(false, "while each read waits 5 s for its turn")
		}
		for _, read := range queue {
			w.end(read)
		}
		time.Sleep(time.Minute)
		want(false, "when idle")

		hung := w.begin()
		want(false, "as a read begins")
		time.Sleep(stallAfter)
		want(true, "when no read completes")
		time.Sleep(readHangsAfter - stallAfter)
		w.end(w.begin())
		want(true, "when one read hangs and others complete")
		w.end(hung)
		want(false, "afterwards")
	})
}
