// Index gives Parcelwise's shipments their statuses or, without -fill, times queries of those and checks how many each finds. See run.sh.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

func main() {
	urls := flag.String("url", "http://127.0.0.1:7700", "the nodes")
	shipments := flag.Int("shipments", 10_000_000, "a multiple of a million")
	fills := flag.Bool("fill", false, "send each shipment its status")
	rounds := flag.Int("rounds", 20, "how often to time each query")
	flag.Parse()
	nodes, n := strings.Split(*urls, ","), *shipments
	if *fills {
		fill(nodes, n)
		return
	}
	for _, q := range []struct {
		query string
		finds int
	}{
		{"eq=lost", n / 1_000_000},
		{"eq=held", 1000},
		{"eq=in_transit", 1000},
		{"gte=eta-00500000&lt=eta-00600000", 1000},
		{"eq=held&count=true", n / 500},
		{"gte=eta-00500000&lt=eta-00600000&count=true", 30_000},
		{"eq=signed_for&count=true", n / 10},
		{"eq=in_transit&count=true", n*6/10 - n/500 - n/1_000_000},
	} {
		var took []time.Duration
		for i := range *rounds {
			began := time.Now()
			if found := ask(nodes[i%len(nodes)], q.query); found != q.finds {
				log.Fatalf("%s finds %d, and not %d", q.query, found, q.finds)
			}
			took = append(took, time.Since(began).Round(100*time.Microsecond))
		}
		first := took[0]
		slices.Sort(took)
		fmt.Printf("%-44s finds=%d first=%v median=%v worst=%v\n", q.query, q.finds, first, took[len(took)/2], took[len(took)-1])
	}
}

// statusOf has a few values that many share, and three in ten that are unique.
func statusOf(i int) string {
	switch {
	case i%1_000_000 == 5:
		return "lost"
	case i%500 == 4:
		return "held"
	case i%10 == 3:
		return "signed_for"
	case i%10 < 3:
		return fmt.Sprintf("eta-%08d", i)
	}
	return "in_transit"
}

func fill(nodes []string, shipments int) {
	c, err := client.New(client.Config{URLs: nodes})
	check(err)
	defer c.Close()
	for i := range shipments {
		m := client.Message{Type: "shipment", Key: fmt.Sprintf("MSKU%07d", i), Name: "carrier_event", ID: "1", Body: fmt.Appendf(nil, `{"code":%q}`, statusOf(i))}
		check(c.Go(context.Background(), m, func(_ client.Ack, err error) { check(err) }))
	}
	check(c.Flush(context.Background()))
}

func ask(node, query string) (found int) {
	response, err := http.Get(node + "/v1/indexes/shipment/status?" + query)
	check(err)
	defer response.Body.Close()
	var answer struct {
		Actors []struct{}
		Count  int
		Detail string
	}
	if check(json.NewDecoder(response.Body).Decode(&answer)); answer.Detail != "" {
		log.Fatal(answer.Detail)
	}
	return len(answer.Actors) + answer.Count
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
