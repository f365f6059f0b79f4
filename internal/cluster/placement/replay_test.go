package placement

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestReplay(t *testing.T) {
	var trace [][][5]float64
	text, _ := os.ReadFile("testdata/stolen-36.json")
	json.Unmarshal(text, &trace)
	for _, c := range []struct{ rate, base, each float64 }{{5e5, 2.2, 0.075}, {1e6, 2.6, 0.11}} {
		var tot [3][4]float64
		for _, cut := range []int{200, 280, 360, 440, 520, 600, 680, 760} {
			table := found(t, nodes(36, 3), Charter{})
			index, used := map[ident.Node]int{}, map[string]int{}
			for _, m := range table.Members {
				index[m.ID] = (12*int(m.Zone[1]-'0') + used[m.Zone] + cut/80*12) % 36
				used[m.Zone]++
			}
			var b HostBalancer
			for sec := 0; sec < cut+160; sec++ {
				present := func(n ident.Node) bool { return table.Member(n).Zone != "z2" || sec < cut || sec >= cut+90 }
				hosted := map[ident.Node]float64{}
				for _, s := range table.Shards {
					hosted[Host(&s, present)]++
				}
				sample := Sample{Health: map[ident.Node]Health{}, Rates: map[ident.Shard]float64{}}
				var over, robbed float64
				for n, i := range index {
					if !present(n) {
						continue
					}
					steal := trace[sec][i][2]
					want, has := c.base+c.each*hosted[n], 6.3*(1-steal)
					run := min(want, has)
					sample.Health[n] = Health{Running: run, Waiting: 0.2*run + 8*steal*0.85, Cores: 8, Sync: time.Millisecond, Overloaded: want > has}
					if want > has {
						over += hosted[n]
					}
					if steal > 0.4 {
						robbed += hosted[n]
					}
				}
				for _, s := range table.Shards {
					sample.Rates[s.ID] = c.rate / 512
				}
				rows := b.Next(table, sample).Rows(table)
				table = table.With(table.Version+1, rows)
				if p := map[bool]int{true: 0, false: 1}[sec < cut+20] + map[bool]int{true: 1}[sec >= cut+90]; sec >= cut {
					tot[p][0]++
					tot[p][1] += over
					tot[p][2] += robbed
					tot[p][3] += float64(len(rows.Shards))
				}
			}
		}
		for p, x := range tot {
			fmt.Printf("%v %-6s on overloaded %5.1f  on robbed %5.1f  moves %4.0f\n", c.rate, []string{"loss", "down", "back"}[p], x[1]/x[0], x[2]/x[0], x[3]/8)
		}
	}
}
