// Visit uses the Go client from within the tutorial's module.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"

	"parking/street"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	c := must(client.New(client.Config{
		URLs:  []string{os.Getenv("KEELHAUL_URL")},
		TLS:   must(client.Trusting("keys/ca.crt")),
		Token: string(must(os.ReadFile("keys/admin.token"))),
		Types: []actor.Definition{street.Meters},
	}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	meter := actor.Key[street.Meter]("oak-2")
	ticket := must(client.Ask(ctx, c, "visit-4", meter, street.Park{Driver: "ada", Seconds: 3}))
	fmt.Println("parked for", ticket.Cents, "cents")
	for turn, err := range client.Watch(ctx, c, meter, 1) {
		fmt.Println("turn", must(turn, err).Position, "was", turn.Message)
		if turn.Message == "expire" {
			break
		}
	}
}
