package replication

import "testing"

func TestLogIsNotKeptForAReplicaThatDoesNotGain(t *testing.T) {
	c := beginCatchUp(0)
	c.note(1000, 1)
	for now := tick(2); now < 10*catchUpTime; now++ {
		c.note(1000+uint64(now%7), now)
	}
	if c.note(10, 10*catchUpTime); c.until != 1+catchUpTime {
		t.Errorf("the log is kept until tick %d", c.until)
	}
}
