package program

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func someFlags() (*pflag.FlagSet, func() string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	name, join, json := flags.String("name", "default", ""), flags.StringSlice("join", nil, ""), flags.Bool("log-json", false, "")
	AddConfigFlag(flags)
	return flags, func() string { return fmt.Sprintln(*name, *join, *json) }
}

func TestSettle(t *testing.T) {
	for _, c := range []struct{ args, variable, file, want string }{
		{"", "", "", "default [] false"},
		{"", "", "name: 007\njoin: [a:1, b:2]\nlog-json: true", "007 [a:1 b:2] true"},
		{"", "KEELHAUL_JOIN=c:3,d:4", "join: [a:1]", "default [c:3 d:4] false"},
		{"--name flag", "KEELHAUL_NAME=variable", "name: file", "flag [] false"},
		{"--log-json=false", "", "log-json: true", "default [] false"},
		{"", "KEELHAUL_LOG_JSON=perhaps", "", "$KEELHAUL_LOG_JSON"},
		{"", "", "name: a\nnmae: b", `line 2: there is no setting "nmae"`},
		{"", "", "name: [a, b]", "name takes a plain value"},
		{"", "", "log-json: perhaps", "line 1: invalid argument"},
		{"--config /nowhere", "", "", "no such file"},
	} {
		t.Run(c.want, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "settings.yaml")
			if err := os.WriteFile(file, []byte(c.file), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("KEELHAUL_CONFIG", file)
			if name, value, ok := strings.Cut(c.variable, "="); ok {
				t.Setenv(name, value)
			}
			flags, values := someFlags()
			_ = flags.Parse(strings.Fields(c.args))
			if err := Settle(flags); err == nil && values() != c.want+"\n" || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %s %v", values(), err)
			}
		})
	}
}

func FuzzSettings(f *testing.F) {
	f.Add([]byte("name: &a n1\njoin: [*a, {}]\n"))
	f.Fuzz(func(_ *testing.T, text []byte) {
		flags, _ := someFlags()
		_ = settleFrom(flags, text)
	})
}
