//go:build ignore

// Command load sends each actor the numbers 1, 2, ... through the Go client, reads through any node, and checks every answer.
// A number on its standard input sets the rate, and -1 has it wait for all answers, read everything and end. It prints a line each second.
package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

var (
	actors  = flag.Int("actors", 2000, "")
	prefix  = flag.String("prefix", "s", "")
	fill    = flag.Int("fill", 0, "bytes of state that each turn replaces")
	pad     = flag.Int("pad", 0, "bytes of each body")
	mail    = flag.Bool("mail", false, "")
	most    = flag.Int("open", 2000, "sends under way")
	readers = flag.Int("readers", 4, "")

	sent, acked         []atomic.Int64
	rate, count, reads  atomic.Int64
	wrongs, longest, id atomic.Int64
	mu                  sync.Mutex
	open                = map[int64]time.Time{}
	first               string
)

func wrong(format string, a ...any) {
	if wrongs.Add(1) == 1 {
		mu.Lock()
		first = fmt.Sprintf(format, a...)
		mu.Unlock()
	}
}

func report(end bool) {
	mu.Lock()
	var oldest time.Duration
	for _, t := range open {
		oldest = max(oldest, time.Since(t))
	}
	line, _ := json.Marshal(map[string]any{"acked": count.Swap(0), "reads": reads.Swap(0), "open": len(open), "oldest": oldest.Seconds(),
		"longest": time.Duration(longest.Swap(0)).Seconds(), "wrongs": wrongs.Load(), "first": first, "end": end})
	mu.Unlock()
	fmt.Println(string(line))
}

type state struct{ N, Sum, Bad int64 }

func main() {
	flag.Parse()
	urls := flag.Args()
	c, err := client.New(client.Config{URLs: urls})
	if err != nil {
		panic(err)
	}
	sent, acked = make([]atomic.Int64, *actors), make([]atomic.Int64, *actors)
	go func() {
		for n := int64(0); ; rate.Store(n) {
			if _, err := fmt.Scan(&n); err != nil {
				os.Exit(0)
			}
		}
	}()
	go func() {
		for range time.Tick(time.Second) {
			report(false)
		}
	}()
	web := &http.Client{Timeout: 1500 * time.Millisecond}
	for range *readers {
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				k, url := rand.IntN(*actors), urls[rand.IntN(len(urls))]
				least := acked[k].Load()
				a, err := web.Get(fmt.Sprintf("%s/v1/actors/cell/%s%d", url, *prefix, k))
				if err != nil {
					continue
				}
				body, err := io.ReadAll(a.Body)
				a.Body.Close()
				var r struct{ State state }
				if err != nil || a.StatusCode != 200 || json.Unmarshal(body, &r) != nil {
					continue
				}
				if reads.Add(1); r.State.N < least || r.State.N > sent[k].Load() || r.State.Sum != r.State.N*(r.State.N+1)/2 {
					wrong("%s read %+v of actor %d after turn %d", url, r.State, k, least)
				}
			}
		}()
	}
	raw := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(raw)
	text := base64.StdEncoding.EncodeToString(raw)
	due, last := 0.0, time.Now()
	for ; rate.Load() >= 0; time.Sleep(2 * time.Millisecond) {
		due, last = min(due+time.Since(last).Seconds()*float64(rate.Load()), 1+float64(rate.Load())/10), time.Now()
		for ; due >= 1; due-- {
			mu.Lock()
			full, n, began := len(open) >= *most, id.Add(1), time.Now()
			if !full {
				open[n] = began
			}
			mu.Unlock()
			if full {
				break
			}
			k, at := rand.IntN(*actors), rand.IntN(len(text)-*pad)
			v := sent[k].Add(1)
			body := fmt.Appendf(nil, `{"V":%d,"Fill":%d,"Mail":%v,"Pad":"%s"}`, v, *fill, *mail, text[at:at+*pad])
			done := func(a client.Ack, err error) {
				mu.Lock()
				delete(open, n)
				mu.Unlock()
				if took := int64(time.Since(began)); took > longest.Load() {
					longest.Store(took)
				}
				if count.Add(1); err != nil || string(a.Reply) != fmt.Sprint(v) || int64(a.Position) != v || a.Duplicate {
					wrong("turn %d of actor %d was answered %+v %s, %v", v, k, a, a.Reply, err)
				} else if v > acked[k].Load() {
					acked[k].Store(v)
				}
			}
			if err := c.Go(context.Background(), client.Message{Type: "cell", Key: fmt.Sprint(*prefix, k), Name: "add", ID: fmt.Sprint(v), Body: body}, done); err != nil {
				done(client.Ack{}, err)
			}
		}
	}
	c.Flush(context.Background())
	var wg sync.WaitGroup
	end := time.Now().Add(60 * time.Second)
	for w := range 16 {
		wg.Go(func() {
			for k := w; k < *actors; k += 16 {
				for _, kind := range []string{"cell", "sink"} {
					for kind == "cell" || *mail {
						var s state
						r, err := c.Read(context.Background(), kind, fmt.Sprint(*prefix, k))
						json.Unmarshal(r.State, &s)
						if want := sent[k].Load(); kind == "sink" && s.N < want && time.Now().Before(end) {
							time.Sleep(100 * time.Millisecond)
							continue
						} else if err != nil || s.N != want || s.Bad != 0 {
							wrong("at the end %s %d has %+v after %d sends, %v", kind, k, s, want, err)
						}
						break
					}
				}
			}
		})
	}
	wg.Wait()
	report(true)
}
