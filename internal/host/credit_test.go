package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// In a running host another topic can also get the room of a backlog that has just ended, by luck. Here none ends.
func TestATopicLeavesRoomForOthersBacklogs(t *testing.T) {
	const backlogBytes = 1 << 10
	c := newCredit(admission.NewBudget(32 << 20))
	fill := func(topic journal.Topic) (backlogs int) {
		for ; c.mayAddBacklog(topic); backlogs++ {
			c.holdBacklog(topic, backlogBytes)
		}
		return backlogs
	}
	if first, second := fill(journal.Topic(1)), fill(journal.Topic(2)); first == 0 || second < first/6 {
		t.Errorf("one topic has %d backlogs, and leaves room for %d of another", first, second)
	}
}

func TestSlowReceiversLeaveCreditToAQuickOne(t *testing.T) {
	c, senders := newCredit(admission.NewBudget(32<<20)), 0
	fill := func(receiver string, takes time.Duration) (pieces int) {
		for ; ; pieces++ {
			senders++
			p := pathOf(journal.Route{From: ident.Actor{Key: fmt.Sprint(senders)}, To: ident.Actor{Key: receiver}}, 2, 1, true)
			if room, _ := c.room(&p); room <= 0 {
				return pieces
			}
			c.hold(&p, jobOverhead)
			c.noteTime(&p, takes)
		}
	}
	alone := fill("first", time.Second)
	for i := range 200 {
		fill(fmt.Sprint(i), time.Second)
	}
	if beside := fill("quick", time.Millisecond); beside < alone/5 {
		t.Errorf("a receiver may have %d pieces under way alone, and %d beside slow ones", alone, beside)
	}
}
