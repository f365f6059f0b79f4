package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// forgottenMail sums up the pages of a list.
type forgottenMail struct {
	Traced   uint64 `json:"traced"`
	Untraced uint64 `json:"untraced"`
	Lost     uint64 `json:"lost"`
	// Uncounted says that there is more untraced mail, and nobody knows how much.
	Uncounted bool `json:"uncounted"`
	// LostUncounted says that of lost mail.
	LostUncounted bool            `json:"lost_uncounted"`
	Mail          []api.Forgotten `json:"mail"`
	More          bool            `json:"more"` // than Mail has
	// Parked counts the messages that are parked for each kind.
	Parked map[string]int `json:"parked"`
	// History is the first page's, so a release that names it fails if a recovery came while the rest were read.
	History string `json:"history"`
}

func (m *forgottenMail) add(f api.Forgotten, limit int) {
	switch f.Kind {
	case api.Traced:
		m.Traced += f.Count
	case api.Untraced:
		m.Untraced += f.Count
		m.Uncounted = m.Uncounted || f.Count == 0
	case api.Lost:
		m.Lost += f.Count
		m.LostUncounted = m.LostUncounted || f.Count == 0
	}
	if m.More = len(m.Mail) == limit; !m.More {
		m.Mail = append(m.Mail, f)
	}
}

func countOrUnknown(n uint64, unknown bool) string {
	if unknown {
		return "unknown"
	}
	return fmt.Sprint(n)
}

func (m *forgottenMail) writeCounts(w io.Writer, traced bool) {
	row(w, "KIND", "FORGOTTEN", "PARKED FOR IT", "MEANING")
	if traced {
		row(w, api.Traced, m.Traced, m.Parked[api.Traced], "applied, and forgotten by its sender; an equal repeat is dropped, and other mail of its client's message parked")
	}
	row(w, api.Untraced, countOrUnknown(m.Untraced, m.Uncounted), m.Parked[api.Untraced],
		"applied, but a repeat would not be known; all mail of recovered shards is parked")
	row(w, api.Lost, countOrUnknown(m.Lost, m.LostUncounted), m.Parked[api.Lost], "forgotten by its receiver, and not sent again")
	if n := m.Parked[api.Unreleased]; n > 0 {
		row(w, api.Unreleased, "-", n, "may repeat traced mail in another form; all mail of recovered shards is parked until a release")
	}
	if n := m.Parked[api.NeedsVerdict]; n > 0 {
		row(w, api.NeedsVerdict, "-", n, "was parked before its receiver's recovery or restore; no release applies it, so skip or retry it")
	}
}

// countDoubts counts the parked mail that may be a repeat.
func countDoubts(ctx context.Context, conn *connection) (map[string]int, error) {
	parked, err := doubtful(ctx, conn)
	counts := map[string]int{}
	for _, m := range parked {
		if m.IsDoubtfulMail() {
			counts[m.Doubt]++
		}
	}
	return counts, err
}

// forgotten reads all pages, or with a release takes them off the list.
func forgotten(ctx context.Context, conn *connection, release *api.MailRelease, limit int) (*forgottenMail, error) {
	parked, err := countDoubts(ctx, conn)
	if err != nil {
		return nil, err
	}
	all := &forgottenMail{Mail: []api.Forgotten{}, Parked: parked}
	for after := ""; ; {
		var page api.ForgottenList
		if release == nil {
			err = conn.get(ctx, "/v1/mail?after="+url.QueryEscape(after), &page)
		} else {
			err = conn.call(ctx, http.MethodPost, "/v1/mail/release", api.MailRelease{History: release.History, After: after, Traced: release.Traced}, &page)
		}
		all.History = cmp.Or(all.History, page.History)
		for _, f := range page.Mail {
			all.add(f, limit)
		}
		if after = page.Next; after == "" || err != nil {
			return all, err
		}
	}
}

