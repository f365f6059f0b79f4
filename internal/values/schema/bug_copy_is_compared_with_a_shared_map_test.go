//go:build openbugs

package schema

import (
	"maps"
	"testing"
)

// Only its entries can show whether the handler's copy would come back, so the save reads the table that comes back in its place.
func TestBugCopyIsComparedWithASharedMap(t *testing.T) {
	for i := range 20_000 {
		priceList[i] = euroPrice{i, "EUR"}
	}
	leavesTableAlone(t, &pricedAccount{"paid", maps.Clone(priceList)}, len(priceList))
}
