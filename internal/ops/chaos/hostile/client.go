package hostile

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/rogue"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

const (
	// The time that a node is given to answer, and how much longer the client listens for its 503.
	patience, longPatience, grace = time.Second, 10 * time.Second, 300 * time.Millisecond

	firstBackoff, lastBackoff = 20 * time.Millisecond, 400 * time.Millisecond
)

// client speaks plain HTTP, since the Go client would not send most of this.
type client struct {
	http  *http.Client
	nodes []workload.Node
	now   func() time.Duration
}

// send is a client's message, and the trial that records its attempts.
type send struct {
	api.Send
	trial *checker.Trial
	hangs bool // so the client must wait longer than its handler, or never hear more than 503
}

// delivery is one request's worth of sends.
type delivery struct {
	sends []send
	// batchBytes, if set, is the size to which the batch is padded.
	batchBytes int
	// large deliveries get more time, and are tried only where a small read has just worked.
	large bool
}

// result has the fields of an answer to a send, to a batch, or to any request that failed.
type result struct {
	Status    int            `json:"status"` // zero if no answer came in full
	Code      api.Code       `json:"code"`
	Detail    string         `json:"detail"`
	Position  ident.Position `json:"position"`
	Duplicate bool           `json:"duplicate"`
	Reply     string         `json:"reply"`
	Results   []result       `json:"results"`
}

// deliver tries one node after another until each send has its last word, or ctx ends.
func (c *client) deliver(ctx context.Context, r *rand.Rand, d delivery) {
	d.sends = slices.Clone(d.sends)
	for next, backoff := r.IntN(len(c.nodes)), firstBackoff; ; next, backoff = next+1, min(2*backoff, lastBackoff) {
		if node := c.nodes[next%len(c.nodes)]; !d.large || c.serves(ctx, node, d.sends[0].Actor()) {
			c.attempt(ctx, node, d)
		}
		d.sends = slices.DeleteFunc(d.sends, func(s send) bool { return concluded(s.trial) })
		if len(d.sends) == 0 || !sleep(ctx, backoff/2+upTo(r, backoff/2)) {
			return
		}
	}
}

// concluded reports whether a trial's latest answer is one that a retry would not change.
func concluded(t *checker.Trial) bool {
	if len(t.Attempts) == 0 {
		return false
	}
	last := &t.Attempts[len(t.Attempts)-1]
	if last.Status == http.StatusInternalServerError {
		return t.Fate == checker.Fails || t.Fate == checker.Rejected
	}
	return last.Conclusive()
}

// serves reports whether a node can reach an actor's host just now.
func (c *client) serves(ctx context.Context, node workload.Node, a ident.Actor) bool {
	return c.get(ctx, node, actorPath(a)+"/history?from=1000000", patience, new(api.History)) == nil
}

// attempt makes one request, and adds its answers to the trials.
func (c *client) attempt(ctx context.Context, node workload.Node, d delivery) {
	timeout := patience
	if d.large || d.sends[0].hangs {
		timeout = longPatience
	}
	call := c.now()
	var results []result
	if s := d.sends[0]; len(d.sends) == 1 && d.batchBytes == 0 && fitsHeader(s.ID) {
		results = []result{c.post(ctx, node, actorPath(s.Actor())+"/"+s.Message, http.Header{api.HeaderID: {s.ID}}, s.Body, timeout)}
	} else {
		results = c.postBatch(ctx, node, d, timeout)
	}
	for i, r := range results {
		t := d.sends[i].trial
		t.Attempts = append(t.Attempts, checker.Attempt{
			Exchange:  checker.Exchange{Node: node.Name, Call: call, Return: c.now(), Status: r.Status, Code: r.Code, Position: r.Position},
			Duplicate: r.Duplicate, Reply: digest([]byte(r.Reply)), Detail: brief(r.Detail), Outdated: outdated(r.Detail),
		})
	}
}

// fitsHeader reports whether HTTP can carry an id as it is. Any other goes in a batch.
func fitsHeader(id string) bool {
	return id == strings.TrimSpace(id) && !strings.ContainsFunc(id, func(r rune) bool { return r < ' ' || r == 0x7f })
}

func (c *client) postBatch(ctx context.Context, node workload.Node, d delivery, timeout time.Duration) []result {
	var batch api.Batch
	for _, s := range d.sends {
		batch.Sends = append(batch.Sends, s.Send)
	}
	body := encode(batch)
	body = append(body, bytes.Repeat([]byte{' '}, max(d.batchBytes-len(body), 0))...)
	r := c.post(ctx, node, "/v1/batch", http.Header{}, body, timeout)
	if len(r.Results) == len(d.sends) {
		return r.Results
	}
	return slices.Repeat([]result{r}, len(d.sends))
}

func (c *client) post(ctx context.Context, node workload.Node, path string, header http.Header, body []byte, timeout time.Duration) (r result) {
	status, answer, err := c.do(ctx, http.MethodPost, node.URL+path, header, body, timeout)
	if err == nil {
		err = json.Unmarshal(answer, &r)
		r.Status = status
	}
	if err != nil {
		r.Detail = err.Error()
	}
	return r
}

// get decodes an answer of 200 into out, and makes an error of any other.
func (c *client) get(ctx context.Context, node workload.Node, path string, timeout time.Duration, out any) error {
	status, answer, err := c.do(ctx, http.MethodGet, node.URL+path, http.Header{}, nil, timeout)
	if err != nil {
		return err
	} else if status != http.StatusOK {
		return fmt.Errorf("%s answered %d: %s", node.Name, status, brief(string(answer)))
	}
	return json.Unmarshal(answer, out)
}

func (c *client) do(ctx context.Context, method, url string, header http.Header, body []byte, timeout time.Duration) (status int, answer []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+grace)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	header.Set(api.HeaderTimeout, strconv.FormatInt(timeout.Milliseconds(), 10))
	request.Header = header
	request.GetBody = nil // or net/http would repeat a POST, and only the second answer be recorded
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}

func actorPath(a ident.Actor) string { return "/v1/actors/" + a.Type + "/" + url.PathEscape(a.Key) }

// encode escapes only what JSON must, so that a body can be made to an exact size.
func encode(v any) []byte {
	data, _ := api.Encode(v) // only plain structs come here
	return bytes.TrimSuffix(data, []byte("\n"))
}

func digest(data []byte) checker.Digest {
	if len(data) == 0 {
		return 0
	}
	return checker.Digest(xxhash.Sum64(data))
}

// digestDeed is the same for all copies of a deed, however they were escaped on the way.
func digestDeed(d rogue.Deed) checker.Digest {
	d.Copy = 0
	return digest(encode(d))
}

func brief(text string) string { return strings.ToValidUTF8(fmt.Sprintf("%.300s", text), "?") }

// outdated reports whether an error is that of a host whose program is too old for an actor.
func outdated(detail string) bool { return strings.Contains(detail, app.ErrNewer.Error()) }
