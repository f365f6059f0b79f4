package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode/utf16"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// errUnprinted must not exit as a refusal does.
var errUnprinted = errors.New("the message is applied, but its answer could not be printed")

// withActor runs f on the actor that arg names, with a client and --timeout.
func (c *connection) withActor(ctx context.Context, arg string, f func(context.Context, *client.Client, ident.Actor) error) error {
	actor, err := parseActor(arg)
	if err != nil {
		return err
	}
	// The client would wait for a cluster to appear. A person who mistyped an
	// address would rather be told. All nodes are asked at once, so that a silent one costs no time.
	if err := c.read(ctx, "/healthz", nil, 0); err != nil {
		return err
	}
	return c.withClient(ctx, actor, f)
}

// checkKey refuses a key that still has the line end or the byte-order mark of the file that a script read it from,
// unless there is such an actor. Otherwise a fee would go to a new actor, and an erasure would erase nothing.
func checkKey(ctx context.Context, cluster *client.Client, a ident.Actor) error {
	if !strings.HasSuffix(a.Key, "\r") && !strings.HasSuffix(a.Key, "\n") && !strings.HasPrefix(a.Key, "\ufeff") {
		return nil
	}
	if state, err := cluster.Read(ctx, a.Type, a.Key); err != nil {
		return fmt.Errorf("the key %q has a file's line end or byte-order mark, and it cannot be told whether there is such an actor: %w", a.Key, err)
	} else if state.Position == 0 {
		return usagef("the key %q has a file's line end or byte-order mark, and there is no such actor; take that out", a.Key)
	}
	return nil
}

// withClient is withActor without the health check.
func (c *connection) withClient(ctx context.Context, actor ident.Actor, f func(context.Context, *client.Client, ident.Actor) error) error {
	cluster, err := c.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if err := checkKey(ctx, cluster, actor); err != nil {
		return err
	}
	return f(ctx, cluster, actor)
}

func sendCommand(conn *connection, term *terminal) *cobra.Command {
	var id string
	cmd := &cobra.Command{
		Use:   "send TYPE[/KEY] MESSAGE [BODY]",
		Short: "Send a message to an actor, and wait until it is saved",
		Long: `Send sends one message. BODY is JSON, or - to read it from standard input; the
default is {}. With --id the command is safe to repeat: the message counts once.

If the message takes its id or its actor's key from its body, leave that out.
Standard input may be gzipped.`,
		Example: `  keelhaul send shipment/box-1 customs_fee '{"account": "acme", "cents": 900}' --id customs/812`,
		Args:    cobra.RangeArgs(2, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			body, err := readBody(cmd.Context(), term, args[2:])
			if err != nil {
				return err
			}
			if strings.Contains(args[0], "/") {
				if _, err := parseActor(args[0]); err != nil {
					return err
				}
			}
			if err := conn.awaitNode(cmd.Context(), term.log); err != nil {
				return err
			}
			target, id, err := addressFromBody(cmd.Context(), conn, args[0], args[1], id, body)
			if err != nil {
				return err
			}
			// A write to a closed pipe must fail like any other, and not end the process before it has named the id.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			return conn.withActor(cmd.Context(), target, func(ctx context.Context, cluster *client.Client, to ident.Actor) error {
				id, ack, err := sendWithAnID(ctx, cluster, client.Message{Type: to.Type, Key: to.Key, Name: args[1], ID: id, Body: body})
				if api.HasCode(err, api.CodeExpired) {
					return fmt.Errorf("%w\nDo not send %q again; read the actor's state to see whether it was applied", err, id)
				} else if errors.Is(err, client.ErrUnknown) {
					return fmt.Errorf("%w\nTo settle it, send it again with --id %q", err, id)
				} else if problem, ok := errors.AsType[*api.Error](err); ok && problem.First != nil {
					return errors.Join(err, printFirst(term, id, problem))
				} else if err != nil {
					return err
				}
				document := struct {
					ID string `json:"id"`
					client.Ack
				}{id, ack}
				err = term.print(document, func(w io.Writer) {
					row(w, "ID", "POSITION", "TOKEN", "DUPLICATE", "REPLY")
					row(w, id, ack.Position, ack.Token, ack.Duplicate, answerText(string(ack.Reply), ack.Erased))
				})
				if err != nil {
					return fmt.Errorf("%w (%w)\nTo get that, send it again with --id %q", errUnprinted, err, id)
				}
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&id, "id", "", "the message's id (default: its body's, or else a random one)")
	return cmd
}

// answerText is a reply or a reason, for a table.
func answerText(text string, erased bool) string {
	if erased {
		return "(erased)"
	}
	return escapeControls(text)
}

// printFirst shows the answer that an id has had, where that may have been to another message.
func printFirst(term *terminal, id string, problem *api.Error) error {
	document := struct {
		ID string `json:"id"`
		*api.Error
	}{id, problem}
	return term.print(document, func(w io.Writer) {
		first, outcome := problem.First, "applied"
		if first.Refused {
			outcome = "refused"
		}
		row(w, "ID", "POSITION", "TOKEN", "FIRST OUTCOME", "FIRST ANSWER")
		row(w, id, first.Position, first.Token, outcome, answerText(first.Reason+string(first.Reply), first.Erased))
	})
}

func readBody(ctx context.Context, term *terminal, args []string) ([]byte, error) {
	if len(args) == 0 {
		return []byte("{}"), nil
	}
	body := []byte(args[0])
	if args[0] == "-" {
		var err error
		if body, err = term.readInput(ctx); err != nil {
			return nil, fmt.Errorf("reading the body: %w", err)
		}
	}
	if len(body) > api.MaxBodyBytes {
		return nil, usagef("the body has more than %d bytes", api.MaxBodyBytes)
	}
	body, unfit := api.Unwrap(body)
	if unfit != nil {
		return nil, usagef("%s", unfit.Detail)
	}
	if err := json.Unmarshal(body, new(json.RawMessage)); err != nil {
		return nil, usagef("the body is not JSON (%v); did the shell eat its quotes?", err)
	}
	return body, nil
}

func getCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:     "get TYPE/KEY",
		Short:   "Show an actor's state",
		Example: "  keelhaul get account/acme",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return conn.withActor(cmd.Context(), args[0], func(ctx context.Context, cluster *client.Client, of ident.Actor) error {
				state, err := cluster.Read(ctx, of.Type, of.Key)
				if err != nil {
					return err
				}
				return term.print(state, func(w io.Writer) {
					fmt.Fprintf(w, "%v after %s:\n", of, count(int(state.Position), "turn"))
					writeFields(w, state.State)
				})
			})
		},
	}
}

