package vitals_test

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/vitals"
)

func TestBugDoctorHidesASecondPlan(t *testing.T) {
	v := healthy()
	v.Cluster.Shards.Recovering, v.Shards[0].Host = 1, ""
	if got := vitals.Diagnose(v); len(got) != 1 || !strings.Contains(got[0].Advice, "`keelhaul recover` again") {
		t.Errorf("the findings are %+v", got)
	}
}