func mailCommand(conn *connection, term *terminal) *cobra.Command {
	var limit int
	cmd := &cobra.Command{
		Use:   "mail",
		Short: "List the messages between actors that forced recoveries have forgotten, and release what is parked for them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if limit < 1 {
				return usagef("--limit must be 1 or more")
			}
			all, err := forgotten(cmd.Context(), conn, nil, limit)
			if err != nil {
				return err
			}
			return term.print(all, func(w io.Writer) {
				if len(all.Mail)+len(all.Parked) == 0 {
					fmt.Fprintln(w, "No mail is forgotten.")
					return
				}
				all.writeCounts(w, true)
				fmt.Fprintln(w)
				row(w, "KIND", "FROM", "TO", "MESSAGE", "COUNT")
				for _, f := range all.Mail {
					n := countOrUnknown(f.Count, f.Count == 0)
					if f.Judged > 0 {
						n += fmt.Sprintf(" (less those that you skipped, of %d that had been parked as possible repeats)", f.Judged)
					}
					if f.ListedBefore {
						n += " (may have been listed before: see in the receiver's history what you have made up for)"
					}
					row(w, f.Kind, printable(cmp.Or(f.From, "any")), printable(cmp.Or(f.To, "any")), cmp.Or(f.Message, "-"), n)
				}
				if all.More {
					fmt.Fprintln(w, "There is more; raise --limit to see it.")
				}
				fmt.Fprintf(w, "\nOnce the repeats are skipped: keelhaul mail release --history %s --yes\n", all.History)
			})
		},
	}
	cmd.Flags().IntVar(&limit, "limit", 100, "the most lines to list; the counts are of all")
	cmd.AddCommand(mailRelease(conn, term))
	return cmd
}

func mailRelease(conn *connection, term *terminal) *cobra.Command {
	var (
		order api.MailRelease
		yes   bool
	)
	cmd := &cobra.Command{
		Use:   "release",
		Short: "Let through the mail that is parked since a forced recovery",
		Long: `Says that no more lost work will be done again in another form, and takes untraced and lost mail
off the list. The recovered shards' parked mail is applied within seconds, repeats too: skip those
first, with "keelhaul parked skip". Without --yes, this only counts.

Traced mail stays on the list, so mail of the same client's message is still dropped or parked.
Mail that was parked before its receiver's recovery or restore stays parked until you skip or retry it.

With --history it releases only the list that "keelhaul mail" showed under that id, and fails
if another recovery or restore has followed. Without, it releases the list as it is now.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if order.History == "" && cmd.Flags().Changed("history") { // as from an unset variable
				return usagef("--history is empty; give the id that `keelhaul mail` has shown")
			}
			// The list is read first in any case, since that fails if a shard could not be released.
			all, err := forgotten(cmd.Context(), conn, nil, 0)
			if err == nil && yes {
				order.History = cmp.Or(order.History, all.History)
				all, err = forgotten(cmd.Context(), conn, &order, 0)
			}
			if err != nil {
				return err
			}
			if !order.Traced {
				all.Traced = 0
				if n := all.Parked[api.Traced]; n > 0 {
					fmt.Fprintf(term.log, "Parked for traced mail of the same client's message: %d. Skip or retry those; see `keelhaul parked`.\n", n)
				}
				delete(all.Parked, api.Traced)
			}
			if n := all.Parked[api.NeedsVerdict]; n > 0 {
				fmt.Fprintf(term.log, "Parked before a recovery or a restore: %d. No release applies those: skip or retry them.\n", n)
				delete(all.Parked, api.NeedsVerdict)
			}
			if len(all.Parked) > 0 { // a receiver's list does not show which those are
				fmt.Fprintln(term.log, "Parked mail that a second recovery has made its sender forget is counted here, "+
					"but stays parked. See `keelhaul parked` after the release.")
			}
			if err := term.print(all, func(w io.Writer) {
				fmt.Fprintln(w, map[bool]string{true: "Released. What was parked for this is applied within seconds:", false: "A release applies what is parked for this:"}[yes])
				all.writeCounts(w, order.Traced)
			}); err != nil || yes {
				return err
			}
			return usagef("nothing was released; run it again with --history %s --yes", all.History)
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "release it")
	cmd.Flags().StringVar(&order.History, "history", "", "release only the list of the history that has this `id`")
	cmd.Flags().BoolVar(&order.Traced, "traced", false, "take traced mail off the list too; if that is sent again, it is applied again")
	return cmd
}
