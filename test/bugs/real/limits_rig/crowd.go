//go:build ignore

// Crowd sends Parcelwise's fees or deadlines in batches, or watches an actor, and checks what it is answered.
package main

import (
	"bufio"
	"bytes"
	cryptorand "crypto/rand"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	urls     = flag.String("url", "", "with commas")
	name     = flag.String("name", "c", "begins every key")
	workers  = flag.Int("workers", 16, "requests under way, or watchers")
	size     = flag.Int("batch", 500, "")
	length   = flag.Duration("for", time.Minute, "")
	count    = flag.Int64("count", 1<<62, "sends, at most")
	rate     = flag.Float64("rate", 0, "sends a second, at most")
	keys     = flag.Int64("keys", 1<<62, "shipments, which take turns")
	accounts = flag.Int64("accounts", 1, "")
	due      = flag.Int64("due", 0, "set deadlines for this time, in place of fees")
	spread   = flag.Int64("spread", 1, "ms over which they are due")
	manifest = flag.Int("manifest", 0, "set manifests of so many bytes, in place of fees")
	first    = flag.Int64("first", 0, "the first shipment's number")
	watch    = flag.String("watch", "", "the path to watch, in place of sending")
	pause    = flag.Duration("pause", 0, "of a watcher, after each turn")
	patience = flag.Duration("patience", 2*time.Minute, "for the last charges")

	web                = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 20000}}
	next, acked, wrong atomic.Int64
	began              = time.Now()
)

func url() string { all := strings.Split(*urls, ","); return all[rand.IntN(len(all))] }

func complain(format string, a ...any) {
	if wrong.Add(1) < 10 {
		fmt.Printf("WRONG "+format+"\n", a...)
	}
}

func event(i int64) string {
	message, body := "customs_fee", fmt.Sprintf(`{"account":"%s-%d","cents":%d}`, *name, *first+i%*accounts, cents(i))
	if *due > 0 {
		message, body = "set_deadline", fmt.Sprintf(`{"name":"d%d","due_ms":%d}`, i, *due+i*7919%*spread)
	} else if *manifest > 0 {
		noise := make([]byte, *manifest*3/4)
		_, _ = cryptorand.Read(noise)
		message, body = "set_manifest", fmt.Sprintf(`{"lines":[{"marks":"%s"}]}`, base64.StdEncoding.EncodeToString(noise))
	}
	return fmt.Sprintf(`{"type":"shipment","key":"%s-%d","message":"%s","id":"%[3]s%d","body":%s}`, *name, *first+i%*keys, message, i, body)
}

func cents(i int64) int64 { return 1 + i*31%997 }

func send() {
	for time.Since(began) < *length {
		from := next.Add(int64(*size)) - int64(*size)
		if from >= *count {
			return
		} else if *rate > 0 {
			time.Sleep(time.Until(began.Add(time.Duration(float64(from) / *rate * 1e9))))
		}
		var open []string
		for i := from; i < min(from+int64(*size), *count); i++ {
			open = append(open, event(i))
		}
		for len(open) > 0 {
			var answer struct {
				Results []struct {
					Status int
					Detail string
					Reply  struct{ Events int64 }
				}
			}
			if res, err := web.Post(url()+"/v1/batch", "application/json", strings.NewReader(`{"sends":[`+strings.Join(open, ",")+"]}")); err == nil {
				body, _ := io.ReadAll(res.Body)
				res.Body.Close()
				_ = json.Unmarshal(body, &answer)
			}
			if len(answer.Results) == len(open) {
				var left []string
				for i, r := range answer.Results {
					if r.Status == 429 || r.Status == 503 {
						left = append(left, open[i])
					} else if acked.Add(1); r.Status != 200 || r.Reply.Events < 1 || r.Reply.Events > 2 + next.Load() / *keys {
						complain("%s got %+v", open[i], r)
					}
				}
				open = left
			}
			if len(open) > 0 {
				time.Sleep(time.Second + rand.N(time.Second))
			}
		}
	}
}

// charged waits until each account has exactly its fees.
func charged() {
	want, end := make([][2]int64, *accounts), time.Now().Add(*patience)
	for i := range acked.Load() {
		want[i%*accounts][0]++
		want[i%*accounts][1] += cents(i)
	}
	for k := 0; k < min(len(want), 2000); {
		var read struct {
			State struct{ Charges, Charged_cents int64 }
		}
		if res, err := web.Get(fmt.Sprintf("%s/v1/actors/account/%s-%d", url(), *name, *first+int64(k))); err == nil {
			_ = json.NewDecoder(res.Body).Decode(&read)
			res.Body.Close()
		}
		switch got := [2]int64{read.State.Charges, read.State.Charged_cents}; {
		case got == want[k]:
			k++
		case got[0] >= want[k][0]:
			complain("account %d has %v for %v", k, got, want[k])
			k++
		case time.Now().After(end):
			fmt.Printf("OPEN account %d has %v for %v\n", k, got, want[k])
			return
		default:
			time.Sleep(300 * time.Millisecond)
		}
	}
}

// follow must see each position once, in order.
func follow() {
	last := ""
	for at := int64(-1); ; time.Sleep(time.Second + rand.N(time.Second)) {
		req, _ := http.NewRequest("GET", url()+"/v1/actors/"+*watch, nil)
		if last != "" {
			req.Header.Set("Last-Event-ID", last)
		}
		res, err := web.Do(req)
		if err != nil {
			continue
		} else if res.StatusCode != 200 && res.StatusCode != 429 && res.StatusCode != 503 {
			complain("a watch after %s got %d", last, res.StatusCode)
		}
		for lines, id := bufio.NewScanner(res.Body), ""; lines.Scan(); {
			var position int64
			if rest, ok := bytes.CutPrefix(lines.Bytes(), []byte("id: ")); ok {
				id = string(rest)
			} else if len(lines.Bytes()) == 0 && id != "" {
				last = id
			} else if rest, ok := bytes.CutPrefix(lines.Bytes(), []byte(`data: {"position":`)); ok && bytes.HasSuffix(rest, []byte("}")) {
				for ; rest[0] != ','; rest = rest[1:] {
					position = 10*position + int64(rest[0]-'0')
				}
				if at >= 0 && position != at+1 {
					complain("a watch gave %d after %d", position, at)
				}
				at, last = position, id
				if acked.Add(1); *pause > 0 {
					time.Sleep(*pause)
				}
			}
		}
		res.Body.Close()
	}
}

func main() {
	flag.Parse()
	var wg sync.WaitGroup
	for range *workers {
		if *watch == "" {
			wg.Go(send)
		} else {
			go follow()
		}
	}
	wg.Wait()
	sent := time.Since(began)
	if *watch != "" {
		time.Sleep(*length)
	} else if *due == 0 && *manifest == 0 {
		charged()
	}
	fmt.Printf("acked=%d sending=%.1f all=%.1f wrong=%d\n", acked.Load(), sent.Seconds(), time.Since(began).Seconds(), wrong.Load())
	os.Exit(int(min(wrong.Load(), 1)))
}
