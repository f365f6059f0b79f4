package host

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/admission"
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
