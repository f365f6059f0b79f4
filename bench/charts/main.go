// Charts draws the charts of docs/charts, as SVG on standard output. bench/README.md has the commands.
package main

import (
	"log"
	"os"
	"strconv"
)

const usage = `usage: charts peers <RANGES.csv
       charts zone LOST BACK TITLE <RESULT.json    of "keelhaul bench --out"; the zone went and returned in those seconds`

func main() {
	log.SetFlags(0)
	switch args := os.Args[1:]; {
	case len(args) == 1 && args[0] == "peers":
		drawPeers(must(readRates(os.Stdin)))
	case len(args) == 4 && args[0] == "zone":
		drawZone(must(readTimeline(os.Stdin)), must(strconv.ParseFloat(args[1], 64)), must(strconv.ParseFloat(args[2], 64)), args[3])
	default:
		log.Fatal(usage)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
