package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

func keysCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Make a cluster's keys, and rotate them",
		Long: `These commands change only a folder on this machine. You copy its cluster.key and
tokens.json to each node, which takes them up within a second. See docs/security.md.`,
	}
	cmd.AddCommand(newKeysCommand(term), checkKeysCommand(conn, term), rotateKeysCommand(conn, term))
	return cmd
}

// completeFolder offers folders for a command's first argument.
func completeFolder(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return nil, cobra.ShellCompDirectiveFilterDirs
}

func newKeysCommand(term *terminal) *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:               "new DIR",
		Short:             "Make everything that a new cluster needs",
		Annotations:       map[string]string{offline: "yes"},
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFolder,
		RunE: func(_ *cobra.Command, args []string) error {
			folder := keys.Folder(args[0])
			if err := folder.Create(hosts...); err != nil {
				return err
			}
			cluster, tokens := folder.Path(keys.ClusterFile), folder.Path(keys.TokensFile)
			ca, admin := folder.Path(keys.CAFile), folder.Path(keys.AdminTokenFile)
			return term.print(map[string]string{"cluster_key": cluster, "tokens": tokens, "ca": ca, "admin_token": admin}, func(w io.Writer) {
				row(w, cluster, "for every node; secret")
				row(w, tokens, "for every node")
				row(w, ca, "for every client")
				row(w, admin, "for you; secret")
				fmt.Fprintf(w, "\nStart each node with --keys and a folder that holds the first two. Then:\n"+
					"  export KEELHAUL_CA=%s KEELHAUL_TOKEN_FILE=%s\n  keelhaul --url https://NODE:7700 init --nodes 3\n", ca, admin)
			})
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "the `domains`, addresses and ranges that nodes may have (default: private addresses, and names in internal, local and svc)")
	return cmd
}

func checkKeysCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:               "check DIR",
		Short:             "Ask every node whether it has this folder's keys and tokens",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFolder,
		RunE: func(cmd *cobra.Command, args []string) error {
			nodes, _, err := surveyKeys(cmd.Context(), conn, keys.Folder(args[0]))
			if nodes == nil {
				return err
			}
			return errors.Join(term.print(nodes, func(w io.Writer) {
				row(w, "NODE", "KEYS")
				for _, n := range nodes {
					row(w, n.Name, n.Verdict)
				}
			}), nodes.err(), err)
		},
	}
}

var afterStep = map[keys.Step]string{
	keys.Accepted: "New keys exist, and are not used yet.\nCopy cluster.key to every node, and ca.crt to every client. Then rotate again.",
	keys.Used:     "The new keys are to be used, and the old ones still accepted.\nCopy cluster.key to every node. Then rotate again.",
	keys.Done:     "The old keys are gone.\nCopy cluster.key to every node, and ca.crt to every client.",
}

