// Feed reads Parcelwise's feed with the Go client until it has caught up or, with -follow, until it is
// interrupted. It prints how fast, and how old the turns were as they came. See run.sh.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

func main() {
	var o client.FeedOptions
	urls := flag.String("url", "http://127.0.0.1:7700", "the nodes")
	follow := flag.Bool("follow", false, "wait for more turns")
	parts := flag.Int("parts", 1, "to read at once")
	flag.StringVar((*string)(&o.Start), "start", "oldest", "oldest, now or copy")
	flag.BoolVar(&o.States, "states", false, "ask for states")
	flag.IntVar(&o.Limit, "limit", 0, "of a page")
	flag.Parse()
	o.UntilCaughtUp = !*follow

	c, err := client.New(client.Config{URLs: strings.Split(*urls, ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began, records, pages, ages := time.Now(), 0, 0, []int64{}
	var mu sync.Mutex
	read := func(o client.FeedOptions) {
		for page, err := range c.Feed(ctx, []string{"shipment", "account"}, o) {
			if err != nil && ctx.Err() == nil {
				log.Fatal(err)
			}
			mu.Lock()
			records, pages = records+len(page.Actors)+len(page.Turns), pages+1
			for i, now := 0, time.Now().UnixMilli(); *follow && i < len(page.Turns); i++ {
				ages = append(ages, now-page.Turns[i].TimeMs)
			}
			mu.Unlock()
		}
	}
	var readers sync.WaitGroup
	for i := range *parts {
		part := o
		part.Part = fmt.Sprintf("%d/%d", i+1, *parts)
		readers.Go(func() { read(part) })
	}
	readers.Wait()
	fmt.Printf("records=%d pages=%d records_per_s=%.0f", records, pages, float64(records)/time.Since(began).Seconds())
	if slices.Sort(ages); len(ages) > 0 {
		fmt.Printf(" behind_p50_ms=%d behind_p99_ms=%d behind_max_ms=%d", ages[len(ages)/2], ages[len(ages)*99/100], ages[len(ages)-1])
	}
	fmt.Println()
}
