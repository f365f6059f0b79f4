//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
)

// bookByName stores the balance of one line. Those of the others follow from that, and bear interest.
type bookByName map[string]runningLine

func (b bookByName) MarshalJSON() ([]byte, error) {
	lines := map[string]map[string]int{}
	for name, l := range b {
		lines[name] = map[string]int{"fee": l.fee, "balance": b["may"].opening}
		if name != "may" {
			lines[name]["balance"] += l.fee * booksDays
		}
	}
	return json.Marshal(lines)
}

func (b *bookByName) UnmarshalJSON(data []byte) error {
	var lines map[string]map[string]int
	err := json.Unmarshal(data, &lines)
	*b = bookByName{}
	for name, l := range lines {
		(*b)[name] = runningLine{fee: l["fee"]}
		if name == "may" {
			(*b)[name] = runningLine{l["fee"], l["balance"]}
		}
	}
	return err
}

func TestBugDerivedBalanceInMapStopsActor(t *testing.T) {
	readADayLater(t, &bookByName{"may": {5, 900}, "june": {6, 0}, "july": {7, 0}})
}
