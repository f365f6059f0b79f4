// Call uses each part of the typed Go client on one box, and prints what it is told: call URL KEY.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/upgrade/depot"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.New(client.Config{URLs: os.Args[1:2], Types: depot.Types})
	check(err)
	defer c.Close()
	box := actor.Key[depot.Box](os.Args[2])
	label := depot.Label{Text: "é<", Bytes: []byte{0, 255}, At: time.Unix(1e9, 5).UTC(), Weight: new(float64), Stops: map[string][]int{"a": {1}}}
	for _, id := range []string{"a", "b", "a"} {
		count, err := client.Ask(ctx, c, id, box, depot.Fee{Name: id, To: box + "-other", Label: label})
		check(err)
		fmt.Println("fee", id, count)
	}
	_, err = client.Ask(ctx, c, "c", box, depot.Fee{})
	fmt.Println("refused", err != nil)
	state, err := client.Read(ctx, c, box)
	check(err)
	show("state", state)
	for item, err := range client.Items(ctx, c, box, depot.Receipts, "") {
		check(err)
		show(item.Key, item.Value)
	}
	for turn, err := range client.History(ctx, c, box, 1) {
		check(err)
		fmt.Println("turn", turn.Position, turn.Message, turn.Outcome)
	}
	for turn, err := range client.Watch(ctx, c, box, 2) {
		check(err)
		fmt.Println("watched", turn.Position, turn.ID)
		break
	}
}

func show(what string, value any) {
	text, err := json.Marshal(value)
	check(err)
	fmt.Println(what, string(text))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
