//go:build ignore

// One program is both the node and, with "ask BYTES", a Go client that asks 100 actors one question each.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

type Box struct{}

type Report struct{ Bytes int }

func (m Report) Answer(*actor.Turn[Box]) (string, error) { return strings.Repeat("x", m.Bytes), nil }

var boxes = actor.Define("box", actor.OnQuestion[Report]("report"))

func main() {
	if os.Args[1] != "ask" {
		keelhaul.Main(boxes)
		return
	}
	bytes, _ := strconv.Atoi(os.Args[2])
	c, err := client.New(client.Config{URLs: os.Args[3:], Types: []actor.Definition{boxes}})
	if err != nil {
		panic(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for i := range 100 {
		callers.Go(func() { client.Ask(ctx, c, "report", actor.Key[Box](fmt.Sprint(i)), Report{bytes}) })
	}
	callers.Wait()
}
