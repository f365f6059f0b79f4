package admission

import (
	"math/rand/v2"
	"testing"
)

func TestATabDecidesAsItsBudgetWould(t *testing.T) {
	var (
		random            = rand.New(rand.NewPCG(1, 2))
		plain, tab        = NewBudget(1 << 20), Tab{Budget: NewBudget(1 << 20)}
		holders, onTab    [3]Holder
		claims, tabClaims []Claim
		refused           int
	)
	for range 10_000 {
		who, n := random.IntN(len(holders)), random.IntN(30<<10)
		fits := plain.Fits(Client, holders[who].Weight(), n)
		if tab.Fits(Client, &onTab[who], 0, n) != fits {
			t.Fatalf("the budget says %v of %d bytes, and the tab does not", fits, n)
		} else if fits {
			c := plain.Claim(&holders[who])
			c.Set(n)
			claims, tabClaims = append(claims, c), append(tabClaims, tab.Claim(&onTab[who], n))
			continue
		}
		refused++
		for range random.IntN(len(claims)) {
			claims[0].Release()
			tab.Release(&tabClaims[0])
			claims, tabClaims = claims[1:], tabClaims[1:]
		}
		if unseen := plain.Used() - tab.Budget.Used(); unseen > tabLimit {
			t.Fatalf("the tab keeps %d bytes to itself", unseen)
		}
	}
	tab.Settle()
	if refused == 0 || tab.Budget.Used() != plain.Used() || onTab[1].Held() != holders[1].Held() {
		t.Errorf("after %d refusals it has %d of %d, and a holder %d of %d", refused, tab.Budget.Used(), plain.Used(), onTab[1].Held(), holders[1].Held())
	}
}