func rotateKeysCommand(conn *connection, term *terminal) *cobra.Command {
	var unchecked bool
	var gone, hosts []string
	cmd := &cobra.Command{
		Use:   "rotate DIR",
		Short: "Take the next of three steps to new keys",
		Long: `Rotate replaces the cluster's keys in three steps: accept the new, use the new,
drop the old. Nodes that are two steps apart cannot talk, so it first makes sure
that every node has the last step's files. Tokens are not affected.

Nodes that a forced recovery gave up stop only when they meet the cluster, which new
keys rule out. So it also refuses until you have said that their folders are gone.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFolder,
		RunE: func(cmd *cobra.Command, args []string) error {
			folder := keys.Folder(args[0])
			step, err := folder.RotateIf(func(again bool) error {
				if unchecked {
					return nil
				}
				nodes, cluster, err := surveyKeys(cmd.Context(), conn, folder)
				if err := folder.NextCovers(nodes.certificates(), hosts); err != nil {
					return fmt.Errorf("nothing was changed: %w", err)
				}
				if again && len(nodes) > 0 {
					return nil // a node may have refused the last files, and be down for that
				}
				if err = errors.Join(err, nodes.err()); err == nil {
					err = needGivenUpListed(cmd.Context(), conn, cluster)
				}
				if err != nil {
					return fmt.Errorf("nothing was changed (--unchecked would go ahead): %w", err)
				}
				return needGone(folder, cluster, gone)
			}, hosts...)
			if err != nil {
				return err
			}
			return term.print(map[string]any{"step": step, "steps": keys.Done}, func(w io.Writer) {
				fmt.Fprintf(w, "Step %d of %d. %s\n", step, keys.Done, afterStep[step])
			})
		},
	}
	cmd.Flags().BoolVar(&unchecked, "unchecked", false, "ask no node, as when one is down and will get the files before it starts")
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "the `domains`, addresses and ranges that nodes may have under the new keys (default: as under the old, if those have limits)")
	cmd.Flags().StringSliceVar(&gone, "gone", nil, "the `ids` of given-up nodes whose data folders are emptied or lost for good")
	return cmd
}

// givenUpVersion is spoken by the nodes that list the given-up disks.
const givenUpVersion = 12

// viewerSpeaks reports whether the node that gave a view knows a cluster version.
func viewerSpeaks(cluster api.Cluster, version uint32) bool {
	return slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.Name == cluster.Node && n.Speaks >= version })
}

// needGivenUpListed fails if the view is an earlier release's, and a recovery may have given up disks.
// Such a recovery restarts the directory, which that release shows only in a metric.
func needGivenUpListed(ctx context.Context, conn *connection, cluster api.Cluster) error {
	if !cluster.Initialized || viewerSpeaks(cluster, givenUpVersion) {
		return nil
	}
	var metrics plainText
	if err := conn.get(ctx, "/metrics", &metrics); err != nil {
		return fmt.Errorf("node %s runs an earlier release, which tells of forced recoveries only at /metrics: %w", cluster.Node, err)
	}
	_, rest, _ := strings.Cut(string(metrics), "\nkeelhaul_cluster_table_version ")
	var version float64
	if _, err := fmt.Sscan(rest, &version); err != nil || placement.RestartOf(uint64(version)) != 0 {
		return fmt.Errorf("node %s runs an earlier release, and cannot say which nodes a forced recovery gave up; ask an upgraded node with --url", cluster.Node)
	}
	return nil
}

// needGone fails unless the operator has said of each disk, now or at an earlier step, that it cannot start again.
func needGone(folder keys.Folder, cluster api.Cluster, said []string) error {
	known, err := folder.Gone()
	if err != nil {
		return err
	}
	var names, ids []string
	for _, disk := range cluster.GivenUp {
		if !slices.Contains(known, disk.ID) {
			names, ids = append(names, disk.Name), append(ids, disk.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	} else if slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(said, id) }) {
		var spared string
		for _, n := range cluster.Nodes {
			if slices.Contains(names, n.Name) && !slices.Contains(ids, n.ID) {
				spared += fmt.Sprintf("\nThe present %s is another node, with the id %s: do not empty its folder.", n.Name, n.ID)
			}
		}
		return fmt.Errorf("nothing was changed: a forced recovery gave up the data folders that %s had then. With the old keys they could never learn of that, "+
			"and would serve and make calls if they started. Once those old folders are emptied or lost for good, rotate with --gone %s%s",
			strings.Join(names, ", "), strings.Join(ids, ","), spared)
	}
	return folder.SetGone(append(known, ids...))
}

// nodeKeys is how one node's keys compare with a folder's.
type nodeKeys struct {
	Name    string `json:"name"`
	Current bool   `json:"current"`
	Verdict string `json:"verdict"`
	served  []*x509.Certificate
}

type keysSurvey []nodeKeys

func (s keysSurvey) err() error {
	for _, n := range s {
		if !n.Current {
			return fmt.Errorf("node %s: %s", n.Name, n.Verdict)
		}
	}
	return nil
}

func (s keysSurvey) certificates() (all []*x509.Certificate) {
	for _, n := range s {
		all = append(all, n.served...)
	}
	return all
}

// surveyKeys returns a survey together with an error if it may lack a node.
func surveyKeys(ctx context.Context, conn *connection, folder keys.Folder) (keysSurvey, api.Cluster, error) {
	want, err := folder.Fingerprint()
	if err != nil {
		return nil, api.Cluster{}, err
	}
	cluster, err := conn.view(ctx)
	if err != nil {
		return nil, api.Cluster{}, err
	}
	answers := askForKeys(ctx, conn, cluster.Nodes)
	survey := make(keysSurvey, len(cluster.Nodes))
	for i, n := range cluster.Nodes {
		var has []string
		var served []*x509.Certificate
		for _, a := range answers {
			if a.err == nil && a.Node == n.Name && a.Cluster == cluster.ID {
				has, served = append(has, a.Fingerprint), append(served, a.served...)
			}
		}
		switch own := answers[i]; {
		case len(has) == 0 && own.err != nil:
			survey[i] = nodeKeys{n.Name, false, "unknown: " + own.err.Error(), served}
		case len(has) == 0:
			survey[i] = nodeKeys{n.Name, false, fmt.Sprintf("unknown: another node, %s, answered at %s; give every node's own address in --url", own.Node, n.URL), served}
		case slices.ContainsFunc(has, func(fingerprint string) bool { return fingerprint != want }):
			survey[i] = nodeKeys{n.Name, false, "not these; copy cluster.key and tokens.json to it", served}
		default:
			survey[i] = nodeKeys{n.Name, true, "current", served}
		}
	}
	if cluster.Initialized && !cluster.InMajority || !cluster.Initialized && cluster.Awaited != "" {
		return survey, cluster, fmt.Errorf("node %s is not with a majority of its cluster, and may not know every node; ask another with --url", cluster.Node)
	}
	return survey, cluster, nil
}

// keysAnswer speaks for the node that it names, whichever was meant: an address may be a load balancer's, or reused.
type keysAnswer struct {
	api.Keys
	served []*x509.Certificate
	err    error
}

// askForKeys returns the answer at each node's URL, in order, and then those at the other addresses of --url.
func askForKeys(ctx context.Context, conn *connection, nodes []api.Node) []keysAnswer {
	var urls []string
	uses := map[string]int{}
	for _, n := range nodes {
		urls = append(urls, n.URL)
		uses[n.URL]++
	}
	for _, url := range conn.urls {
		if uses[url] == 0 {
			urls = append(urls, url)
		}
	}
	answers := make([]keysAnswer, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			a := &answers[i]
			ctx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
				if secure, ok := got.Conn.(*tls.Conn); ok {
					a.served = secure.ConnectionState().PeerCertificates
				}
			}})
			if a.err = conn.callNode(ctx, http.MethodGet, url, "/v1/keys", nil, &a.Keys); a.err != nil || a.Node != "" {
				return
			}
			// An earlier release names itself only in another answer. That is the same node's if the address is one node's own.
			if uses[url] != 1 {
				a.err = fmt.Errorf("the node that answered at %s runs an earlier release, and does not say which it is", url)
				return
			}
			var self api.Standing
			a.err = conn.callNode(ctx, http.MethodGet, url, "/v1/cluster?brief=true", nil, &self)
			a.Node, a.Cluster = self.Node, self.ID
		})
	}
	asking.Wait()
	return answers
}
