package ident

import (
	"encoding/json"
	"os"
	"testing"
)

// The Python and TypeScript clients are held to the same file.
func TestSlicesAreFrozen(t *testing.T) {
	text, err := os.ReadFile("../../../clients/testdata/slices.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Actor
		Want Slice `json:"slice"`
	}
	if err := json.Unmarshal(text, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("read %d vectors: %v", len(vectors), err)
	}
	for _, v := range vectors {
		if got := v.Slice(); got != v.Want {
			t.Errorf("%q is in slice %d, want %d", v.Actor, got, v.Want)
		}
	}
}
