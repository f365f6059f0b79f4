package gateway_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// grants are keys in which a token spells out its grant, as "read,send/shipment".
type grants struct{}

func (grants) Fingerprint() string { return "f" }

func (grants) Grant(token string) *api.Grant {
	roles, typ, limited := strings.Cut(token, "/")
	g := &api.Grant{Name: token}
	for role := range strings.SplitSeq(roles, ",") {
		g.Roles = append(g.Roles, api.Role(role))
	}
	if limited {
		g.Types = []string{typ}
	}
	if !g.Has(api.RoleRead) && !g.Has(api.RoleSend) && !g.Has(api.RoleErase) {
		return nil
	}
	return g
}

func guarded(t *testing.T) (*gateway.Gateway, *fake) {
	f := new(fake)
	c := config(t, f)
	c.Keys = grants{}
	return gateway.New(c), f
}

func TestWhoMayDoWhat(t *testing.T) {
	g, _ := guarded(t)
	testWhoMayDoWhat(t, g, "113333333")
}

// hostSays is a host that fails every look for a first answer in one way.
type hostSays api.Code

func (code hostSays) FirstAnswer(_ *api.Send, _ time.Time, done func(api.Result)) {
	done(api.Result{Err: api.Errorf(api.Code(code), "scripted")})
}

// A real node asks the actor's host before it refuses an internal message.
func TestWhoMayDoWhatOnceTheHostIsAsked(t *testing.T) {
	for code, internalMessage := range map[api.Code]string{api.CodeNotFound: "113333333", api.CodeUnavailable: "113339399"} {
		c := config(t, new(fake))
		c.Keys, c.Receipts = grants{}, hostSays(code)
		testWhoMayDoWhat(t, gateway.New(c), internalMessage)
	}
}

func TestWhoMayDoWhatWhileTheNodeOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _ := guarded(t)
		// Without its disk it cannot tell whether an earlier release took that id from a client, and says 503.
		testWhoMayDoWhat(t, gateway.NewFront(g.Types, g.Keys), "113335355")
	})
}

func testWhoMayDoWhat(t *testing.T, g http.Handler, internalMessage string) {
	tokens := []string{"", "wrong", "read", "read/shipment", "read/account", "send", "send/shipment", "send/account", "admin"}
	for line, verdicts := range map[string]string{ // for each token: 401, 403, 429, 503, or let through
		"GET /healthz":                        ".........",
		"GET /readyz":                         ".........",
		"GET /v1/cluster":                     "11.......",
		"GET /v1/outlines":                    "11.......",
		"GET /v1/cluster/routes":              "11.......",
		"GET /nowhere":                        "11.......",
		"GET /metrics/runtime":                "11.33333.",
		"GET /metrics":                        "11.33333.",
		"GET /v1/actors/shipment/a":           "11..3333.",
		"HEAD /v1/actors/shipment/a":          "11..3333.",
		"GET /v1/actors/shipm%65nt/a%2F":      "11..3333.",
		"GET /v1/actors/shipment/a/history":   "11..3333.",
		"GET /v1/actors/shipment/a/placement": "11..3333.",
		"GET /v1/indexes/shipment":            "11..3333.",
		"GET /v1/indexes/shipm%65nt/status":   "11..3333.",
		"POST /v1/actors/shipment/a/payment":  "11333..3.",
		"POST /v1/actors/account/a/charge":    internalMessage,
		"POST /v1/batch":                      "11333....",
		"POST /v1/backup/rows":                "11333333.",
		"POST /v1/restore/rows":               "11333333.",
		"POST /v1/cluster/init":               "11333333.",
		"POST /v1/cluster/nodes":              "11333333.",
		"POST /v1/schemas/forget":             "11333333.",
		"GET /v1/schemas":                     "11.33333.",
		"POST /v1/cluster/recover":            "11333333.",
		"POST /v1/cluster/vouch":              "11333333.",
		"POST /v1/cluster/vouch-all":          "11333333.",
		"POST /v1/cluster/settings":           "11333333.",
		"POST /v1/parked/skip":                "11333333.",
		"GET /v1/keys":                        "11333333.",
	} {
		for i, token := range tokens {
			w := call(g, line, "{}", "Authorization", "bearer "+token, api.HeaderID, "1")
			switch verdicts[i] {
			case '1':
				expectProblem(t, w.Result(), 401, api.CodeUnauthenticated)
			case '3':
				expectProblem(t, w.Result(), 403, api.CodeForbidden)
			case '9':
				expectProblem(t, w.Result(), 429, api.CodeOverloaded)
			case '5':
				expectProblem(t, w.Result(), 503, api.CodeUnavailable)
			}
			if denied := w.Code == 401 || w.Code == 403; denied != (verdicts[i] == '1' || verdicts[i] == '3') {
				t.Errorf("%s with %q got %d", line, token, w.Code)
			}
		}
	}
}

