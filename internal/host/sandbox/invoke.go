// Package sandbox rehearses a call in a child process, where a stack overflow, a runaway allocation or os.Exit is one
// more way to fail, and an endless loop can be ended. Package quarantine decides which calls need that.
package sandbox

import "github.com/keelhaul/keelhaul/internal/host/invoke"

// These are package invoke's.
type (
	Call    = invoke.Call
	Code    = invoke.Code
	Role    = invoke.Role
	Return  = invoke.Return
	Program = invoke.Program
	Failure = invoke.Failure
	Kind    = invoke.Kind
)

// So are these.
const (
	Handler    = invoke.Handler
	View       = invoke.View
	ViewItems  = invoke.ViewItems
	Provider   = invoke.Provider
	Rewriter   = invoke.Rewriter
	Indexer    = invoke.Indexer
	Failed     = invoke.Failed
	BadMessage = invoke.BadMessage
	NewerState = invoke.NewerState
	Overran    = invoke.Overran
	Crashed    = invoke.Crashed
	Held       = invoke.Held
	NotSent    = invoke.NotSent
	NotYet     = invoke.NotYet
	BadRequest = invoke.BadRequest
)

// And these.
var (
	Failuref      = invoke.Failuref
	Is            = invoke.Is
	ErrGoexit     = invoke.ErrGoexit
	brief         = invoke.Brief
	withoutValues = invoke.WithoutValues
)
