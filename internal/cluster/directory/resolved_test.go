package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

func TestRosterSaysWhereAHostNameRunsOnceItsDiskIsChecked(t *testing.T) {
	row := placement.Member{ID: 2, Addr: "n2.example:7400", Resolved: 1}
	moved := membership.Member{ID: 2, Addr: row.Addr, Resolved: 5}
	if got := describedBy(row, moved); got != row {
		t.Errorf("before its check: %+v", got)
	}
	moved.Willing = true
	if got := decodeMember(encodeMember(describedBy(row, moved))); got.Resolved != 5 {
		t.Errorf("after its check: %+v", got)
	}
}
