// Serve runs a node of the depot. It is broken while $DEPOT_BROKEN is set.
package main

import (
	"context"
	"errors"
	"flag"
	"net/http"
	"net/url"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/test/upgrade/depot"
)

func main() {
	depot.Broken = os.Getenv("DEPOT_BROKEN") != ""
	flags := new(flag.FlagSet)
	bank := flags.String("payments-url", "", "the bank's `URL`")
	pay := func(ctx context.Context, key, box string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, *bank+"?"+url.Values{"key": {key}, "box": {box}}.Encode(), nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
	keelhaul.App{Types: depot.Types, Flags: flags, Setup: func(n *keelhaul.Node) error {
		n.Services = depot.Provide(pay)
		return nil
	}}.Main()
}
