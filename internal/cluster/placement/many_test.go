package placement

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestMany(t *testing.T) {
	var trace [][]float64
	text, _ := os.ReadFile("testdata/stolen-300.json")
	json.Unmarshal(text, &trace)
	for _, stolen := range []float64{0, 1} {
		r := rand.New(rand.NewPCG(1, 2))
		table := found(t, nodes(300, 3), Charter{})
		rates := make([]float64, len(table.Shards))
		left := 80000.0
		for k := 1.0; k < 20000; k++ {
			x := min(200, 5300/k)
			rates[r.IntN(len(rates))] += x
			left -= x
		}
		var b HostBalancer
		var moves, robbed, worst, p90 float64
		for sec := range 80 {
			hosted := map[ident.Node]float64{}
			sample := Sample{Health: map[ident.Node]Health{}, Rates: map[ident.Shard]float64{}}
			for i, s := range table.Shards {
				x := rates[i] + left/float64(len(rates))
				hosted[s.Preference()[0]] += x
				sample.Rates[s.ID] = max(0, x+r.NormFloat64()*math.Sqrt(x))
			}
			var all []float64
			for i, m := range table.Members {
				steal := stolen * trace[sec][i/5]
				run := 0.3 + 0.0008*hosted[m.ID]
				wait := (0.6*run + 0.8*steal*(1+2*steal)) * math.Exp(0.25*r.NormFloat64())
				sample.Health[m.ID] = Health{Running: run, Waiting: wait, Cores: 5, Sync: time.Millisecond}
				if steal > 0.3 && sec >= 20 {
					robbed += hosted[m.ID] / 800 / 60
				}
				all = append(all, hosted[m.ID])
			}
			rows := b.Next(table, sample).Rows(table)
			table = table.With(table.Version+1, rows)
			if slices.Sort(all); sec >= 20 {
				moves += float64(len(rows.Shards))
				worst += all[299] / 60
				p90 += all[270] / 60
			}
		}
		fmt.Printf("stolen=%v moves %.0f, %.2f%% on robbed, p90 host %.0f worst %.0f\n", stolen, moves, robbed, p90, worst)
	}
}