// writeFields writes a JSON object a field to a line, in its own order, and any
// other value as it is.
func writeFields(w io.Writer, value json.RawMessage) {
	decoder := json.NewDecoder(bytes.NewReader(value))
	if first, _ := decoder.Token(); first != json.Delim('{') {
		fmt.Fprintf(w, "  %s\n", escapeControls(string(value)))
		return
	}
	for decoder.More() {
		name, _ := decoder.Token()
		var field json.RawMessage
		if decoder.Decode(&field) != nil {
			return
		}
		fmt.Fprintf(w, "  %s\t%s\n", printable(fmt.Sprint(name)), escapeControls(string(field)))
	}
}

func historyCommand(conn *connection, term *terminal) *cobra.Command {
	var from uint64
	var limit, last int
	var only turnFlags
	cmd := &cobra.Command{
		Use:     "history TYPE/KEY",
		Short:   "Show an actor's turns, oldest first",
		Example: "  keelhaul history shipment/box-1 --from 100 --limit 20",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			filter, err := only.filter()
			if err != nil {
				return err
			} else if limit < 1 || last < 1 && cmd.Flags().Changed("last") {
				return usagef("--limit and --last must be at least 1")
			}
			return conn.withActor(cmd.Context(), args[0], func(ctx context.Context, cluster *client.Client, of ident.Actor) error {
				if last > 0 {
					turns, err := lastTurns(ctx, cluster, of, from, last, filter)
					if err != nil {
						return err
					}
					return term.print(api.History{Turns: turns}, func(w io.Writer) { writeHistory(w, turns) })
				}
				history := api.History{Turns: []api.Turn{}}
				for turn, err := range cluster.History(ctx, of.Type, of.Key, from) {
					if err != nil {
						return err
					} else if !filter.Takes(&turn) {
						continue
					}
					if len(history.Turns) == limit {
						defer fmt.Fprintf(term.log, "There is more: go on with --from %d\n", turn.Position)
						break
					}
					history.Turns = append(history.Turns, turn)
				}
				return term.print(history, func(w io.Writer) { writeHistory(w, history.Turns) })
			})
		},
	}
	cmd.Flags().Uint64Var(&from, "from", 1, "the first position to show")
	cmd.Flags().IntVar(&limit, "limit", 1000, "the most turns to show")
	cmd.Flags().IntVar(&last, "last", 0, "show only the latest `N` turns")
	cmd.MarkFlagsMutuallyExclusive("last", "limit")
	only.addTo(cmd, true)
	return cmd
}

func writeHistory(w io.Writer, turns []api.Turn) {
	if len(turns) == 0 {
		fmt.Fprintln(w, "No turns.")
		return
	}
	row(w, "POSITION", "TIME (UTC)", "NODE", "BUILD", "TOKEN", "SOURCE", "MESSAGE", "OUTCOME", "BODY")
	for _, turn := range turns {
		source := "id " + turn.ID
		if turn.From != "" {
			source = turn.From
		} else if turn.Timer != "" {
			source = "timer " + turn.Timer
		} else if turn.SentBy != "" {
			source = turn.SentBy + ": " + source
		}
		outcome := string(turn.Outcome)
		if turn.Reason != "" {
			outcome += ": " + turn.Reason
		}
		when := time.UnixMilli(turn.TimeMs).UTC().Format("2006-01-02 15:04:05.000")
		row(w, turn.Position, when, turn.Node, turn.Build, turn.Token, printable(source), turn.Message, printable(outcome), clip(string(turn.Body)))
	}
}

// printable keeps text that came from outside from steering the terminal.
func printable(s string) string {
	if strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(s)
	}
	return s
}

// escapeControls is [printable] for JSON and for errors, which should stay unquoted.
// It keeps tabs and the ends of lines, and JSON means the same afterwards.
func escapeControls(s string) string {
	var b strings.Builder
	for _, r := range s {
		if r == '\n' || r == '\t' || strconv.IsPrint(r) {
			b.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&b, `\u%04x`, unit)
		}
	}
	return b.String()
}

// clip shortens a body to a cell. All of it is there with --json.
func clip(s string) string {
	const width = 80
	if runes := []rune(s); len(runes) > width {
		s = string(runes[:width-1]) + "…"
	}
	return escapeControls(s)
}
