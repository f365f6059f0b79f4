//go:build ignore

package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

func main() {
	log.SetFlags(0)
	c, err := client.New(client.Config{URLs: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	if _, err := c.Send(ctx, client.Message{Type: "shipment", Key: "box", Name: "payment", Body: []byte(`{"cents":1}`)}); err != nil {
		log.Fatal(err)
	}
}
