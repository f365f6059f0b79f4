// Command peerbench runs the Shipment workload against systems we compare with.
// run.sh drives it; see the comment at the top of that file.
package main

import (
	"fmt"
	"log"
	"os"
)

// Event is what a client sends: about 200 bytes as JSON.
type Event struct {
	ID    string `json:"id"` // idempotency key
	Kind  string `json:"kind"`
	Cents int64  `json:"cents"`
	Port  string `json:"port"`
	Note  string `json:"note"`
}

// State is one shipment: about 300 bytes as JSON.
type State struct {
	Count   int64  `json:"count"`
	Cents   int64  `json:"cents"`
	Last    Event  `json:"last"`
	Summary string `json:"summary"`
}

func (s *State) apply(e Event) {
	s.Count++
	s.Cents += e.Cents
	s.Last = e
	s.Summary = fmt.Sprintf("%d events so far; the latest was %s at %s", s.Count, e.Kind, e.Port)
}

func main() {
	switch a := os.Args[1:]; {
	case len(a) == 2 && a[0] == "restate":
		log.Fatal(serveRestate(a[1]))
	case len(a) == 3 && (a[0] == "postgres" || a[0] == "batching"):
		log.Fatal(servePostgres(a[1], a[2], a[0] == "batching"))
	case len(a) == 3 && a[0] == "floor":
		log.Fatal(serveFloorFollower(a[1], a[2]))
	case len(a) == 5 && a[0] == "floor":
		log.Fatal(serveFloor(a[1], a[2], a[3:]))
	case len(a) > 0 && a[0] == "load":
		load(a[1:])
	case len(a) > 0 && a[0] == "flood":
		flood(a[1:])
	case len(a) == 2 && a[0] == "brief":
		if err := brief(a[1], os.Stdin, os.Stdout); err != nil {
			log.Fatal(err)
		}
	default:
		log.Fatal("usage: peerbench restate ADDR | postgres ADDR DSN | batching ADDR DSN | floor ADDR FILE [FOLLOWER FOLLOWER] | load [flags] | flood [flags] | brief SYSTEM")
	}
}
