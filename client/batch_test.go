package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func FuzzEncodeBatch(f *testing.F) {
	f.Add("box", "a", `{"cents": 1}`)
	f.Add("\"\\\x00\u2028", "é", `[null]`)
	f.Fuzz(func(t *testing.T, key, id, body string) {
		k := &call{Message: Message{Type: "t", Key: key, Name: "m", ID: id, Body: []byte(body)}, retryState: retryState{after: id}}
		if k.check() != nil {
			return
		}
		var batch api.Batch
		if err := json.Unmarshal(encodeBatch([]*call{k, k}), &batch); err != nil {
			t.Fatal(err)
		}
		if s := batch.Sends[1]; s.Key != key || s.ID != id || s.After != id {
			t.Errorf("it came out as %+v", s)
		}
	})
}

func FuzzDecodeResults(f *testing.F) {
	f.Add([]byte(`{"results":[{"status":200,"position":1,"token":2,"duplicate":true,"reply":{}}]}`))
	f.Add([]byte(`{"results":[{"status":422,"code":"refused","detail":"no","position":3}]}`))
	f.Add([]byte(`{"results":[null]}`))
	f.Fuzz(func(t *testing.T, answer []byte) {
		outcomes := make([]outcome, 1)
		if decodeResults(answer, outcomes) == nil && outcomes[0].err == nil && !bytes.Contains(answer, []byte("200")) {
			t.Errorf("it was read as the success %+v", outcomes[0].ack)
		}
	})
}

// instant is a cluster that costs next to nothing, so that what is left is ours.
type instant struct{}

func (instant) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := []byte(`{"urls": {}, "shards": [], "frames": "` + api.FrameType + `"}`)
	if req.Method == http.MethodPost {
		sends, _ := binary.ReadUvarint(bufio.NewReader(req.Body))
		head, reply := (&api.Result{Ack: Ack{Position: 17, Token: 5, Reply: []byte(`{"events":17}`)}}).AppendFrame(nil)
		answer = append(api.BeginFrame(nil, int(sends)), bytes.Repeat(append(head, reply...), int(sends))...)
	}
	time.Sleep(time.Millisecond)
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(answer)), Body: io.NopCloser(bytes.NewReader(answer))}, nil
}

func BenchmarkGo(b *testing.B) {
	c, err := New(Config{URLs: []string{"node"}, Transport: instant{}})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	c.requester.frames.Store(true)
	body := []byte(`{"cents":900,"note":"` + strings.Repeat("x", 100) + `"}`)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		m := Message{Type: "shipment", Key: strconv.Itoa(i % 100_000), Name: "payment", ID: strconv.Itoa(i), Body: body}
		if err := c.Go(context.Background(), m, nil); err != nil {
			b.Fatal(err)
		}
	}
}
