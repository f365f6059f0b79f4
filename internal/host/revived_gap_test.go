package host_test

import (
	"testing"
	"time"
)

// reviveBehindAGap parks y, has meanwhile dispose of it, and takes the ledger back to when it was parked.
func (s *story) reviveBehindAGap(meanwhile func()) {
	s.parkAlikeBehindAGap("pay")
	s.wantParked(1)
	receiver := s.copyOf(ledger)
	time.Sleep(time.Second)
	meanwhile()
	time.Sleep(time.Minute)
	s.wantParked(0)
	s.recover(receiver)
	time.Sleep(time.Minute)
}

// judgeForTheGap ends y's first doubt by striking x off. The gap then holds y, until this verdict.
func (s *story) judgeForTheGap(skip bool) {
	s.play("b")
	time.Sleep(time.Minute)
	s.Must(s.unpark(s.wantParked(1)[0], skip).err)
}

// retryForOneKey retries y, and once more if that parks it anew.
func (s *story) retryForOneKey() {
	if s.payments() != 1 {
		s.t.Fatal("the lost turn has not paid")
	}
	if s.unpark(s.wantParked(1)[0], false).err != nil {
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
	}
	time.Sleep(time.Minute)
	s.want("after the retry", "x y")
	if s.payments() != 1 {
		s.t.Errorf("one payment has %d keys", s.payments())
	}
}

func TestRevivedMailThatWasNewsBehindAGapKeepsItsKeys(t *testing.T) {
	inStory(t, func(s *story) {
		s.reviveBehindAGap(func() { s.judgeForTheGap(false) })
		s.retryForOneKey()
	})
}
