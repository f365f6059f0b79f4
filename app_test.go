package keelhaul

import (
	"flag"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/node/commands"
)

func TestAFlagThatKeelhaulHasIsRefused(t *testing.T) {
	app := App{Flags: new(flag.FlagSet)}
	app.Flags.String("zone", "domestic", "for the tariffs")
	all := app.commands()
	dev, serve := all[0], all[1]
	for cmd, args := range map[*cobra.Command][]string{
		serve: {"--name=n1", "--data=" + t.TempDir(), "--listen=nowhere", "--http=nowhere", "--zone=eu"},
		dev:   {"--nodes=0", "--zone=eu"},
	} {
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "--zone has the name") {
			t.Errorf("%s ends with %v", cmd.Name(), err)
		}
	}
}

func TestDevPassesFlagsOnAsTheyWereGiven(t *testing.T) {
	app := App{Flags: new(flag.FlagSet)}
	app.Flags.Func("bar", "", func(string) error { return nil })
	app.Flags.BoolFunc("dry-run", "", func(string) error { return nil })
	flags, got := pflag.NewFlagSet("dev", pflag.ContinueOnError), []string{}
	if err := commands.AddOwnFlags(app.Flags, flags, func(name, text string) { got = append(got, name+"="+text) }); err != nil {
		t.Fatal(err)
	}
	if err := flags.Parse([]string{"--bar", "XA", "--dry-run", "--bar=XB"}); err != nil || !slices.Equal(got, []string{"bar=XA", "dry-run=true", "bar=XB"}) {
		t.Errorf("the nodes would get %q; %v", got, err)
	}
	if !app.Flags.Parsed() {
		t.Error("the program's flags do not count as parsed")
	}
}

// A look at a zone would prove nothing here, since Go falls back on the machine's and the toolchain's.
func TestEveryProgramCarriesTheTimeZones(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !slices.Contains(strings.Fields(string(linked)), "time/tzdata") {
		t.Errorf("time/tzdata is not linked in: %v", err)
	}
}

// The chart passes the pod's label, which a cluster may fail to set.
func TestAnEmptyZoneIsRefused(t *testing.T) {
	cmd, _ := App{}.serveCommand()
	cmd.SetArgs([]string{"--name=n1", "--data=" + t.TempDir(), "--listen=nowhere", "--http=nowhere", "--zone="})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "--zone is empty") {
		t.Errorf("serve ends with %v", err)
	}
}