func TestTypesAreCheckedInsideABatch(t *testing.T) {
	g, f := guarded(t)
	settle := `{"type":"account","key":"a","message":"settle","id":"2","body":{}}`
	twoFaced := `{"type":"shipment","type":"account","key":"a","message":"settle","id":"3","body":{}}`
	got := statuses(t, call(g, "POST /v1/batch", batchOf(entry("a", "1"), settle, twoFaced), "Authorization", "Bearer send/shipment"))
	if !slices.Equal(got, []int{200, 403, 400}) || len(f.sends) != 1 {
		t.Errorf("got %v, and %d sends went on", got, len(f.sends))
	}
}

func TestEveryDescribedRouteNeedsAToken(t *testing.T) {
	g, _ := guarded(t)
	description := decode[struct {
		Paths map[string]map[string]any
	}](t, call(g, "GET /openapi.json", "", "Authorization", "Bearer read").Body)
	for path, item := range description.Paths {
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
			operation, described := item[strings.ToLower(method)].(map[string]any)
			_, open := operation["security"]
			if described && (call(g, method+" "+path, "").Code == http.StatusUnauthorized) == open {
				t.Errorf("%s %s is described as open: %v, and is not so", method, path, open)
			}
		}
	}
}

// narrowing keys limit every token to accounts from a given time on.
type narrowing struct {
	grants
	at time.Time
}

func (n narrowing) Grant(token string) *api.Grant {
	if time.Now().After(n.at) {
		token += "/account"
	}
	return n.grants.Grant(token)
}

// ticking is an actor that takes a turn every second, for a minute.
type ticking struct {
	*fake
	gateway.Browser
}

func (ticking) Ready() *api.Error { return nil }

func (ticking) Await(_ context.Context, _ ident.Actor, want ident.Position) (ident.Position, error) {
	if time.Sleep(time.Second); want > 60 {
		return 0, failure("fail:expired")
	}
	return want, nil
}

func TestWatchEndsWhenItsTokenIsNarrowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actor := ticking{fake: &fake{turns: 60}}
		c := config(t, actor.fake)
		c.Cluster, c.Browser, c.Keys = actor, actor, narrowing{at: time.Now().Add(time.Second / 2)}
		stream := call(gateway.New(c), "GET /v1/actors/shipment/a/watch", "", "Authorization", "Bearer read").Body.String()
		if strings.Contains(stream, "event: turn") || !strings.Contains(stream, string(api.CodeForbidden)) {
			t.Errorf("the stream went on: %.200q", stream)
		}
	})
}

// unverifying is a host that cannot compare any send with the first of its id.
type unverifying struct {
	*fake
	sameName bool
}

func (u unverifying) Send(sends []*api.Send, _ time.Time, done func(int, api.Result)) {
	for i := range sends {
		err := api.Errorf(api.CodeIDUnverified, "scripted")
		err.First = &api.FirstAnswer{Position: 1, Reply: []byte(`"a secret"`), SameName: u.sameName}
		done(i, api.Result{Err: err})
	}
}

func TestFirstAnswerIsOnlyForATokenThatCouldHaveSentItsMessage(t *testing.T) {
	sender := api.Grant{Roles: []api.Role{api.RoleSend}}
	payer := api.Grant{Roles: sender.Roles, Messages: []string{"payment"}}
	const single, batch = "POST /v1/actors/shipment/a/payment", "POST /v1/batch"
	bodies := map[string]string{single: "{}", batch: batchOf(`{"type":"shipment","key":"a","message":"payment","id":"1","body":{}}`)}
	for _, c := range []struct {
		grant           api.Grant
		line            string
		sameName, shown bool
	}{
		{sender, single, false, true},
		{payer, single, true, true},
		{payer, single, false, false},
		{payer, batch, true, true},
		{payer, batch, false, false},
		{api.Grant{Roles: []api.Role{api.RoleErase}}, "DELETE /v1/actors/shipment/a", false, false},
	} {
		settings := config(t, new(fake))
		settings.Keys, settings.Actors = &oneGrant{now: c.grant}, unverifying{new(fake), c.sameName}
		answer := call(gateway.New(settings), c.line, bodies[c.line], "Authorization", "Bearer t", api.HeaderID, "1").Body.String()
		if strings.Contains(answer, "a secret") != c.shown || !strings.Contains(answer, string(api.CodeIDUnverified)) {
			t.Errorf("%+v gets %s", c, answer)
		}
	}
}
