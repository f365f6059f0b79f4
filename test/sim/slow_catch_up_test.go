package sim

import (
	"io"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// This seed is late, by the open bug slow_catch_up_outlasts_a_failover. That excuses no lost turn and no wrong answer.
func TestSlowCatchUpLosesNothing(t *testing.T) {
	untimed := []checker.Name{checker.ExactlyOnce, checker.Committed, checker.Linearizable, checker.OneHistory, checker.Order}
	Run(t, Draw(9000089), io.Discard, func(t *testing.T, o Outcome) {
		for _, v := range o.Verdicts {
			if slices.Contains(untimed, v.Name) {
				t.Log(v)
				if v.Result() == checker.Violated {
					t.Fail()
				}
			}
		}
	})
}
