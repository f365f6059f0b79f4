package frozen

import (
	"sync"
	"testing"
)

type lockedPrices[P any] struct {
	Deposit P
	Ledger  *priceLedger[P]
}

type priceLedger[P any] struct {
	Mu     sync.Mutex `json:"-"`
	Prices []P
}

// That one price had the new default says nothing of another, whose zero was left out.
func TestBugHeldSumVouchesForAStoredZero(t *testing.T) {
	stored := lockedPrices[blankPrice]{blankPrice{900, "EUR"}, &priceLedger[blankPrice]{Prices: []blankPrice{{5, ""}}}}
	wantFate(t, added, stored, new(lockedPrices[anyPrice]))
}
