package gateway

import "github.com/keelhaul/keelhaul/internal/base/api"

// olderCodes has, for each code that some released clients lack, one that they treat rightly. For "not yet" that is
// one which is final and leaves the id free: were it retried, an early message would block the one that it waits for.
var olderCodes = map[api.Code]api.Code{api.CodeIDUnverified: api.CodeIDReused, api.CodeNotYet: api.CodeInvalid}

// inKnownCode returns an error as the request's sender can take it.
func (x *exchange) inKnownCode(e *api.Error) *api.Error {
	older, isNew := olderCodes[e.Code]
	if !isNew || x.knows(e.Code) {
		return e
	}
	told := *e
	if told.Code, told.Status = older, older.Status(); e.Code == api.CodeNotYet {
		told.Detail = "not yet: " + e.Detail
	}
	return &told
}

// knows is [api.KnowsCode], and allows for the first Go clients too. They send neither an echo nor
// an attempt's number, but only batches with a time-out, and would retry "not yet" for ever.
func (x *exchange) knows(code api.Code) bool {
	h := x.r.Header
	if code == api.CodeNotYet && x.caller.Batch && h[api.HeaderTimeout] != nil && h[api.HeaderCodes] == nil {
		return false
	}
	return api.KnowsCode(h, code)
}
