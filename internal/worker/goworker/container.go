package goworker

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// ownContainer is the folder of this process's control group, or empty if it has none of version 2.
func ownContainer() string {
	path := field("/proc/self/cgroup", "0::")
	if path == "" {
		return ""
	}
	return filepath.Join("/sys/fs/cgroup", path)
}

// nearlyFull reports whether a control group is within an eighth of its limit on memory, not
// counting cached files. At the limit, Kubernetes and systemd end the node with its worker.
func nearlyFull(container string) bool {
	if container == "" {
		return false
	}
	limit, err := strconv.ParseInt(field(container+"/memory.max", ""), 10, 64) // "max" for none
	used, _ := strconv.ParseInt(field(container+"/memory.stat", "anon "), 10, 64)
	return err == nil && used > limit-limit/8
}

// field is the rest of a file's first line with that prefix, or empty.
func field(file, prefix string) string {
	text, _ := os.ReadFile(file)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			return strings.TrimSpace(rest)
		}
	}
	return ""
}
