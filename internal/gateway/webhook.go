package gateway

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// webhookRoutes are those of /v1/webhooks/{type}/{message}, which is for senders that can be told a URL and nothing else.
type webhookRoutes struct{ send, describe *route }

func (rs webhookRoutes) find(x *exchange) *route {
	rest, ok := strings.CutPrefix(x.r.URL.Path, "/v1/webhooks/")
	if !ok || strings.Count(rest, "/") != 1 {
		return nil
	}
	x.webhook = true
	if x.actor.Type, x.message, _ = strings.Cut(rest, "/"); x.r.Method == http.MethodGet || x.r.Method == http.MethodHead {
		return rs.describe
	}
	return rs.send
}

// token is the request's. A webhook's may be the password in its URL. No node asks for one, so no browser remembers it for other sites to use.
func (x *exchange) token() string {
	if x.webhook {
		return api.Token(x.r)
	}
	return api.Bearer(x.r)
}

// describeWebhook serves GET. A client needs to know a message's id and key before it sends it, to keep order and to settle doubts.
func (g *Gateway) describeWebhook(x *exchange) error {
	if err := cmp.Or(x.needMessage(x.actor.Type, x.message), catalog{g.Types}.checkAddress(ident.Actor{Type: x.actor.Type, Key: "any"}, x.message)); err != nil {
		return err
	}
	return x.respond(g.webhooks[webhookName{x.actor.Type, x.message}])
}

// webhooks has the messages that take an id or a key from their bodies, or ignore unknown fields.
type webhooks map[webhookName]api.Webhook

type webhookName struct{ actorType, message string }

func webhooksOf(types app.Registry) webhooks {
	all := webhooks{}
	for _, t := range types {
		for name, h := range t.Handlers {
			if h.IDFrom != "" || h.KeyFrom != "" || h.IgnoresUnknown {
				all[webhookName{t.Name, name}] = api.Webhook{IDFrom: h.IDFrom, KeyFrom: h.KeyFrom}
			}
		}
	}
	return all
}

func (w webhooks) has(s *api.Send) bool {
	_, found := w[webhookName{s.Type, s.Message}]
	return found
}

// parseWebhook is the rest of [Gateway.parseSend] for a message whose envelope is partly in its body.
func (g *Gateway) parseWebhook(x *exchange, s *api.Send) (_ *api.Send, err *api.Error) {
	hook := g.webhooks[webhookName{s.Type, s.Message}]
	if err := x.needMessage(s.Type, s.Message); err != nil {
		return nil, err
	} else if x.webhook && hook.KeyFrom == "" {
		return nil, cmp.Or(catalog{g.Types}.checkAddress(ident.Actor{Type: s.Type, Key: "any"}, s.Message),
			invalid("%q does not take its actor's key from its body: register it with actor.KeyFrom, or send it to /v1/actors/%s/KEY/%s", s.Message, s.Type, s.Message))
	} else if x.webhook && hook.IDFrom != "" {
		s.ID = "" // a sender that knows nothing of us may have a use of its own for that header
	}
	if s.Body, err = x.readBody(api.MaxBodyBytes); err != nil {
		return nil, err
	} else if err := g.admit(x, len(s.Body)); err != nil {
		return nil, err
	}
	return s, g.checkWebhook(x, s)
}

// checkWebhook checks all of such a send, and completes it from its body.
func (g *Gateway) checkWebhook(x *exchange, s *api.Send) (err *api.Error) {
	if err := x.needMessage(s.Type, s.Message); err != nil {
		return err
	} else if s.Body, err = normalizeFor(g.Types[s.Type].Handlers[s.Message], s.Body); err != nil {
		return err
	}
	misfit := g.webhooks[webhookName{s.Type, s.Message}].Fill(s.Body, &s.Key, &s.ID)
	if misfit != nil && (g.Receipts == nil || !mayHaveBeenTaken(s)) {
		return misfit
	}
	err = g.checkEnvelope(x, s)
	s.Rejection = cmp.Or(s.Rejection, misfit) // a release without those options may have applied it: see retired.go
	return err
}
