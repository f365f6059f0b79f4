package program

import (
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
)

const variablePrefix = "KEELHAUL_"

// variable is the environment variable of a flag.
func variable(flag string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// FromEnvironment gives those of the named flags that the command line left out their variables' values.
// An empty variable counts as unset.
func FromEnvironment(flags *pflag.FlagSet, names ...string) (err error) {
	for _, name := range names {
		if value := os.Getenv(variable(name)); value != "" && !flags.Changed(name) && !isServiceLink(variable(name)) {
			if bad := flags.Set(name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("$%s: %w", variable(name), reworded(bad)))
			}
		}
	}
	return err
}

var serviceLink = regexp.MustCompile(`^(.+?)_(SERVICE_HOST|SERVICE_PORT(_.+)?|PORT(_\d+_.+)?)$`)

// isServiceLink reports whether Kubernetes has set a variable, as it does for each service in a pod's namespace.
// A service named keelhaul gives KEELHAUL_PORT=tcp://10.0.0.1:7700, which is not for a program's --port.
func isServiceLink(name string) bool {
	parts := serviceLink.FindStringSubmatch(name)
	if parts == nil {
		return false
	}
	service := parts[1]
	_, address, _ := strings.Cut(os.Getenv(service+"_PORT"), "://")
	return address == net.JoinHostPort(os.Getenv(service+"_SERVICE_HOST"), os.Getenv(service+"_SERVICE_PORT"))
}

func namesOf(flags *pflag.FlagSet) (names []string) {
	flags.VisitAll(func(f *pflag.Flag) { names = append(names, f.Name) })
	return names
}
