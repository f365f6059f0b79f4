// Parcelwise books and tracks shipments, charges their customs fees to accounts,
// and collects from those through a payment provider. It is the example of a
// program built on Keelhaul, and uses only the public packages.
//
//	parcelwise dev      a cluster on this machine
//	parcelwise serve    one node of a real one
package main

import (
	"errors"
	"flag"
	"net/http"
	"net/url"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/examples/parcelwise/payments"
)

func main() {
	flags := new(flag.FlagSet)
	provider := flags.String("payments-url", "", "the payment provider's `URL`, which settle posts charges to")
	rate := flags.Int("payments-rate", 0, "the most `requests` that all nodes send the payment provider in a second (default: any number)")
	feed := flags.Bool("feed", false, "give shipments, accounts and bookings a feed, which other programs can follow")
	index := flags.Bool("index", false, "give shipments the index status, which finds them by their last carrier's code")
	keelhaul.App{
		Types: []actor.Definition{freight.Shipments, freight.Accounts, freight.Bookings},
		Flags: flags,
		Setup: func(n *keelhaul.Node) error {
			if u, err := url.Parse(*provider); *provider != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "") {
				return errors.New("--payments-url must be like https://pay.example.com") // it is not quoted, since it may hold a key
			}
			n.Services = []actor.Provider{payments.Paced(*provider, http.DefaultTransport, *rate)}
			if *feed {
				n.Types = []actor.Definition{freight.Shipments.WithFeed(), freight.Accounts.WithFeed(), freight.Bookings.WithFeed()}
			}
			if *index {
				n.Types[0] = actor.With(n.Types[0], freight.ByStatus)
			}
			return nil
		},
	}.Main()
}
