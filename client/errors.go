package client

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

var (
	// ErrUnknown is joined to the error of a message that may be applied all the
	// same. Sending it again with the same id is safe. An acknowledgement or a refusal
	// then settles the question; another error may speak of that repeat alone.
	//
	// The exception is an error that also has [CodeExpired]: do not send that message again.
	ErrUnknown = errors.New("the message may or may not be applied")

	// ErrBacklog is what [Client.Go] returns, rather than block its caller, for an
	// actor whose shard is not working while the room for such messages is full.
	ErrBacklog = errors.New("too many messages are waiting for shards that are not working; send this one again later")

	// ErrClosed means that the Client was closed first.
	ErrClosed = errors.New("the client is closed")
)

// BlockedError is the error of a message behind one that is in doubt, and whose
// latest attempt the cluster rejected. To apply it could break their order.
//
// Mend the cause of the rejection and send again, or call [Client.Forget].
type BlockedError struct {
	ID        string // of the message in doubt
	Rejection *Error // of that message, and so not found by [errors.AsType]
}

func (e *BlockedError) Error() string {
	return fmt.Sprintf("the actor's earlier message %q may yet be applied, and is now rejected (%v); "+
		"mend that and send again, or call Client.Forget to go on without its order", e.ID, e.Rejection)
}

// Error is the cluster's word on a message or a read. Find it with
// [errors.AsType]. Its Code says what kind of failure it is, and its Detail why.
// A refusal also has the Position of the turn that refused.
type Error = api.Error

// FirstAnswer is what an id was first answered: the Position and Token of its turn, and a Reply, or
// if it was Refused a Reason, unless those are Erased. An [Error] with [CodeIDUnverified] has it as First.
type FirstAnswer = api.FirstAnswer

// Code is the stable name of a way to fail.
type Code = api.Code

// The codes that end a call. The Client retries all others, so they show only as
// the last thing that went wrong before a context ended.
const (
	CodeRefused         = api.CodeRefused       // the handler said no; the same id gets the same answer
	CodeNotYet          = api.CodeNotYet        // the handler said that the message is too early. Its id is free, and the actor's later messages go on. Send it again later
	CodeIDReused        = api.CodeIDReused      // this id has had its turn, with another message or body. Under a new id, the same event would count twice
	CodeIDUnverified    = api.CodeIDUnverified  // this id has had its turn, and after a change of type nothing shows whether with this message. The Error's First is its answer
	CodeHandlerFailed   = api.CodeHandlerFailed // the handler panicked or overran, several times running
	CodeExpired         = api.CodeExpired       // a watch came too late; the Position is the oldest that it can have, or 0 after a forced recovery. Or a doubt has outlived its id
	CodeWrongCluster    = api.CodeWrongCluster  // another cluster has taken the place of the Client's, as after a restore, or a forced recovery may have lost its messages; make a new Client
	CodeNotFound        = api.CodeNotFound      // the actor has no state, and the Client has [Config.IfState]
	CodeInvalid         = api.CodeInvalid
	CodeTooLarge        = api.CodeTooLarge
	CodeUnknownType     = api.CodeUnknownType
	CodeUnknownMessage  = api.CodeUnknownMessage
	CodeUnauthenticated = api.CodeUnauthenticated
	CodeForbidden       = api.CodeForbidden
)
