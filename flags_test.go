package keelhaul

import (
	"flag"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestBugAFlagThatKeelhaulHasIsRefused(t *testing.T) {
	app := App{Flags: new(flag.FlagSet)}
	app.Flags.String("zone", "domestic", "for the tariffs")
	for cmd, args := range map[*cobra.Command][]string{
		app.serveCommand(): {"--name=n1", "--data=" + t.TempDir(), "--listen=nowhere", "--http=nowhere", "--zone=eu"},
		app.devCommand():   {"--nodes=0", "--zone=eu"},
	} {
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "--zone has the name") {
			t.Errorf("%s ends with %v", cmd.Name(), err)
		}
	}
}

func TestBugDevPassesFlagsOnAsTheyWereGiven(t *testing.T) {
	app := App{Flags: new(flag.FlagSet)}
	app.Flags.Func("bar", "", func(string) error { return nil })
	app.Flags.BoolFunc("dry-run", "", func(string) error { return nil })
	flags, got := pflag.NewFlagSet("dev", pflag.ContinueOnError), []string{}
	if err := app.addOwnFlags(flags, func(name, text string) { got = append(got, name+"="+text) }); err != nil {
		t.Fatal(err)
	}
	if err := flags.Parse([]string{"--bar", "XA", "--dry-run", "--bar=XB"}); err != nil || !slices.Equal(got, []string{"bar=XA", "dry-run=true", "bar=XB"}) {
		t.Errorf("the nodes would get %q; %v", got, err)
	}
	if !app.Flags.Parsed() {
		t.Error("the program's flags do not count as parsed")
	}
}
