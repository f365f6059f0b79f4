//go:build openbugs

package directory

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/limits"
	"github.com/keelhaul/keelhaul/internal/placement"
)

// A node that joins, or hears of a recovered directory, is sent the whole table in one frame.
func TestBugRetiredRowsOutgrowAFrame(t *testing.T) {
	table := &placement.Table{Version: 1 << 20}
	for i := range 600_000 {
		host := fmt.Sprintf("keelhaul-%d.keelhaul.prod.svc", i%300)
		table.Retired = append(table.Retired, placement.Member{
			ID: ident.Node(1<<60 + i), Name: host, Addr: "10.100.100.100:7000", URL: "https://" + host + ":7700", Machine: host, State: placement.Retired, Stamp: 1 << 20,
		})
	}
	if size := diff(0, table).SizeVT(); size > limits.Frame {
		t.Errorf("the table takes %d MiB, which no frame carries", size>>20)
	}
}
