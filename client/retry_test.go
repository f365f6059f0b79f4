package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// TestRetry plays the transcripts in testdata/retry. Run it with -rewrite to renew their output.
//
//	call [wait-out=CODE]                   begins with a new call
//	attempt OUTCOME [settled] [actor-only] [asks] [company=1]
//
// An outcome is ok, a node's code, silent, refused-dial, stale, moved, or a proxy's status such as 413.
// Each attempt prints what becomes of the call, and what it says of the shard.
func TestRetry(t *testing.T) {
	datadriven.Walk(t, "testdata/retry", func(t *testing.T, path string) {
		var state retryState
		var waitOut []Code
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "call" {
				state, waitOut = retryState{}, []Code{Code(argument(t, d, "wait-out", ""))}
				return "new"
			}
			o := outcome{err: failureNamed(d), company: argument(t, d, "company", 1)}
			o.uncertain = o.err != nil && uncertain(o.err)
			state.settles = d.HasArg("asks")
			next := state.note(&o, waitOut)
			words := []string{[]string{"spent", "rejected", "resend", "reconnect", "follow again", "back off", "back off far"}[next.step]}
			for _, fact := range []struct {
				holds bool
				text  string
			}{
				{next.endsDoubt, "the doubt ends"}, {state.uncertain && next.step != spent, "in doubt"}, {next.stuck, "stuck"},
				{next.stalls, "stalled"}, {state.company > 0, fmt.Sprint("in batches of ", state.company)}, {state.bare, "bare"},
			} {
				if fact.holds {
					words = append(words, fact.text)
				}
			}
			signs := []string{"nothing", "served", "works", "answers", "overloaded", "fails"}
			return strings.Join(words, ", ") + "; shard: " + signs[signOf(o.err)]
		})
	})
}

func failureNamed(d *datadriven.TestData) error {
	name := d.CmdArgs[0].Key
	others := map[string]error{
		"ok": nil, "silent": errSilent, "refused-dial": dialError{errors.New(name)}, "stale": errStale, "moved": errMoved,
		"403": proxyError{errors.New(name), 403}, "413": proxyError{errors.New(name), 413}, "502": proxyError{errors.New(name), 502},
	}
	if err, found := others[name]; found {
		return err
	}
	problem := api.Errorf(Code(name), "scripted")
	problem.Settled, problem.ActorOnly = d.HasArg("settled"), d.HasArg("actor-only")
	return problem
}
