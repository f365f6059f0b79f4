package gateway

import (
	"cmp"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// erase serves DELETE /v1/actors/{type}/{key}. An erasure travels as a send, so it is ordered, retried and known again as one is.
func (g *Gateway) erase(x *exchange) error {
	s, err := g.parseErasure(x)
	if err != nil {
		return err
	}
	results := make([]api.Result, 1)
	g.dispatch(x, []*api.Send{s}, nil, results)
	if x.nameHost(results[0].Host); results[0].Err != nil {
		return results[0].Err
	}
	x.write(http.StatusNoContent, nil)
	return nil
}

func (g *Gateway) parseErasure(x *exchange) (*api.Send, *api.Error) {
	id, idErr := optionalHeader(x.r.Header, api.HeaderID)
	if idErr == nil && !api.ValidID(id) { // a retry without one would erase the turns that have come since
		idErr = invalid("an erasure needs an id (%s), the same on every attempt: %s", api.HeaderID, api.IDRule)
	}
	s := &api.Send{Type: x.actor.Type, Key: x.actor.Key, Message: api.EraseMessage, ID: id, Body: []byte("{}")}
	if x.r.URL.RawQuery != "" || x.r.URL.ForceQuery { // it may be the rest of a key that was not escaped, and another actor would be erased
		return nil, invalid("an erasure takes no query; a '?' in a key is written %%3F")
	}
	_, actorErr := catalog{g.Types}.checkActor(x.actor)
	if err := cmp.Or(actorErr, idErr, setAfter(s, x.r.Header[api.HeaderAfter]), checkAfter(s), x.memory.grow(requestCost+sendCost)); err != nil {
		return nil, err
	}
	return s, g.admit(x, len(s.Body))
}
