package recovery

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestTokenFloor(t *testing.T) {
	floor := func(now time.Time, known ident.Token) ident.Token {
		got, err := TokenFloor(now, known)
		if err != nil || got < known+TokensPerSecond || got+TokensPerSecond >= 1<<53 {
			t.Fatalf("at %v and above %d the floor is %d: %v", now, known, got, err)
		}
		return got
	}
	now := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	// Nothing is known of a recovery that had two of its own behind it, and as many fences since as a shard can have.
	unknown := floor(now.Add(-time.Second), floor(now.Add(-time.Minute), floor(now.Add(-time.Hour), 0))) + TokensPerSecond - 1
	if got := floor(now, 0); got <= unknown {
		t.Errorf("the floor %d is not above %d, from a second earlier", got, unknown)
	}
	for _, year := range []int{1, 1970, 2027, 2200, 100_000} {
		floor(now.AddDate(year-now.Year(), 0, 0), 0)
		floor(now.AddDate(year-now.Year(), 0, 0), floor(now, api.MaxTokensAbove)) // the highest that an operator may name bars no later recovery
	}
	if _, err := TokenFloor(now, 1<<53-1); err == nil {
		t.Error("a token that leaves no room is taken")
	}
}
