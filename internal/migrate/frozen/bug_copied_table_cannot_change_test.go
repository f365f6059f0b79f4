//go:build openbugs

package frozen

import (
	"maps"
	"testing"
)

// To the reader this is just like TestOwnMapDoesNotPassForATableThatHasChanged.
func TestBugTableCopiedAtVersion8CannotChange(t *testing.T) {
	checksums, summedRates = 1, map[int]euroPrice{0: {900, "EUR"}}
	from8 := savedWithEveryDigest(&summedAccount{5, maps.Clone(summedRates)})[1]
	checksums, summedRates[0] = 2, euroPrice{950, "EUR"}
	if err := DecodeState(from8, new(summedAccount)); err != nil {
		t.Errorf("the unchanged program cannot read it: %v", err)
	}
}
