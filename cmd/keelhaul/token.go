package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

const copyTokens = "It takes effect once tokens.json is on the nodes; 'keelhaul keys check' tells."

func tokenCommand(term *terminal) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Add, list and revoke the API's tokens",
		Long: `These commands change only tokens.json in a folder of keys on this machine. You
copy it to each node, which takes it up within a second. See docs/security.md.`,
	}
	for _, sub := range []*cobra.Command{addTokenCommand(term), listTokensCommand(term), revokeTokenCommand(term)} {
		sub.ValidArgsFunction = completeFolder
		cmd.AddCommand(sub)
	}
	return cmd
}

func addTokenCommand(term *terminal) *cobra.Command {
	var roles, types, messages, prefixes []string
	var life time.Duration
	cmd := &cobra.Command{
		Use:     "add DIR NAME --role ROLE",
		Short:   "Make a token and print it, this once",
		Example: "  keelhaul token add keys carrier --role send --type shipment --message carrier_event --key-prefix MAEU > carrier.token",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("type") && len(types) == 0 {
				return usagef("--type is empty; name an actor type, or leave the flag out to grant all")
			} else if cmd.Flags().Changed("message") && len(messages) == 0 {
				return usagef("--message is empty; name a message, or leave the flag out to grant all")
			}
			grant := api.Grant{Name: args[1], Types: types, Messages: messages, KeyPrefixes: prefixes}
			for _, role := range roles {
				grant.Roles = append(grant.Roles, api.Role(role))
			}
			var expires time.Time
			if cmd.Flags().Changed("expires-in") && life <= 0 {
				return usagef("--expires-in must be more than zero; leave the flag out for a token that lasts until revoked")
			} else if life > 0 {
				expires = time.Now().Add(life)
			}
			token, err := keys.Folder(args[0]).AddToken(grant, expires)
			if err != nil {
				return err
			}
			fmt.Fprintln(term.log, "Added", grant.Name+".", copyTokens)
			return term.print(map[string]string{"name": grant.Name, "token": token}, func(w io.Writer) { fmt.Fprintln(w, token) })
		},
	}
	cmd.Flags().StringSliceVar(&roles, "role", nil, "read, send, erase, metrics, several with commas, or admin")
	cmd.Flags().StringSliceVar(&types, "type", nil, "the only actor types that it may reach (default: all)")
	cmd.Flags().StringSliceVar(&messages, "message", nil, "the only messages that it may send (default: all that are open to clients)")
	cmd.Flags().StringArrayVar(&prefixes, "key-prefix", nil, "it may reach only actors whose keys begin so; repeat the flag for several (default: all)")
	cmd.Flags().DurationVar(&life, "expires-in", 0, "how long it lasts (default: until revoked)")
	_ = cmd.MarkFlagRequired("role")
	_ = cmd.RegisterFlagCompletionFunc("role", cobra.FixedCompletions([]string{"read", "send", "erase", "metrics", "admin"}, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func listTokensCommand(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "list DIR",
		Short: "Show what each token may do",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			tokens, err := keys.Folder(args[0]).Tokens()
			if err != nil {
				return err
			}
			return term.print(tokens, func(w io.Writer) {
				row(w, "NAME", "ROLES", "TYPES", "EXPIRES", "MESSAGES", "KEY PREFIXES")
				for _, t := range tokens {
					expires := "never"
					if !t.Expires.IsZero() {
						expires = t.Expires.Format(time.RFC3339)
					}
					var prefixes []string
					for _, p := range t.KeyPrefixes {
						prefixes = append(prefixes, strconv.Quote(p))
					}
					row(w, t.Name, strings.Trim(fmt.Sprint(t.Roles), "[]"), orAll(t.Types), expires, orAll(t.Messages), orAll(prefixes))
				}
			})
		},
	}
}

func orAll(limit []string) string { return cmp.Or(strings.Join(limit, " "), "all") }

func revokeTokenCommand(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke DIR NAME",
		Short: "Remove a token",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := keys.Folder(args[0]).RevokeToken(args[1]); err != nil {
				return err
			}
			return term.print(map[string]string{"revoked": args[1]}, func(w io.Writer) { fmt.Fprintln(w, "Revoked", args[1]+".", copyTokens) })
		},
	}
}
