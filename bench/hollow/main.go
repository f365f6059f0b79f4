// Hollow stands in for a Parcelwise cluster of three nodes, and does next to no work. It shows how
// many events one Go client, with keelhaul bench around it, can send and check, and at what cost:
//
//	go run ./bench/hollow &
//	time bin/keelhaul bench --url http://127.0.0.1:7790 --distribution uniform --mix carrier=100,read=2
//
// It knows only carrier events, keeps them in memory, and remembers only each shipment's latest ids.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const nodes, shards, firstPort = 3, 16, 7790

var commit = flag.Duration("commit", 2*time.Millisecond, "how long each answer takes")

type shipment struct {
	events uint64
	status string
	latest [16]uint32 // hashes of ids
}

var stripes [1024]struct {
	sync.Mutex
	shipments map[string]*shipment
}

func hash(text string) uint32 { return uint32(ident.Actor{Key: text}.Hash()) }

func with(key string, use func(*shipment)) {
	stripe := &stripes[hash(key)%uint32(len(stripes))]
	stripe.Lock()
	defer stripe.Unlock()
	s := stripe.shipments[key]
	if s == nil {
		s = new(shipment)
		stripe.shipments[key] = s
	}
	use(s)
}

// apply returns 0 until the send's predecessor has come.
func apply(send *api.Send) (position uint64) {
	with(send.Key, func(s *shipment) {
		if send.After == "" || slices.Contains(s.latest[:], hash(send.After)) {
			status, _, _ := bytes.Cut(bytes.TrimPrefix(send.Body, []byte(`{"code":"`)), []byte(`"`))
			s.events++
			s.status, s.latest[s.events%uint64(len(s.latest))] = string(status), hash(send.ID)
			position = s.events
		}
	})
	return position
}

func batch(w http.ResponseWriter, r *http.Request) {
	body := make([]byte, max(r.ContentLength, 0))
	_, err := io.ReadFull(r.Body, body)
	sends, bad := api.DecodeSends(body)
	if err != nil || bad != nil {
		http.Error(w, "it takes only frames", http.StatusServiceUnavailable)
		return
	}
	frame, reply := api.BeginFrame(make([]byte, 0, 32*len(sends)), len(sends)), []byte(`{"events":`)
	positions := make([]uint64, len(sends))
	for pause := time.Duration(0); slices.Contains(positions, 0) && r.Context().Err() == nil; pause = time.Millisecond {
		time.Sleep(pause)
		for i, send := range sends {
			if positions[i] == 0 {
				positions[i] = apply(send)
			}
		}
	}
	for _, position := range positions {
		result := api.Result{Ack: api.Ack{Position: ident.Position(position), Token: 1, Reply: append(strconv.AppendUint(reply, position, 10), '}')}}
		head, last := result.AppendFrame(frame)
		frame = append(head, last...)
	}
	time.Sleep(*commit)
	w.Header().Set("Content-Length", strconv.Itoa(len(frame)))
	w.Write(frame)
}

func read(w http.ResponseWriter, r *http.Request) {
	var now shipment
	if r.PathValue("type") == "shipment" {
		with(r.PathValue("key"), func(s *shipment) { now = *s })
	}
	fmt.Fprintf(w, `{"position":%d,"state":{"events":%[1]d,"status":%q}}`, now.events, now.status)
}

func main() {
	flag.Parse()
	for i := range stripes {
		stripes[i].shipments = map[string]*shipment{}
	}
	routes := api.Routes{URLs: map[string]string{}, Frames: api.FrameType}
	for i := range shards {
		const size = ident.Slices / shards
		route := api.Route{Start: ident.Slice(i * size), End: ident.Slice((i + 1) * size)}
		route.Host = strconv.Itoa(i % nodes)
		routes.Shards, routes.URLs[route.Host] = append(routes.Shards, route), fmt.Sprint("http://127.0.0.1:", firstPort+i%nodes)
	}
	for path, document := range map[string]any{"/v1/cluster/routes": routes, "/v1/actors/{type}/{key}/history": api.History{Turns: []api.Turn{}}, "/v1/cluster": api.Standing{ID: "hollow", InMajority: true}} {
		http.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(document) })
	}
	http.HandleFunc("POST /v1/batch", batch)
	http.HandleFunc("GET /v1/actors/{type}/{key}", read)
	for i := range nodes {
		go func() { log.Fatal(http.ListenAndServe(fmt.Sprint("127.0.0.1:", firstPort+i), nil)) }()
	}
	select {}
}
