package program

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func someFlags(args ...string) (*pflag.FlagSet, func() string) {
	cmd := new(cobra.Command)
	flags := cmd.Flags()
	name, join, json := flags.String("name", "default", ""), flags.StringSlice("join", nil, ""), flags.Bool("log-json", false, "")
	AddConfigFlag(flags)
	ReadAsTyped(cmd, args)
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
		{"", "", "log-json: perhaps", `line 1: --log-json "perhaps" must be true or false`},
		{"", "", "\ufeff---\r\nname: a \r\nlog-json: On\r\n---\r\n", "a [] true"},
		{"", "", "\xff\xfen\x00a\x00m\x00e\x00:\x00 \x00w\x00", "w [] false"},
		{"", "", "# nothing yet\n", "default [] false"},
		{"", "", "<<: {name: a, join: [a:1], log-json: true}\nname: b\njoin: [b:2]", "b [b:2] true"},
		{"", "", "<<: [&one {name: first, <<: *one}, {name: second, log-json: true}]", "first [] true"},
		{"", "", "name: ~\njoin: []", " [] false"},
		{"", "", "name: &me a\njoin: [*me]", "a [a] false"},
		{"", "", "join: |\n  a:1\n  b:2\n", "default [a:1 b:2] false"},
		{"", "KEELHAUL_JOIN=a:1, b:2\r\nc:3\r", "", "default [a:1 b:2 c:3] false"},
		{"", "KEELHAUL_LOG_JSON=no\r", "log-json: yes", "default [] false"},
		{"", "KEELHAUL_NAME=", "name: file", "file [] false"},
		{"", "", "name: a\n---\nlog-json: true", "line 2: a second document"},
		{"", "", "name: a\nname: b", "line 2: name is already set, on line 1"},
		{"", "", "LOG_JSON: true", "write log-json"},
		{"", "", "name=a", `like "name: value"`},
		{"", "", "name: !ENV HOST", "the tag !ENV"},
		{"", "", "name: ${HOST}", "a variable that nothing has filled in"},
		{"", "KEELHAUL_NAME=a\r", "", "a line end"},
		{"", `KEELHAUL_JOIN="a:1,b:2"`, "", "has quotes"},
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

func TestKubernetesVariablesAreNoSettings(t *testing.T) {
	for _, entry := range strings.Fields(`PORT=tcp://[fd00::1]:7700 PORT_7700_TCP_ADDR=fd00::1 SERVICE_HOST=fd00::1 SERVICE_PORT=7700
		SERVICE_PORT_API=7700 ADMIN_PORT=81 ZOME=a`) {
		name, value, _ := strings.Cut(entry, "=")
		t.Setenv(variablePrefix+name, value)
	}
	flags, _ := someFlags()
	port, adminPort, host := flags.Int("port", 80, ""), flags.Int("admin-port", 0, ""), flags.String("service-host", "payments", "")
	if err := Settle(flags); err != nil || *port != 80 || *adminPort != 81 || *host != "payments" {
		t.Errorf("got %d, %d, %s, %v", *port, *adminPort, *host, err)
	}
}

func FuzzSettings(f *testing.F) {
	f.Add([]byte("name: &a n1\njoin: [*a, {}]\n"))
	f.Fuzz(func(_ *testing.T, text []byte) {
		flags, _ := someFlags()
		_ = settleFrom(flags, text)
	})
}
