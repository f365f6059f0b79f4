//go:build ignore

package main

var tallies = map[int]int{}

// tally writes a global map with no lock, which ends a node and a sandbox alike when two turns meet.
func tally(cents int) {
	for i := range 20000 {
		tallies[i%500] += cents
	}
}
