//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// priceList is a table that other goroutines write, under a lock that no field shows.
var priceList = map[int]euroPrice{}

type pricedAccount struct {
	Owner string
	rates map[int]euroPrice
}

func (a pricedAccount) MarshalJSON() ([]byte, error) { return json.Marshal(of[string]{a.Owner}) }

func (a *pricedAccount) UnmarshalJSON(data []byte) error {
	var w of[string]
	err := json.Unmarshal(data, &w)
	*a = pricedAccount{w.V, priceList}
	return err
}

// To range over the table while another goroutine writes it would end the process. To do so takes an allocation for each entry.
func TestBugJSONStateRangesOverASharedMap(t *testing.T) {
	for i := range 20_000 {
		priceList[i] = euroPrice{i, "EUR"}
	}
	leavesTableAlone(t, &pricedAccount{"paid", priceList}, len(priceList))
}
