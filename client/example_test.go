package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/solo"
)

func Example() {
	url, stop := solo.Start(freight.Shipments, freight.Accounts) // stands in for your cluster
	defer stop()

	c, err := client.New(client.Config{
		URLs:  []string{url},
		Types: []actor.Definition{freight.Shipments},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	box := actor.Key[freight.Shipment]("box-1")
	receipt, err := client.Ask(ctx, c, "customs/812", box, freight.CustomsFee{Account: "acme", Cents: 900})
	switch {
	case err == nil:
		fmt.Println("saved as event", receipt.Events)
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("send customs/812 again later:", err)
	default:
		fmt.Println("not charged:", err)
	}

	// Output: saved as event 1
}

// A feed is sent without waiting, and applied in its order.
func ExampleClient_Go() {
	url, stop := solo.Start(freight.Shipments, freight.Accounts) // stands in for your cluster
	defer stop()

	c, err := client.New(client.Config{URLs: []string{url}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	for offset, code := range []string{"picked_up", "departed", "arrived"} {
		m := client.Message{
			Type: "shipment", Key: "box-1", Name: "carrier_event",
			ID:   fmt.Sprint("carrier-feed/", offset),
			Body: fmt.Appendf(nil, `{"code": %q}`, code),
		}
		err := c.Go(ctx, m, func(_ client.Ack, err error) {
			if err != nil {
				log.Printf("%s: %v", m.ID, err)
			}
		})
		if err != nil {
			log.Fatal(err)
		}
	}
	if err := c.Flush(ctx); err != nil {
		log.Fatal(err)
	}

	for turn, err := range c.History(ctx, "shipment", "box-1", 1) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(turn.ID, string(turn.Body))
	}

	// Output:
	// carrier-feed/0 {"code":"picked_up"}
	// carrier-feed/1 {"code":"departed"}
	// carrier-feed/2 {"code":"arrived"}
}

// A shipment's fee reaches the account in a later turn. Watching waits for that.
func ExampleWatch() {
	url, stop := solo.Start(freight.Shipments, freight.Accounts) // stands in for your cluster
	defer stop()

	c, err := client.New(client.Config{URLs: []string{url}, Types: []actor.Definition{freight.Shipments, freight.Accounts}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	box, acme := actor.Key[freight.Shipment]("box-1"), actor.Key[freight.Account]("acme")
	if _, err := client.Ask(ctx, c, "customs/812", box, freight.CustomsFee{Account: acme, Cents: 900}); err != nil {
		log.Fatal(err)
	}
	for turn, err := range client.Watch(ctx, c, acme, 1) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(turn.Message, "from", turn.From)
		break
	}

	// Output: charge from shipment/box-1
}

// A view of an account is kept up to date, with no turn missed in between.
func ExampleClient_WatchAfterRead() {
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7700"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	account, err := c.Read(ctx, "account", "acme")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("so far: %s\n", account.State)
	for turn, err := range c.WatchAfterRead(ctx, "account", "acme", account) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s %s: %s\n", turn.Outcome, turn.Message, turn.Body)
	}
}

func ExampleList() {
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7700"}, Types: []actor.Definition{freight.Accounts}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for key, err := range client.List[freight.Account](context.Background(), c) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(key)
	}
}
