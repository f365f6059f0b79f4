package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

func schemaCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schema",
		Short: "List or retire the schemas that releases were admitted with",
		Long: `The cluster records the schema of each state, message, collection and request, and
refuses a new release that could not read one of them. It also records the JSON
of each body and reply of clients, and refuses a release that would give another
meaning to what that leaves out. To ask before a deploy, run the program's own
"schema check".`,
	}
	cmd.AddCommand(schemaListCommand(conn, term), schemaForgetCommand(conn, term))
	return cmd
}

func schemaListCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show the recorded schemas. With --json, print a file for `schema check --file`",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			record, err := schemas(cmd.Context(), conn, http.MethodGet, "/v1/schemas", nil)
			if err != nil {
				return err
			}
			return term.print(record, func(w io.Writer) {
				row(w, "SCHEMA", "FIRST BUILD", "FIELDS")
				for _, e := range record.Schemas {
					if !e.ReadOnly {
						row(w, escapeControls(e.Name()), escapeControls(e.Build), escapeControls(e.Fields))
					}
				}
				for _, f := range record.Clients {
					row(w, escapeControls(f.Name()), escapeControls(f.Build), escapeControls(f.Fields))
				}
			})
		},
	}
}

// returnsWithin is how long a running node takes to put a schema of its own back.
const returnsWithin = time.Second

func schemaForgetCommand(conn *connection, term *terminal) *cobra.Command {
	var request api.Forget
	cmd := &cobra.Command{
		Use:   "forget SCHEMA",
		Short: "Retire a schema, so that later releases need not be able to read it",
		Long: `Forget takes a schema out of the record. That lets a release drop its actor.Convert or
actor.Dropped. It changes no value: if one has the schema, and its host cannot
read it, it waits. So it is refused if a sample finds such a value.

Nothing can show whether the form of a body or a reply is still in use. Forget
one only if no client has it, and no id of its time will be sent again.`,
		Example: "  keelhaul schema forget shipment/message/customs_fee@5e2f91ac",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			request.Schema = args[0]
			if _, err := schemas(ctx, conn, http.MethodPost, "/v1/schemas/forget", request); err != nil {
				return err
			}
			wake.After(ctx, returnsWithin)
			record, err := schemas(ctx, conn, http.MethodGet, "/v1/schemas", nil)
			if err != nil {
				return err
			} else if build, has := record.BuildOf(request.Schema); has {
				return fmt.Errorf("a node with build %s still writes %s, and has recorded it again; finish the deploy first", build, request.Schema)
			}
			return term.print(map[string]string{"forgotten": request.Schema}, func(w io.Writer) { fmt.Fprintf(w, "Forgot %s.\n", request.Schema) })
		},
	}
	cmd.Flags().BoolVar(&request.Force, "force", false, "retire it although stored values have it")
	return cmd
}

func schemas(ctx context.Context, conn *connection, method, path string, request any) (record gate.Record, err error) {
	ctx, cancel := context.WithTimeout(ctx, conn.timeout)
	defer cancel()
	err = conn.call(ctx, method, path, request, &record)
	return record, err
}
