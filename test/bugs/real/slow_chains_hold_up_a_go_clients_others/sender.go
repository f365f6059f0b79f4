//go:build ignore

// Command sender gives 200 slow actors 40 messages each, and meanwhile times messages to idle actors.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	config := client.Config{URLs: []string{"http://127.0.0.1:7701", "http://127.0.0.1:7702", "http://127.0.0.1:7703"}}
	shared, apart := must(client.New(config)), must(client.New(config))
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	step := func(key, body string) client.Message {
		return client.Message{Type: "box", Key: key, Name: "step", ID: rand.Text(), Body: []byte(body)}
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	took := map[string][]float64{}
	send := func(c *client.Client, class string, m client.Message, then func()) {
		began := time.Now()
		all.Add(1)
		must(0, c.Go(ctx, m, func(_ client.Ack, err error) {
			mu.Lock()
			took[class] = append(took[class], time.Since(began).Seconds())
			mu.Unlock()
			then()
			all.Done()
		}))
	}
	for i := range 100 { // so that both know the hosts, and the nodes the handler
		send(shared, "warm", step(fmt.Sprint("warm", i), `{"ms":300}`), func() {})
		send(apart, "warm", step(fmt.Sprint("warm", i), `{}`), func() {})
	}
	all.Wait()
	for i := range 200 {
		all.Go(func() {
			for range 40 {
				answered := make(chan struct{})
				send(shared, "slow", step(fmt.Sprint("slow", i), `{"ms":300}`), func() { close(answered) })
				if os.Args[1] == "one-at-a-time" {
					<-answered
				}
			}
		})
	}
	for i := range 400 {
		time.Sleep(25 * time.Millisecond)
		send(shared, "shared", step(fmt.Sprint("quick", i), `{}`), func() {})
		send(apart, "apart", step(fmt.Sprint("other", i), `{}`), func() {})
	}
	all.Wait()
	for _, list := range took {
		slices.Sort(list)
	}
	json.NewEncoder(os.Stdout).Encode(took)
}
