// Testbed is Parcelwise with the actor types that only tests need, for runs of real
// processes: books have collections, desks have handlers that fail, and rogues do
// whatever the hostile workload tells them to.
package main

import (
	"flag"
	"net/http"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/examples/parcelwise/payments"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/ledger"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/rogue"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
	"github.com/keelhaul/keelhaul/test/desk"
)

func main() {
	flags := new(flag.FlagSet)
	provider := flags.String("payments-url", "", "the payment provider's `URL`")
	keelhaul.App{
		Types: append(rogue.Types(os.Getenv(rogue.UpgradedVar) != ""), actor.With(freight.Shipments.WithFeed(), freight.ByStatus, workload.ByDigit), freight.Accounts.WithFeed(), freight.Bookings, ledger.Books, desk.Desks),
		Flags: flags,
		Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{payments.Provider(*provider, http.DefaultTransport), rogue.Provider()}
			return nil
		},
	}.Main()
}
