package placement

// With a replica in each of three zones, a node needs only four peers. Each zone divides the circle of shards into
// arcs, one for each of its nodes. The zones' borders are staggered, so an arc meets two in each other zone.
//
// Cells of three nodes would be cheaper still. But with a zone down, a slow node could then give its hosting to only
// one other. In a ring any two zones stay connected, and hosting can pass from neighbour to neighbour.

// formsRing reports whether the layout is of that kind. Nodes that share machines
// are left to [layout.freshSet], which spreads a lost machine's work more widely.
func (l *layout) formsRing(size, pieces int) bool {
	machines := make(map[int]bool)
	for _, s := range l.eligible {
		machines[s.machine] = true
	}
	nodes := len(l.eligible)
	return size == 3 && l.zones == size && nodes > 2*size && len(machines) == nodes && pieces >= nodes
}

// ring deals out the pieces, a hand for each.
func (l *layout) ring(pieces int) []hand {
	zones := make([][]*site, l.zones)
	for _, s := range l.eligible {
		zones[s.zone] = append(zones[s.zone], s)
	}
	hands := make([]hand, pieces)
	for i := range hands {
		hands[i] = hand{pieces: []int{i}, ordered: true}
		// The zones host in turn, so a node hosts beside all its peers. The other two take turns as its successor.
		for _, z := range [][]int{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}, {0, 2, 1}, {1, 0, 2}, {2, 1, 0}}[i%6] {
			sites := zones[z]
			arc := (i*len(sites)*len(zones) + z*pieces) / (pieces * len(zones))
			hands[i].set = append(hands[i].set, sites[arc%len(sites)])
		}
	}
	return hands
}
