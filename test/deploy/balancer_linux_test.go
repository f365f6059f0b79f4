package deploy_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheCertificateHasEveryNameOfTheService(t *testing.T) {
	line := strings.Join(kubernetes(machine{T: t}).args, " ")
	names := strings.Split(regexp.MustCompile(`--api-hosts=(\S+)`).FindStringSubmatch(line)[1], ",")
	for _, name := range []string{"parcelwise", "parcelwise.default", "parcelwise.default.svc", "parcelwise.default.svc.cluster.local"} {
		if !slices.Contains(names, name) {
			t.Errorf("%v lacks %s", names, name)
		}
	}
}
