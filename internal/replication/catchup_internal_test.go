package replication

import "testing"

func TestLogIsNotKeptForAReplicaThatDoesNotGain(t *testing.T) {
	c := beginCatchUp(0, 0)
	c.note(1000, 1)
	for now := tick(2); now < 10*catchUpTime; now++ {
		c.note(1000+uint64(now%7), now)
	}
	if c.note(10, 10*catchUpTime); c.until != 1+catchUpTime {
		t.Errorf("the log is kept until tick %d", c.until)
	}
}

func TestLogIsNotKeptLongForAReplicaThatFallsSilent(t *testing.T) {
	p := peer{catchUp: beginCatchUp(1, 100*catchUpTime), heard: 5 * catchUpTime}
	if !p.catchingUp(5*catchUpTime+beat) || p.catchingUp(6*catchUpTime) {
		t.Error("after a long copy the log must be kept while the replica answers, and no longer")
	}
}

func TestOnlyAReplicaThatKeepsPaceKeepsTheLog(t *testing.T) {
	steady, slower := beginCatchUp(0, 0), beginCatchUp(0, 0)
	const end = 20 * catchUpTime
	for now := tick(1); now < end; now++ {
		last := 1000 + 10*uint64(now)
		steady.notePace(last-500, last, now)
		slower.notePace(last-500-2*uint64(now), last, now)
	}
	if steady.until < end || slower.until >= end/2 {
		t.Errorf("the log is kept until %d for one that keeps pace, and until %d for one that falls behind", steady.until, slower.until)
	}
}
