package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// firstRead is the most that a Content-Length is believed before any of the
	// body has come. Otherwise a few idle connections could claim the whole budget.
	firstRead = 32 << 10
	// maxDiscard is the most that is read of a body that was turned down.
	maxDiscard = 4 * api.MaxBatchBytes
	// A response up to smallResponse fits the server's buffer. A larger one waits
	// for the client, but for no longer than writeTimeout for each writePiece.
	smallResponse = 1 << 10
	writeTimeout  = 30 * time.Second
	writePiece    = 1 << 20
)

// exchange is one request and its response.
type exchange struct {
	w     http.ResponseWriter
	r     *http.Request
	start time.Time
	timing
	memory footprint
	grant  *api.Grant // nil without a good token
	// What it was authorized by, for a request that lasts.
	gateway  *Gateway
	audience audience

	caller   api.Caller
	demand   *demand
	admitted bool          // it has been through the admission queue
	waited   time.Duration // there, and in the hosts'
	sends    int           // that it has
	shed     int           // of those, refused for overload

	chained    bool           // it is a batch of [api.ChainsType]
	answered   []bool         // which of its sends have been, early
	turnedAway *unparsedBatch // is shown what is discarded of the body

	actor      ident.Actor // from the path, and not yet checked
	message    string      // likewise
	collection string      // likewise
	webhook    bool        // the path is one of [webhookRoutes]

	waiting *bool // see unready

	unread    bool // some of the request's body is still to come
	status    int  // of the response, once written
	streaming bool // the response is a watcher's
}

// begin starts the clock. Here and below, errors from the response controller
// are ignored: it fails only if the connection is gone, or is not a real one.
func (x *exchange) begin() error {
	timeout, err := timeoutOf(x.r.Header)
	x.timing = newTiming(x.start, timeout, api.HeldOf(x.r.Context()))
	if x.unread = x.r.ContentLength != 0; x.unread {
		_ = http.NewResponseController(x.w).SetReadDeadline(x.answer)
	}
	if err != nil {
		return err
	}
	return nil
}

// readBody reads a body of at most limit bytes, claiming memory as it arrives.
// If memory or time runs out, it returns what has arrived with the error.
func (x *exchange) readBody(limit int) ([]byte, *api.Error) {
	if x.r.ContentLength > int64(limit) {
		return nil, tooLarge("the request's body", limit)
	}
	receive := x.awaitBody
	if _, arrived := x.r.Body.(interface{ Arrived() }); arrived {
		receive = x.takeBody
	}
	body, err := receive(limit)
	if encodings := x.r.Header["Content-Encoding"]; encodings != nil && err == nil {
		return x.unpack(body, encodings, limit)
	}
	return body, err
}

// takeBody copies a small body that has come with its head.
func (x *exchange) takeBody(int) ([]byte, *api.Error) {
	if err := x.memory.grow(int(x.r.ContentLength)); err != nil {
		return nil, err
	}
	body := make([]byte, x.r.ContentLength)
	_, _ = io.ReadFull(x.r.Body, body) // from memory
	x.unread = false
	return body, nil
}

// awaitBody reads a body that may be slow, and may be cut off to make room.
func (x *exchange) awaitBody(limit int) ([]byte, *api.Error) {
	bodies := &x.memory.account.bodies
	u := bodies.begin(func() { _ = http.NewResponseController(x.w).SetReadDeadline(time.Now()) })
	body, err := x.receiveBody(limit, u)
	if bodies.end(u) {
		x.w.Header().Set("Connection", "close")
		return body, errBodyCut
	}
	return body, err
}

var errBodyCut = api.Errorf(api.CodeOverloaded, "the request's body was slow, and another token needed its memory; nothing was applied")

func (x *exchange) receiveBody(limit int, u *upload) ([]byte, *api.Error) {
	// One spare byte lets a read report the end, or show that there is too much.
	most := limit + 1
	if x.r.ContentLength >= 0 {
		most = int(x.r.ContentLength) + 1
	}
	var body []byte
	for len(body) < most {
		if len(body) == cap(body) {
			size := max(4*cap(body), firstRead)
			if size >= most/2 { // a last small step would need the whole body twice
				size = most
			}
			grow := x.memory.grow
			if size > firstRead {
				grow = x.memory.growBulk
			}
			if err := grow(size - cap(body)); err != nil {
				return body, err
			}
			body = append(make([]byte, 0, size), body...)
			u.bytes.Store(int64(requestCost + size))
		}
		n, err := x.r.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		switch {
		case err == io.EOF && len(body) <= limit:
			x.unread = false
			if err := x.reauthorize(); err != nil { // a body may take minutes
				return nil, err
			}
			return body, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			x.w.Header().Set("Connection", "close")
			return body, api.Errorf(api.CodeUnavailable, "the request's body did not arrive within %s; nothing was applied", api.HeaderTimeout)
		case err != nil && err != io.EOF:
			x.w.Header().Set("Connection", "close")
			return nil, invalid("cannot read the request's body: %v", err)
		}
	}
	return nil, tooLarge("the request's body", limit)
}

// discardBody reads what is left of a body, after its answer has been sent.
// Many clients do not listen until they have finished writing, and closing on
// them would turn a clear 413 or 429 into a broken pipe.
func (x *exchange) discardBody() {
	if !x.unread {
		return
	}
	x.memory.release()
	_ = http.NewResponseController(x.w).Flush()
	var rest io.Reader = x.r.Body
	if x.turnedAway != nil {
		rest = io.TeeReader(rest, x.turnedAway)
	}
	if _, err := io.CopyN(io.Discard, rest, maxDiscard); err != io.EOF {
		panic(http.ErrAbortHandler) // hang up: the rest must not be taken for the next request
	}
}

