package gateway

import (
	"cmp"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func (x *exchange) needKey(key string) *api.Error {
	if !x.grant.KeyPrefixes.Cover(key) {
		return api.Errorf(api.CodeForbidden, "token %q is limited to keys that begin with one of %q, and cannot reach %.64q", x.grant.Name, x.grant.KeyPrefixes, key)
	}
	return nil
}

func (x *exchange) needActor(a ident.Actor) *api.Error {
	return cmp.Or(x.needType(a.Type), x.needKey(a.Key))
}

// needMessage judges all of a send but its key, which may be in its body. One batch may have messages and erasures.
func (x *exchange) needMessage(actorType, message string) *api.Error {
	if message == api.EraseMessage {
		return cmp.Or(x.needRole(api.RoleErase), x.needType(actorType))
	} else if !x.grant.CoversMessage(message) {
		return api.Errorf(api.CodeForbidden, "token %q is limited to the messages %q, and cannot send %.64q", x.grant.Name, x.grant.Messages, message)
	}
	return cmp.Or(x.needRole(api.RoleSend), x.needType(actorType))
}

func (x *exchange) needSend(s *api.Send) *api.Error {
	return cmp.Or(x.needMessage(s.Type, s.Message), x.needKey(s.Key))
}

// rejectForbidden is the last word on every send, by whichever route it came. Routes ask earlier too, to spare
// the reading of a body, but the token may have been narrowed while that arrived.
func (x *exchange) rejectForbidden(sends []*api.Send, results []api.Result) {
	for i, s := range sends {
		if s == nil {
			continue
		} else if err := x.needSend(s); err != nil {
			sends[i], results[i].Err = nil, err
		}
	}
}

// withinGrant takes out of a send's error what the token may not see. That is the text of a handler's failure, which
// may quote the state, and a first answer that may be to a message which the token cannot send.
func (x *exchange) withinGrant(e *api.Error) *api.Error {
	if e.Code == api.CodeHandlerFailed && !x.grant.Has(api.RoleRead) { // a token reads wherever it sends, or nowhere
		told := *e
		told.Detail = fmt.Sprintf("the handler failed, and the message is not applied; token %q cannot read the actor, "+
			"so see the nodes' logs for why", x.grant.Name)
		return &told
	}
	if e.First == nil || e.First.SameName || x.grant.Has(api.RoleSend) && len(x.grant.Messages) == 0 {
		return e
	}
	return api.Errorf(e.Code, "this id has had its turn, and nothing is applied again; that may have been with a message which token %q cannot send, so its answer is not shown", x.grant.Name)
}
