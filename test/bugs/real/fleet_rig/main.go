//go:build ignore

// Boxes that count, and have a timer that computes. With "drive", a load through the Go client.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

type Box struct {
	N, Rings int
	LateMs   int64
	Sum      []byte
}

type Add struct{}

func (Add) Apply(t *actor.Turn[Box]) error {
	t.State.N++
	return nil
}

// Arm sets the box's one timer, for a date or a delay. Its turn will hash that many blocks.
type Arm struct{ AtMs, InMs, Work int64 }

func (m Arm) Apply(t *actor.Turn[Box]) error {
	t.State.N++
	at := time.UnixMilli(m.AtMs)
	if m.AtMs == 0 {
		at = t.Now().Add(time.Duration(m.InMs) * time.Millisecond)
	}
	t.SetTimerAt("ring", at, Ring{m.Work})
	return nil
}

var block [64 << 10]byte

type Ring struct{ Work int64 }

func (m Ring) Apply(t *actor.Turn[Box]) error {
	for range m.Work {
		sum := sha256.Sum256(block[:])
		t.State.Sum = sum[:]
	}
	t.State.Rings++
	t.State.LateMs = t.Now().Sub(t.Due()).Milliseconds()
	return nil
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "drive" {
		drive()
		return
	}
	keelhaul.Main(actor.Define("box", actor.On[Add]("add"), actor.On[Arm]("arm"), actor.On[Ring]("ring", actor.Internal)))
}

// drive sends until its count or its time is up, and prints one line of JSON.
func drive() {
	f := flag.NewFlagSet("drive", flag.ExitOnError)
	urls, name, body, prefix := f.String("urls", "", ""), f.String("message", "add", ""), f.String("body", "{}", ""), f.String("prefix", "k", "")
	keys, count, rate, window := f.Int("keys", 1000, ""), f.Int("count", 1<<30, ""), f.Int("rate", 0, ""), f.Int("window", 2000, "")
	seconds, dir := f.Int("seconds", 120, ""), f.String("trust", "", "the folder of keys")
	f.Parse(os.Args[2:])
	config := client.Config{URLs: strings.Split(*urls, ",")}
	if *dir != "" {
		token, _ := os.ReadFile(*dir + "/admin.token")
		config.Token = strings.TrimSpace(string(token))
		config.TLS, _ = client.Trusting(*dir + "/ca.crt")
	}
	c, err := client.New(config)
	if err != nil {
		panic(err)
	}
	var mu sync.Mutex
	var out struct {
		Acked, Failed int
		Error         string
		Seconds       float64
		WorstMs       []int64 // by the second of sending
	}
	began, slots := time.Now(), make(chan struct{}, *window)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(*seconds+30)*time.Second)
	defer cancel()
	for i := 0; i < *count && time.Since(began) < time.Duration(*seconds)*time.Second; i++ {
		if *rate > 0 {
			time.Sleep(time.Duration(i)*time.Second/time.Duration(*rate) - time.Since(began))
		}
		slots <- struct{}{}
		sent := time.Now()
		done := func(_ client.Ack, err error) {
			mu.Lock()
			defer mu.Unlock()
			second := int(sent.Sub(began).Seconds())
			for len(out.WorstMs) <= second {
				out.WorstMs = append(out.WorstMs, 0)
			}
			out.WorstMs[second] = max(out.WorstMs[second], time.Since(sent).Milliseconds())
			if err != nil {
				out.Failed, out.Error = out.Failed+1, err.Error()
			} else {
				out.Acked++
			}
			<-slots
		}
		if err := c.Go(ctx, client.Message{Type: "box", Key: fmt.Sprint(*prefix, i%*keys), Name: *name, Body: json.RawMessage(*body)}, done); err != nil {
			done(client.Ack{}, err)
		}
	}
	for range *window {
		slots <- struct{}{}
	}
	out.Seconds = time.Since(began).Round(100 * time.Millisecond).Seconds()
	json.NewEncoder(os.Stdout).Encode(out)
}
