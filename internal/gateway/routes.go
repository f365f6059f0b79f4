package gateway

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/console"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/gateway/openapi"
)

// route is one operation of the API. An error from serve becomes the response.
type route struct {
	method string
	serve  func(*exchange) error
	routeMetrics
	audience audience
	// parameters, unless nil, are all that its query may have.
	parameters []string
}

// taking is for a listing, which must not pass over a condition that it does not know: it would list too much.
func (r *route) taking(parameters ...string) *route {
	r.parameters = parameters
	return r
}

// routes matches paths by hand, because [http.ServeMux] cleans them first, and
// an actor's key may be any text at all.
type routes struct {
	fixed                                   map[string]*route
	views                                   map[string]*route // of an actor, by the segment after its key
	list, send, read, erase, items, unknown *route
	states                                  *route
	indexes                                 *indexRoutes
	webhooks                                webhookRoutes
}

func (g *Gateway) newRoutes() routes {
	get := func(name string, serve func(*exchange) error) *route {
		return &route{http.MethodGet, serve, g.metrics.forRoute(name), admins, nil}
	}
	post := func(name string, serve func(*exchange) error) *route {
		return &route{http.MethodPost, serve, g.metrics.forRoute(name), admins, nil}
	}
	var (
		types   = catalog{g.Types}
		turns   = turnReader{g.Actors, g.Browser, g.Recoveries, g.TokenFloor}
		reads   = readRoutes{types, turns, g.Cluster, g.admit}
		watches = watchRoute{types, turns, g.Cluster, g.Watchers, &g.watchers}
		browse  = browseRoutes{types, g.Browser, g.Histories}
		redos   = redoRoutes{types, g.Parking}
		parked  = parkedRoutes{g.Parking}
		calls   = callRoutes{g.Calls, g.Parking, g.Operator}
		orders  = operatorRoutes{g.Operator, g.Disks, g.status}
		backups = backupRoutes{g.Backups, g.Speaks, g.status}
		values  = valueRoutes{g.Stored}
		metrics = metricRoutes{g.metrics, &g.accounts}
	)
	rs := routes{
		send:     post("send", g.send).to(senders),
		read:     get("read", reads.read).to(actorReaders),
		erase:    &route{http.MethodDelete, g.erase, g.metrics.forRoute("erase"), erasers, nil},
		list:     get("list", browse.listActors).to(typeReaders).taking("prefix", "after", "limit"),
		states:   get("states", browse.listStates).to(typeReaders).taking("after", "limit"),
		unknown:  get("unknown", noSuchRoute).to(anyToken),
		items:    get("items", browse.items).to(actorReaders).taking("after", "limit"),
		indexes:  newIndexRoutes(types, g.Indexes, get),
		webhooks: webhookRoutes{post("webhook", g.send).to(senders), get("webhook_pointers", g.describeWebhook).to(senders)},
		views: map[string]*route{
			"history":   get("history", reads.history).to(actorReaders).taking("from", "limit", "recoveries"),
			"watch":     get("watch", watches.watch).to(actorReaders),
			"pending":   get("pending", browse.pending).to(actorReaders),
			"placement": get("placement", reads.placement).to(actorReaders),
		},
		fixed: map[string]*route{
			"/v1/batch":             post("batch", g.batch).to(senders),
			"/v1/cluster":           get("cluster", g.status).to(anyToken),
			"/v1/cluster/init":      post("init", g.init),
			"/v1/cluster/routes":    get("routes", g.shardRoutes).to(anyToken),
			"/v1/cluster/vitals":    get("vitals", vitalsRoute{g.Monitor}.vitals).to(readers),
			"/v1/cluster/vouch":     post("vouch", g.vouch),
			"/v1/cluster/vouch-all": post("vouch_all", orders.vouchAll),
			"/v1/cluster/settings":  post("settings", orders.changeSettings),
			"/v1/cluster/nodes":     post("nodes", orders.changeNode),
			"/v1/cluster/recover":   post("recover", orders.recoverShards),
			"/v1/backup/mark":       post("backup_mark", backups.markShard),
			"/v1/backup/hold":       post("backup_hold", backups.holdCuts),
			"/v1/backup/rows":       post("backup_rows", backups.readCut),
			"/v1/archive/start":     post("archive", startArchive(g.Archive)),
			"/v1/archive/stop":      post("archive", stopArchive(g.Archive)),
			"/v1/standby":           get("archive", showStandby(g.Archive)).to(readers),
			"/v1/standby/promote":   post("archive", promoteStandby(g.Archive)),
			"/v1/restore/rows":      post("restore_rows", backups.loadRows),
			"/v1/restore/finish":    post("restore_finish", backups.finishRestore),
			"/v1/mail":              get("mail", parked.listForgotten).to(readers).taking("after"),
			"/v1/mail/release":      post("mail_release", parked.releaseMail),
			"/v1/parked":            get("parked", parked.listStuck(false)).to(readers).taking("after"),
			"/v1/parked/message":    get("parked_message", parked.showParked).to(readers),
			"/v1/parked/retry":      post("parked_retry", parked.unpark(false)),
			"/v1/parked/skip":       post("parked_skip", parked.unpark(true)),
			"/v1/calls":             get("calls", calls.listCalls).to(readers).taking("failing", "after"),
			"/v1/calls/keys":        get("calls_keys", calls.callKeys).taking("after"),
			"/v1/calls/answer":      post("calls_answer", calls.endCall(true)),
			"/v1/calls/skip":        post("calls_skip", calls.endCall(false)),
			"/v1/calls/hold":        post("calls_hold", holdService(g.Operator)),
			"/v1/calls/release":     post("calls_release", calls.releaseCalls),
			"/v1/turns":             get("turns", redos.search).to(readers),
			"/v1/redo":              post("redo", redos.redo),
			"/v1/refused":           get("refused", parked.listStuck(true)).to(readers).taking("after"),
			"/v1/usage":             get("usage", countUsage(g.Stored)).to(readers).taking("sample", "after"),
			"/v1/values":            get("values", values.census).to(readers),
			"/v1/values/old":        get("values_old", values.leftovers).to(readers).taking("after"),
			"/healthz":              get("healthz", healthz).to(anyone),
			"/readyz":               get("readyz", g.readyz).to(anyone),
			"/metrics":              get("metrics", metrics.scrape).to(scrapers),
			"/metrics/runtime":      get("metrics", metrics.scrapeRuntime).to(scrapers),
			"/openapi.json":         get("openapi", describe(g.Types)).to(anyToken),
			members.Path:            get("outlines", outlines(g.Types, g.Schemas)).to(anyToken),
			"/v1/schemas":           get("schemas", g.schemas).to(readers),
			"/v1/schemas/forget":    post("schemas_forget", g.forgetSchema),
			"/v1/keys":              get("keys", g.keys),
			"/v1/feed":              post("feed", newFeedRoute(g).serve).to(anyToken), // its types are in its body
		},
	}
	for _, f := range console.Files() {
		rs.fixed[f.Path] = get("console", consoleFile(f)).to(anyone)
	}
	return rs
}

