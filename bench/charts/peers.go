package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"slices"
)

// readRates returns each command's rates at a commit, in thousands a second.
func readRates(r io.Reader, commit string) (map[string][]float64, error) {
	rates := map[string][]float64{}
	for lines := json.NewDecoder(r); lines.More(); {
		var run struct {
			Commit, Command string
			Result          struct {
				Rate float64 `json:"events_per_s"`
			}
		}
		if err := lines.Decode(&run); err != nil {
			return nil, err
		}
		if run.Commit == commit {
			rates[run.Command] = append(rates[run.Command], run.Result.Rate/1000)
		}
	}
	return rates, nil
}

func drawPeers(rates map[string][]float64) {
	const scale = 0.7 // pixels for a thousand a second, in every column
	columns := [3]float64{215, 430, 635}
	begin(290, "Durable sends a second, in thousands: three nodes on 12 cores")
	for i, keys := range []string{"Uniform keys", "Zipf keys", "One hot key"} {
		text("bold", columns[i], 54, keys)
	}
	y := 24.0
	group := func(name string) {
		y += 30
		text("faint", 12, y, name)
	}
	row := func(name, class, system string, phases ...string) {
		y += 23
		text("", 24, y, name)
		for i, x := range columns {
			runs := slices.Sorted(slices.Values(rates["bench/peers/run.sh "+system+" "+phases[i]]))
			if len(runs) == 0 {
				log.Fatalf("there is no run of %s %s", system, phases[i])
			}
			least, median, most := runs[0], runs[len(runs)/2], runs[len(runs)-1]
			label := fmt.Sprintf("%.0f", median)
			if median < 10 {
				label = fmt.Sprintf("%.2g", median)
			}
			rect(class, x, y-12, max(1, median*scale), 15)
			horizontal("range", x+least*scale, x+most*scale, y-4.5)
			text("", x+most*scale+6, y, label)
		}
	}
	single := []string{"sat:uniform:1024", "sat:zipf:256", "sat:hot:256"}
	group("One send a request")
	row("Keelhaul, HTTP", "ours", "keelhaul", single...)
	row("PostgreSQL, batching", "peer", "batching", single...)
	row("PostgreSQL, plain", "peer", "postgres", single...)
	row("Restate", "peer", "restate", single...)
	group("Many sends a request")
	row("Keelhaul, Go client", "ours", "keelhaul", "client:uniform", "client:zipf", "client:hot")
	row("PostgreSQL, batching", "peer", "batching", "batch:uniform:32", "batch:zipf:32", "batch:hot:32")
	text("faint", 12, y+32, "A bar is the median run, and its line the range. Only Keelhaul has TLS.")
	text("faint", 12, y+52, "“Batching” is a service in front of PostgreSQL that caches states and shares commits.")
	end()
}
