package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"log"
)

// readRates returns the rows of peers.csv: a group, a class of the style, a name, and a range for each kind of keys.
func readRates(r io.Reader) ([][]string, error) {
	rows := csv.NewReader(r)
	rows.Comment = '#'
	rows.FieldsPerRecord = 6
	return rows.ReadAll()
}

func drawPeers(rows [][]string) {
	const scale = 0.6 // pixels for a thousand a second, in every column
	columns := [3]float64{205, 415, 610}
	begin(float64(152+23*len(rows)), "Durable sends a second, in thousands: three nodes on 12 cores")
	for i, keys := range []string{"Uniform keys", "Zipf keys", "One hot key"} {
		text("bold", columns[i], 54, keys)
	}
	y, group := 24.0, ""
	for _, row := range rows {
		if row[0] != group {
			group = row[0]
			y += 30
			text("faint", 12, y, group)
		}
		y += 23
		text("", 24, y, row[2])
		for i, x := range columns {
			var least, most float64
			if _, err := fmt.Sscanf(row[3+i], "%g-%g", &least, &most); err != nil {
				log.Fatalf("%s: %q is no range: %v", row[2], row[3+i], err)
			}
			rect(row[1], x, y-12, max(1, least*scale), 15)
			horizontal("range", x+least*scale, x+most*scale, y-4.5)
			text("", x+most*scale+6, y, row[3+i])
		}
	}
	text("faint", 12, y+32, "A bar is the slowest of three runs, and its line ends at the fastest. Only Keelhaul has TLS.")
	text("faint", 12, y+52, "“Batching” is a service in front of PostgreSQL that caches states and shares commits.")
	end()
}
