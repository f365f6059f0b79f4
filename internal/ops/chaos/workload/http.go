package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

const (
	// patience is the time that a node is given to answer. It is short, so that
	// a paused node costs the measured waits little.
	patience = time.Second
	// grace is how much longer the workload listens, for the node's own 503.
	grace = 300 * time.Millisecond

	firstBackoff, lastBackoff = 20 * time.Millisecond, 400 * time.Millisecond
)

// answer has the fields of every answer that the workload asks for.
type answer struct {
	Status    int            `json:"status"`
	Code      api.Code       `json:"code"`
	Position  ident.Position `json:"position"`
	Token     ident.Token    `json:"token"`
	Duplicate bool           `json:"duplicate"`
	Reply     checker.State  `json:"reply"`
	State     checker.State  `json:"state"`
	Turns     []checker.Turn `json:"turns"`
	Results   []answer       `json:"results"`
	api.StuckList
}

// deliver tries the sends at one node after another until each has a final answer.
func (w *Workload) deliver(r *rand.Rand, sends ...checker.Send) {
	next := r.IntN(len(w.Nodes))
	for backoff := firstBackoff; ; backoff = min(2*backoff, lastBackoff) {
		sends = slices.DeleteFunc(w.attempt(w.Nodes[next], patience, sends...), func(s checker.Send) bool {
			return s.Served() || !s.Uncertain() && !s.Code.Retryable()
		})
		if len(sends) == 0 || !sleep(w.working, backoff/2+time.Duration(r.Int64N(int64(backoff/2)))) {
			return
		}
		// A 425 is a working node's word that the fault lies with another message. To
		// leave it every time would cost each link of a chain its own round of the dead
		// nodes. After the first attempt it moves on regardless, to try through another.
		if backoff == firstBackoff || slices.ContainsFunc(sends, func(s checker.Send) bool { return s.Code != api.CodePredecessorMissing }) {
			next = (next + 1) % len(w.Nodes)
		}
	}
}

// attempt makes one request, a batch if there are several sends. It records
// them with their answers, and returns them so.
func (w *Workload) attempt(node Node, timeout time.Duration, sends ...checker.Send) []checker.Send {
	var answers []answer
	call := w.Recorder.Now()
	if len(sends) == 1 {
		answers = []answer{w.postOne(node, timeout, sends[0])}
	} else {
		answers = w.postBatch(node, timeout, sends)
	}
	returned := w.Recorder.Now()

	sends = slices.Clone(sends)
	for i, a := range answers {
		s := &sends[i]
		s.Exchange = a.exchange(s.Actor, node, call, returned)
		s.Token, s.Duplicate, s.Events = a.Token, a.Duplicate, a.Reply.Events
		w.Recorder.Send(*s)
	}
	return sends
}

func (w *Workload) postOne(node Node, timeout time.Duration, s checker.Send) answer {
	header := http.Header{api.HeaderID: {s.ID}}
	if s.After != "" {
		header.Set(api.HeaderAfter, s.After)
	}
	return w.request(w.working, node.URL+"/v1/actors/"+s.Actor+"/"+s.Message, header, encode(s.Body), timeout)
}

func (w *Workload) postBatch(node Node, timeout time.Duration, sends []checker.Send) []answer {
	var batch api.Batch
	for _, s := range sends {
		to, _ := ident.ParseActor(s.Actor)
		batch.Sends = append(batch.Sends, api.Send{
			Type: to.Type, Key: to.Key, Message: s.Message, ID: s.ID, After: s.After, Body: encode(s.Body),
		})
	}
	a := w.request(w.working, node.URL+"/v1/batch", http.Header{}, encode(batch), timeout)
	if len(a.Results) == len(sends) {
		return a.Results
	}
	// The batch was answered as a whole. If that was a 200, the checker will find
	// acknowledgements without turns, as it should.
	return slices.Repeat([]answer{a}, len(sends))
}

// readState reads an actor once and records that.
func (w *Workload) readState(ctx context.Context, node Node, actor string) checker.Read {
	call := w.Recorder.Now()
	a := w.request(ctx, node.URL+"/v1/actors/"+actor, http.Header{}, nil, patience)
	r := checker.Read{Exchange: a.exchange(actor, node, call, w.Recorder.Now()), State: a.State}
	w.Recorder.Read(r)
	return r
}

// readTail reads a journal from a position that is known to exist, and records that.
func (w *Workload) readTail(node Node, actor string, from ident.Position) {
	call := w.Recorder.Now()
	a := w.page(w.working, node, actor, from)
	if len(a.Turns) == api.MaxHistory {
		return // a full page does not say where the journal ends
	}
	if len(a.Turns) > 0 {
		a.Position = a.Turns[len(a.Turns)-1].Position
	}
	w.Recorder.Read(checker.Read{Exchange: a.exchange(actor, node, call, w.Recorder.Now()), Turns: a.Turns})
}

func (w *Workload) page(ctx context.Context, node Node, actor string, from ident.Position) answer {
	url := fmt.Sprintf("%s/v1/actors/%s/history?from=%d&limit=%d", node.URL, actor, from, api.MaxHistory)
	return w.request(ctx, url, http.Header{}, nil, patience)
}

// request is a POST if it has a body and a GET if not. The answer's Status is
// zero if none came in full.
func (w *Workload) request(ctx context.Context, url string, header http.Header, body []byte, timeout time.Duration) answer {
	var a answer
	status, data := w.exchange(ctx, url, header, body, timeout)
	if json.Unmarshal(data, &a) != nil {
		return answer{}
	}
	a.Status = status
	return a
}

// exchange is request for any kind of answer.
func (w *Workload) exchange(ctx context.Context, url string, header http.Header, body []byte, timeout time.Duration) (status int, _ []byte) {
	ctx, cancel := context.WithTimeout(ctx, timeout+grace)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
		header.Set("Content-Type", "application/json")
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil
	}
	header.Set(api.HeaderTimeout, strconv.FormatInt(timeout.Milliseconds(), 10))
	request.Header = header
	// net/http would silently repeat a POST that has an Idempotency-Key. The first
	// try might then be applied and only the second's rejection be recorded.
	request.GetBody = nil

	response, err := w.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, data
}

func (a answer) exchange(actor string, node Node, call, returned time.Duration) checker.Exchange {
	return checker.Exchange{
		Actor: actor, Node: node.Name, Call: call, Return: returned,
		Status: a.Status, Code: a.Code, Position: a.Position,
	}
}

func encode(v any) []byte {
	data, _ := json.Marshal(v) // only plain structs come here
	return data
}
