// Command report prints a run's latency by variant: report VARIANTS RESULT...
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

func main() {
	text, _ := os.ReadFile(os.Args[1])
	list := strings.Fields(string(text))
	slots := map[int64]*hdr.Histogram{}
	for _, path := range os.Args[2:] {
		var r struct {
			Start  int64 `json:"start_ms"`
			Wrong  int
			Depart struct {
				P99 float64 `json:"p99_ms"`
			} `json:"departure"`
			Timeline []struct {
				Second  int64
				Latency struct{ HDR string }
			}
		}
		data, _ := os.ReadFile(path)
		if err := json.Unmarshal(data, &r); err != nil {
			panic(err)
		}
		fmt.Println("wrong", r.Wrong, "departure p99", r.Depart.P99)
		for _, s := range r.Timeline {
			t := (r.Start+500)/1000 + s.Second
			h, _ := hdr.Decode([]byte(s.Latency.HDR))
			if t%4 == 0 || h.TotalCount() < 500 {
				continue
			} else if slots[t/4] == nil {
				slots[t/4] = h
			} else {
				slots[t/4].Merge(h)
			}
		}
	}
	first := int64(1 << 62)
	for s := range slots {
		first = min(first, s)
	}
	for i, v := range list {
		sum, each := hdr.New(1, 3600e6, 2), ""
		for s := first; s < first+1000; s++ {
			if h := slots[s]; h != nil && int(s%int64(len(list))) == i {
				sum.Merge(h)
				each += fmt.Sprintf(" %.0f", float64(h.ValueAtPercentile(99))/1000)
			}
		}
		ms := func(p float64) float64 { return float64(sum.ValueAtPercentile(p)) / 1000 }
		fmt.Printf("%-50s p50 %5.1f p99 %5.1f p99.9 %5.1f |%s\n", v, ms(50), ms(99), ms(99.9), each)
	}
}