// find returns the request's route, and notes in x what the path says.
func (rs *routes) find(x *exchange) *route {
	method := x.r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	found := rs.findActor(x, method)
	if found == nil {
		found = rs.fixed[x.r.URL.Path]
	}
	if found == nil {
		found = rs.indexes.find(x)
	}
	if found == nil {
		found = rs.webhooks.find(x)
	}
	if typ, ok := strings.CutPrefix(x.r.URL.Path, "/v1/states/"); ok {
		found, x.actor.Type = rs.states, typ
	}
	if found == nil {
		return rs.unknown
	}
	if found.method != method {
		x.w.Header().Set("Allow", found.method)
		if found == rs.read {
			x.w.Header().Set("Allow", "GET, DELETE")
		}
		return rs.unknown
	}
	return found
}

// findActor matches /v1/actors/{type} and what lies below it. The method
// tells the history from a message that happens to be called "history".
func (rs *routes) findActor(x *exchange, method string) *route {
	// Path has lost the difference between "/" and "%2F". RawPath is set
	// whenever there was one.
	path, escaped := x.r.URL.RawPath, true
	if path == "" {
		path, escaped = x.r.URL.Path, false
	}
	path, ok := strings.CutPrefix(path, "/v1/actors/")
	if !ok {
		return nil
	}
	var segments [4]string
	n := 0
	for s := range strings.SplitSeq(path, "/") {
		if n == len(segments) {
			return nil
		}
		if escaped {
			s, _ = url.PathUnescape(s) // the server has rejected bad escapes already
		}
		segments[n] = s
		n++
	}
	x.actor.Type, x.actor.Key, x.message, x.collection = segments[0], segments[1], segments[2], segments[3]

	switch {
	case n == 1:
		return rs.list
	case n == 2 && method == http.MethodDelete:
		return rs.erase
	case n == 2:
		return rs.read
	case n == 4 && x.message == "collections":
		return rs.items
	case n == 4:
		return nil
	case method != http.MethodPost && rs.views[x.message] != nil:
		return rs.views[x.message]
	}
	return rs.send
}

