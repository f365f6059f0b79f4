// Depot is the program that the audit runs where Parcelwise is too well behaved.
// It has Parcelwise's shipments and accounts, and five more types: lockers, which
// use collections, questions and repeating timers and fail on request; tallies,
// which differ between its two releases; porters, which are slow; gauges,
// whose state is binary; and crates, which hold any bytes and many.
package main

import (
	"flag"
	"net/http"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/examples/parcelwise/payments"
)

var (
	flags    = new(flag.FlagSet)
	provider = flags.String("payments-url", "", "the payment provider's `URL`")
	craneURL = flags.String("crane-url", "", "the `URL` of the service that porters call")
	hazards  = flags.String("hazards", "", "a `folder`; a fragile letter panics while it has a file named for its serial")
	release  = flags.Int("release", 1, "which release of the tallies to run, 1 or 2")
)

func main() {
	types := func(tallies actor.Definition) []actor.Definition {
		return []actor.Definition{freight.Shipments, freight.Accounts, freight.Bookings, lockers, tallies, porters, gauges, crates}
	}
	keelhaul.App{Types: types(oldTallies), Flags: flags, Setup: func(n *keelhaul.Node) error {
		if *release == 2 {
			n.Types = types(newTallies)
		}
		n.Services = []actor.Provider{payments.Provider(*provider, http.DefaultTransport), provideCrane(*craneURL)}
		return nil
	}}.Main()
}
