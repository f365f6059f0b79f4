package calls_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// A call that was under way at three deaths is held for a while, since it may have caused them.
func TestHoldAfterKillsUsesUpNoAttempts(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(silent)
		s.order("1", order{Cents: 1, Retry: actor.Retry{Attempts: 2}})
		for kills := range 3 {
			time.Sleep(10 * time.Second)
			for _, n := range s.Nodes {
				n.Kill()
			}
			if kills == 2 {
				s.be(sound)
			}
			for _, n := range s.Nodes {
				n.Start()
			}
		}
		time.Sleep(time.Minute)
		s.wantTaken(1)
	})
}
