package frozen

import "testing"

// A chained is a linked list, stored as a slice.
type (
	chained[Stop any]   struct{ head *chainLink[Stop] }
	chainLink[Stop any] struct {
		stop Stop
		next *chainLink[Stop]
	}
)

func chainOf[Stop any](stops []Stop) (c chained[Stop]) {
	end := &c.head
	for _, stop := range stops {
		*end = &chainLink[Stop]{stop: stop}
		end = &(*end).next
	}
	return c
}

func (c *chained[Stop]) MarshalBinary() ([]byte, error) {
	var stops gobbed[of[[]Stop]]
	for link := c.head; link != nil; link = link.next {
		stops.V.V = append(stops.V.V, link.stop)
	}
	return stops.MarshalBinary()
}

func (c *chained[Stop]) UnmarshalBinary(form []byte) error {
	var stops gobbed[of[[]Stop]]
	err := stops.UnmarshalBinary(form)
	*c = chainOf(stops.V.V)
	return err
}

func TestBugLongListLeavesAFieldUnguarded(t *testing.T) {
	stops := make([]ownedBy[int, int], 600)
	wantFateFromVersion9(t, fits, chainOf(stops), new(chained[of[int]]))
	wantFateFromVersion9(t, fits, chainOf(make([]of[int], 600)), new(chained[ownedBy[int, int]]))
	stops[599].Owner = 250
	wantFateFromVersion9(t, added, chainOf(stops), new(chained[of[int]]))

	refunds := make([]of[*ownedBy[int, int]], 600)
	refunds[599].V = &ownedBy[int, int]{900, 0}
	wantFateFromVersion9(t, fits, chainOf(refunds), new(chained[of[*of[int]]]))
	refunds[599].V.Owner = 250
	wantFateFromVersion9(t, added, chainOf(refunds), new(chained[of[*of[int]]]))
}
