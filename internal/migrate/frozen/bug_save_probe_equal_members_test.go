package frozen

import (
	"encoding/json"
	"testing"
)

// stopPlan steps by the difference of its first two days, which a save's tries must not make zero or less.
type stopPlan struct {
	Owner string
	days  []int
}

var stopPlanLoops int

func (p stopPlan) MarshalJSON() ([]byte, error) {
	var stops []map[string]int
	for _, day := range p.days {
		stops = append(stops, map[string]int{"day": day})
	}
	return json.Marshal(map[string]any{"Owner": p.Owner, "stops": stops})
}

func (p *stopPlan) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner string
		Stops []struct{ Day int }
	}
	err := json.Unmarshal(data, &read)
	*p = stopPlan{Owner: read.Owner}
	for _, stop := range read.Stops {
		p.days = append(p.days, stop.Day)
	}
	if len(p.days) >= 2 && p.days[1] <= p.days[0] {
		stopPlanLoops++ // stepping towards a later day would never end
	}
	return err
}

func TestBugSaveProbeHangsOnADifference(t *testing.T) {
	stopPlanLoops = 0
	for day := 1; day <= 30; day++ {
		if _, err := EncodeState(&stopPlan{"acme", []int{day, day + 1}}); err != nil {
			t.Fatal(err)
		}
	}
	if stopPlanLoops > 0 {
		t.Errorf("the saves began %d loops that would not end", stopPlanLoops)
	}
}
