package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/bulk"
)

var (
	layoutFlags = []string{"key-field", "id-field", "id"}
	csvFlags    = []string{"skip", "rename", "ignore", "as", "decimal", "spaces", "one-header"}
)

// importJob is one run of the command import.
type importJob struct {
	*bulkJob
	layout  bulk.Layout
	dialect bulk.Dialect
}

func importCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import [TYPE MESSAGE] [FILE]",
		Short: "Send a message for each line of a file",
		Long: `Import reads CSV or JSON Lines, which may be gzipped, from FILE or standard input.
Each row or line is the body of a MESSAGE. Without TYPE and MESSAGE, each line is
{"type", "key", "message", "id", "body"}.

An actor gets its messages in the file's order. Every bad line is named. In CSV
no row below one is sent, unless --one-header says that it is not the header of
another file. To resume, run the command again: ids keep anything from counting
twice, even if lines have been added, moved or mended.`,
		Example: `  keelhaul import shipment customs_fee fees.csv --key-field shipment --id-field invoice
  keelhaul import shipment set_manifest boxes.jsonl --key-field box --id first-load`,
		Args: cobra.MaximumNArgs(3),
	}
	j, flags := &importJob{bulkJob: newSendingJob(conn, term, cmd)}, cmd.Flags()
	flags.StringVar(&j.layout.Key, "key-field", "", "the column, `field` or JSON Pointer that has the actor's key")
	flags.StringSliceVar(&j.layout.IDFields, "id-field", nil, "the `field` that has the message's id, or several that make one")
	flags.StringVar(&j.layout.ID, "id", "", "the id of every message, if no actor gets two; with --id-field, the start of each")
	flags.BoolVar(&j.anyOrder, "any-order", false, "give up each actor's order, which is far faster if one has many lines")
	flags.IntVar(&j.dialect.Skip, "skip", 0, "CSV: how many lines are above the header")
	flags.StringToStringVar(&j.dialect.Rename, "rename", nil, "CSV: `COLUMN=FIELD` for a column that is not named as its field")
	flags.StringSliceVar(&j.dialect.Ignore, "ignore", nil, "CSV: the `columns` to leave out, and the fields that are to have their defaults")
	flags.StringToStringVar(&j.dialect.As, "as", nil, "CSV: `COLUMN=text` or COLUMN=json, for a field that takes any JSON, or text that is to be sent unchecked")
	flags.StringVar(&j.dialect.Decimal, "decimal", "", "CSV: the decimal `mark`, point or comma")
	flags.StringVar(&j.dialect.Spaces, "spaces", "", "CSV: `trim` or keep the spaces around a text")
	flags.BoolVar(&j.dialect.OneHeader, "one-header", false, "CSV: no files were joined, so go on below a bad line, or a row of column names")
	cmd.RunE = j.run
	return cmd
}

func (j *importJob) run(cmd *cobra.Command, args []string) error {
	ctx, name, bodies, d := cmd.Context(), "-", len(args) >= 2, j.dialect
	if len(args)%2 == 1 {
		name = args[len(args)-1]
	}
	var err error
	switch given := cmd.Flags().Changed; {
	case !slices.Contains([]string{"", "point", "comma"}, d.Decimal), !slices.Contains([]string{"", "trim", "keep"}, d.Spaces), d.Skip < 0,
		slices.ContainsFunc(slices.Collect(maps.Values(d.As)), func(as string) bool { return as != "text" && as != "json" }):
		return usagef("--decimal takes point or comma, --spaces trim or keep, --as COLUMN=text or COLUMN=json, and --skip a count")
	case given("id") && j.layout.ID == "", given("id-field") && len(j.layout.IDFields) == 0, slices.Contains(j.layout.IDFields, ""):
		return usagef("--id or --id-field is empty") // as from an unset variable, which would give every message another id
	case bodies:
		err = j.completeLayout(ctx, args[0], args[1])
	case slices.ContainsFunc(layoutFlags, given):
		return usagef("--key-field, --id-field and --id need a TYPE and a MESSAGE")
	default:
		err = j.conn.read(ctx, "/healthz", nil, 0)
	}
	if err != nil {
		return err
	}

	input := j.term.in
	if name != "-" {
		opened, err := os.Open(name)
		if err != nil {
			return err
		}
		defer opened.Close()
		input = opened
	}
	var again func() io.Reader
	if info := plainFile(input); info != nil {
		file := input.(*os.File)
		start, err := file.Seek(0, io.SeekCurrent)
		if err != nil {
			return err
		}
		again = func() io.Reader { return j.watched(ctx, io.NewSectionReader(file, start, info.Size()-start)) }
	}
	switch file, err := bulk.Open(name, j.watched(ctx, input), again); {
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	case file.IsCSV() && bodies:
		return j.send(ctx, file.Rows(&j.layout, d))
	case file.IsCSV():
		return usagef("%s is not JSON Lines, and CSV needs a TYPE and a MESSAGE", name)
	case slices.ContainsFunc(csvFlags, cmd.Flags().Changed):
		return usagef("%s is JSON Lines, and the flags %q are for CSV", name, csvFlags)
	case bodies:
		return j.send(ctx, file.Bodies(&j.layout))
	default:
		return j.send(ctx, file.Sends())
	}
}

// completeLayout adds what the cluster knows of the message.
func (j *importJob) completeLayout(ctx context.Context, actorType, message string) error {
	l := &j.layout
	var declared api.Webhook
	if message == api.EraseMessage {
		return usagef("use keelhaul erase")
	} else if err := j.conn.get(ctx, api.WebhookPath(actorType, message), &declared); err != nil {
		return err
	}
	l.Type, l.Message, l.Key, l.Declared = actorType, message, cmp.Or(l.Key, declared.KeyFrom), declared
	if l.Key == "" {
		return usagef("say which field has the actor's key, with --key-field")
	} else if l.ID == "" && len(l.IDFields) == 0 {
		if l.IDFields = []string{declared.IDFrom}; declared.IDFrom == "" {
			return usagef("say what names a message, so that a second run repeats none: --id-field FIELD, or --id NAME if the file has one line for each actor")
		}
	}
	var openAPI struct {
		Components struct{ Schemas map[string]json.RawMessage }
	}
	if err := j.conn.get(ctx, "/openapi.json", &openAPI); err != nil {
		return err
	} else if err := json.Unmarshal(openAPI.Components.Schemas[actorType+".Message."+message], &l.Schema); err != nil {
		return fmt.Errorf("/openapi.json does not describe %s; is a deploy under way? (%w)", message, err)
	} else if earlier := openAPI.Components.Schemas[actorType+".Earlier."+message]; earlier != nil {
		return json.Unmarshal(earlier, &struct{ AnyOf any }{&l.Earlier})
	}
	return nil
}

// watched moves the bar as a file is read. Any other input may block, and so its reads end with ctx.
func (j *importJob) watched(ctx context.Context, input io.Reader) io.Reader {
	if info := plainFile(input); info != nil {
		return io.TeeReader(input, &byteCount{meter: j.meter, of: max(info.Size(), 1)})
	}
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(w, input)
		w.CloseWithError(err)
	}()
	return r
}

// plainFile describes a stream if that is a regular file, and returns nil otherwise.
func plainFile(stream any) os.FileInfo {
	if file, ok := stream.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info
		}
	}
	return nil
}

type byteCount struct {
	meter    *bulk.Meter
	read, of int64
}

func (b *byteCount) Write(p []byte) (int, error) {
	b.read += int64(len(p))
	b.meter.Reach(float64(b.read) / float64(b.of))
	return len(p), nil
}
