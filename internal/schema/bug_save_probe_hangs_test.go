//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// rota has its interval as a name, and takes one that it lacks for zero.
type rota struct {
	interval int
	days     []int
}

func (r rota) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"every": map[int]string{1: "day", 7: "week"}[r.interval]})
}

func (r *rota) UnmarshalJSON(data []byte) error {
	var members map[string]string
	err := json.Unmarshal(data, &members)
	r.interval = map[string]int{"day": 1, "week": 7}[members["every"]]
	r.days = stepsUntil(0, 14, r.interval)
	return err
}

func TestBugSaveProbeHangs(t *testing.T) { wantSaveToEnd(t, rota{7, []int{0, 7, 14}}) }