// workContext ends when the cluster should give up, or the client has left.
func (x *exchange) workContext() (context.Context, context.CancelFunc) {
	return context.WithDeadline(x.readContext(), x.work)
}

func (x *exchange) readContext() context.Context {
	return api.WithRoom(api.WithCaller(api.WithVisible(x.r.Context(), x.grant.KeyPrefixes), x.caller), x.memory.hasRoom)
}

// nameHost tells the caller which node it could have asked to save a hop, if there is one.
func (x *exchange) nameHost(name string) {
	if name != "" {
		x.w.Header()[api.HeaderHost] = []string{name}
	}
}

// Shared header values save an allocation a response. The server only reads them.
var (
	typeJSON    = []string{"application/json"}
	typeProblem = []string{"application/problem+json"}
)

// write answers with a body that may be in parts, so that a large one need not be copied.
func (x *exchange) write(status int, contentType []string, body ...[]byte) {
	size := sizeOf(body)
	x.status = status
	x.advise(x.shed > 0 || status == http.StatusTooManyRequests)
	header := x.w.Header()
	header["Content-Type"] = contentType
	if x.unread {
		_ = http.NewResponseController(x.w).EnableFullDuplex() // or the server would wait for the body first
	}
	if size > smallResponse {
		x.memory.setBulk(size)
		_ = http.NewResponseController(x.w).SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	if x.unread || size > smallResponse { // otherwise the server counts for itself
		header.Set("Content-Length", strconv.Itoa(size))
	}
	x.w.WriteHeader(status)
	x.writeBody(body)
}

func sizeOf(body [][]byte) (size int) {
	for _, part := range body {
		size += len(part)
	}
	return size
}

// writeBody gives the client more time for each piece that it has taken, so that a slow link can carry any answer.
func (x *exchange) writeBody(body [][]byte) {
	written := 0 // since the deadline was set
	for _, part := range body {
		for piece := range slices.Chunk(part, writePiece) {
			if written += len(piece); written > writePiece {
				written = len(piece)
				_ = http.NewResponseController(x.w).SetWriteDeadline(time.Now().Add(writeTimeout))
			}
			if _, err := x.w.Write(piece); err != nil {
				return // a client that has left cannot be told so
			}
		}
	}
}

// writeShared answers with bytes that all requests share, and that therefore cost none of them anything.
func (x *exchange) writeShared(contentType []string, body []byte) {
	x.memory.bulk = admission.Claim{}
	x.write(http.StatusOK, contentType, body)
}

// parts builds a body. It copies what is small, and refers to what is large.
type parts struct {
	done [][]byte
	last []byte
}

// addJSON adds a value that is encoded already. None is null.
func (p *parts) addJSON(value []byte) {
	switch {
	case len(value) == 0:
		p.last = append(p.last, "null"...)
	case len(value) <= firstRead:
		p.last = append(p.last, value...)
	default:
		p.done, p.last = append(p.done, p.last, value), nil
	}
}

func (x *exchange) respondInParts(p parts, end string) {
	if p.last = append(p.last, end...); p.done == nil {
		x.write(http.StatusOK, typeJSON, p.last)
	} else {
		x.write(http.StatusOK, typeJSON, append(p.done, p.last)...)
	}
}

// respond answers 200 with a document.
func (x *exchange) respond(document any) error {
	body, err := api.Encode(document)
	if err != nil {
		return err
	}
	if x.r.Method != http.MethodPost { // whose work is done, and cannot be refused any more
		if err := x.memory.holdReport(len(body)); err != nil {
			return err
		}
	}
	x.writeReport(http.StatusOK, typeJSON, body)
	return nil
}

// respondWith fetches a document in time, and answers with it.
func respondWith[T any](x *exchange, fetch func(context.Context) (T, error)) error {
	if err := x.memory.grow(requestCost); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	document, err := fetch(ctx)
	if err != nil {
		return err
	}
	return x.respond(document)
}

// problem is an error in the form of RFC 9457.
type problem struct {
	Title string `json:"title"`
	api.Error
}

func problemOf(err error) *api.Error {
	if e, ok := errors.AsType[*api.Error](err); ok {
		return e
	}
	return api.Errorf(api.CodeUnavailable, "%v", err)
}

func encodeProblem(e *api.Error) []byte {
	body, _ := api.Encode(problem{http.StatusText(e.Status), *e}) // strings and numbers always encode
	return body
}

// refusals are encoded once, since they are wanted most when there is least time.
var refusals = map[*api.Error][]byte{
	admission.ErrProcessors: encodeProblem(admission.ErrProcessors), admission.ErrWindow: encodeProblem(admission.ErrWindow),
	admission.ErrMemory: encodeProblem(admission.ErrMemory),
}

// sendElsewhere ends the connection with this answer, if an error says to ask another node. Behind a load
// balancer only a new connection can lead to one, and a client would go on using this. The error may be nil.
func (x *exchange) sendElsewhere(e *api.Error) {
	if e != nil && (e.Code == api.CodeMinority || e.Code == api.CodeWrongCluster || e.Code == api.CodeUnavailable && x.unready()) {
		x.w.Header().Set("Connection", "close")
	}
}

// unready reports whether /readyz would fail. It asks once, since a batch may have hundreds of errors.
func (x *exchange) unready() bool {
	if x.waiting == nil {
		x.waiting = new(x.gateway.Cluster == nil || x.gateway.Cluster.Standing().Waiting != "")
	}
	return *x.waiting
}

func (x *exchange) fail(err error) {
	e := problemOf(err)
	x.sendElsewhere(e)
	body := refusals[e]
	if body == nil {
		body = encodeProblem(e)
	}
	x.write(e.Status, typeProblem, body)
}