// checkPath turns away a request whose path has been changed on its way. Other escapes for the same segments will do.
func checkPath(r *http.Request) error {
	meant := r.Header.Get(api.HeaderPath)
	if meant == "" || slices.EqualFunc(strings.Split(meant, "/"), strings.Split(r.URL.EscapedPath(), "/"), sameSegment) {
		return nil
	}
	return invalid("the request was sent to %.300q, and has arrived at %.300q: have the proxy pass paths on as they are", meant, r.URL.EscapedPath())
}

func sameSegment(meant, arrived string) bool {
	meant, err := url.PathUnescape(meant)
	arrived, _ = url.PathUnescape(arrived)
	return err == nil && meant == arrived
}

// Brief reports whether a request is a send, a batch of them or a read of an actor's state. Those
// are frequent, have one answer, and end within their time-out whatever the client does.
func Brief(r *http.Request) bool {
	if r.RequestURI == "/v1/batch" || strings.HasPrefix(r.RequestURI, "/v1/webhooks/") {
		return r.Method == http.MethodPost
	}
	rest, ok := strings.CutPrefix(r.RequestURI, "/v1/actors/")
	return ok && (r.Method == http.MethodPost || r.Method != http.MethodDelete && r.URL.RawQuery == "" && strings.Count(rest, "/") == 1)
}

// describe serves GET /openapi.json, which is made when it is first asked for.
func describe(types app.Registry) func(*exchange) error {
	document := sync.OnceValues(func() ([]byte, error) { return openapi.Describe(types) })
	return func(x *exchange) error {
		body, err := document()
		if err == nil {
			x.writeShared(typeJSON, body)
		}
		return err
	}
}

// outlines serves GET /v1/outlines.
func outlines(types app.Registry, schemas Schemas) func(*exchange) error {
	program := sync.OnceValue(func() members.Program { return members.OfProgram(types) })
	return func(x *exchange) error {
		asked := x.r.URL.Query().Get("slice")
		if asked == "" {
			p := program()
			p.Gated, _ = schemas.Gated()
			return x.respond(p)
		}
		slice, err := strconv.ParseUint(asked, 10, 16)
		if err != nil || slice >= ident.Slices {
			return invalid(`"slice" must be a number below %d`, ident.Slices)
		}
		return respondWith(x, func(ctx context.Context) (members.Program, error) {
			return schemas.OutlinesOf(ctx, ident.Slice(slice))
		})
	}
}

func noSuchRoute(x *exchange) error {
	if allow := x.w.Header().Get("Allow"); allow != "" {
		return api.Errorf(api.CodeMethodNotAllowed, "%.300q takes %s, not %.20s", x.r.URL.Path, allow, x.r.Method)
	}
	return api.Errorf(api.CodeNotFound, "there is nothing at %.300q; /openapi.json lists the routes, and a '/' in a key is written %%2F", x.r.URL.Path)
}
