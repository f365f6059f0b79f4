package membership

import "testing"

// The rumour that a life is over can overtake the profile which says that it left.
func TestACondemnedLifeDoesNotReviveTheOneBefore(t *testing.T) {
	c := newCensus()
	killed, convicted := gossipName{id: 5, born: 1}, gossipName{id: 5, born: 2}
	c.list(killed, entry{profile: profile{Member: Member{ID: 5, Willing: true}}})
	c.list(convicted, entry{profile: profile{Member: Member{ID: 5}}})
	c.condemn(convicted, 0)
	for _, m := range c.members(Member{ID: 1}) {
		if m.ID == 5 && m.Willing {
			t.Fatal("the killed life is back, and willing")
		}
	}
}
