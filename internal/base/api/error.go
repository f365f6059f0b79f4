package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Code is the stable name of a way to fail.
type Code string

// The codes. Only the last two leave it unknown whether a send was applied.
const (
	CodeInvalid            Code = "invalid"
	CodeUnauthenticated    Code = "unauthenticated"
	CodeForbidden          Code = "forbidden"
	CodeNotFound           Code = "not_found"
	CodeMethodNotAllowed   Code = "method_not_allowed"
	CodeUnknownType        Code = "unknown_type"
	CodeUnknownMessage     Code = "unknown_message"
	CodeIDReused           Code = "id_reused"
	CodeIDUnverified       Code = "id_unverified" // the id has had its turn, and nothing shows whether with this message
	CodeAlreadyInitialized Code = "already_initialized"
	CodeConflict           Code = "conflict" // an operator's request does not fit the cluster's state
	CodeExpired            Code = "expired"  // the history no longer has that turn
	CodeTooLarge           Code = "too_large"
	CodeWrongCluster       Code = "wrong_cluster"
	CodeRefused            Code = "refused"
	CodeNotYet             Code = "not_yet" // the handler has put the message off, and its id is free
	CodePredecessorMissing Code = "predecessor_missing"
	CodeOverloaded         Code = "overloaded"
	CodeHandlerFailed      Code = "handler_failed"
	CodeUnavailable        Code = "unavailable"
	CodeMinority           Code = "minority"
)

// CodePredecessorRepeated is a host's answer to a gateway, which no client sees. See [Send.AfterRequests].
const CodePredecessorRepeated Code = "predecessor_repeated"

var statuses = map[Code]int{
	CodeInvalid:             http.StatusBadRequest,
	CodeUnauthenticated:     http.StatusUnauthorized,
	CodeForbidden:           http.StatusForbidden,
	CodeNotFound:            http.StatusNotFound,
	CodeMethodNotAllowed:    http.StatusMethodNotAllowed,
	CodeUnknownType:         http.StatusNotFound,
	CodeUnknownMessage:      http.StatusNotFound,
	CodeIDReused:            http.StatusConflict,
	CodeIDUnverified:        http.StatusConflict,
	CodeAlreadyInitialized:  http.StatusConflict,
	CodeConflict:            http.StatusConflict,
	CodeExpired:             http.StatusGone,
	CodeTooLarge:            http.StatusRequestEntityTooLarge,
	CodeWrongCluster:        http.StatusMisdirectedRequest,
	CodeRefused:             http.StatusUnprocessableEntity,
	CodeNotYet:              http.StatusConflict,
	CodePredecessorMissing:  http.StatusTooEarly,
	CodePredecessorRepeated: http.StatusTooEarly,
	CodeOverloaded:          http.StatusTooManyRequests,
	CodeHandlerFailed:       http.StatusInternalServerError,
}

// Status is the HTTP status that goes with the code.
func (c Code) Status() int {
	if status, ok := statuses[c]; ok {
		return status
	}
	return http.StatusServiceUnavailable
}

// Retryable reports whether the same request may succeed later, without another having to come first.
func (c Code) Retryable() bool {
	return c == CodePredecessorMissing || c == CodeOverloaded || c == CodeHandlerFailed || c.Uncertain()
}

// Uncertain reports whether a send that failed so may have been applied.
func (c Code) Uncertain() bool { return c.Status() == http.StatusServiceUnavailable }

// Error is a failure as clients see it.
type Error struct {
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// Position is that of the turn that refused the message or, for a history that
	// has expired, of the oldest turn that it can still give.
	Position ident.Position `json:"position,omitempty"`
	// Settled says of a handler's failure, or an ActorOnly 503, that the message is not applied, and that no
	// copy which the same client has sent so far ever will be.
	Settled bool `json:"settled,omitempty"`
	// ActorOnly says of a 503 that the actor's host gave it, for a reason which does not hold up the shard's other actors.
	ActorOnly bool `json:"actor_only,omitempty"`
	// First is the answer that the id has had, if it cannot be told whether that was to this message.
	First *FirstAnswer `json:"first,omitempty"`
}

// Errorf makes an error whose detail says what failed and what to do. That may
// quote a program's own text, of any length, and so it is cut.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Status: code.Status(), Code: code, Detail: limits.Cut(fmt.Sprintf(format, args...), limits.Reason)}
}

// DecodeError reads the body of an answer that is not 200. It returns nil if that
// is no Keelhaul node's, but a proxy's for instance.
func DecodeError(body []byte) *Error {
	e := new(Error)
	if json.Unmarshal(body, e) != nil || e.Code == "" {
		return nil
	}
	return e
}

// Genuine reports whether a node could have given this error with that HTTP status. A
// proxy's errors may have the same form, and even a code that happens to be one of ours.
func (e *Error) Genuine(status int) bool { return e.Code != "" && e.Code.Status() == status }

// HasCode reports whether err is, or wraps, an [*Error] with that code.
func HasCode(err error, code Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }
