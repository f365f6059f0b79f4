package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
)

// An isolated cluster is a star. Node i is 10.0.i.2 (running on into 10.1) in a namespace of its own,
// wired to a hub that routes between the nodes. Faults are nftables rules on
// what the hub forwards, so the sender learns nothing: the packets just vanish.
// Clients live in the hub itself, and their packets are not forwarded.

// CanIsolate returns nil if clusters can be isolated here, and else what is missing.
func CanIsolate() error {
	c := &Cluster{}
	defer c.Close()
	return c.buildHub()
}

func (c *Cluster) buildHub() (err error) {
	if c.hub, err = newNamespace(); err != nil {
		return fmt.Errorf("network namespaces need root on Linux: %w", err)
	}
	for _, tool := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("dropping packets needs iproute2 and nftables: %w", err)
		}
	}
	err = c.hub.do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) })
	if err != nil {
		return err
	}
	return c.nft("table ip faults { chain forward { type filter hook forward priority 0; }; }")
}

func (c *Cluster) isolate(n *Node, number int) (err error) {
	if n.namespace, err = newNamespace(); err != nil {
		return err
	}
	if number == 1 && n.tmpfs == nil {
		if err := n.ownDisk(); err != nil {
			return err
		}
	}
	n.ip = net.IPv4(10, byte(number>>8), byte(number), 2)
	gateway := net.IPv4(10, byte(number>>8), byte(number), 1)
	// All namespaces share one small table of the neighbours found by ARP, which a
	// few hundred nodes would overflow. Fixed entries do not count.
	const hubMAC, nodeMAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
	hubEnd := fmt.Sprintf(`link add %[1]s address %[5]s type veth peer name eth0 address %[6]s netns %[2]s
		address add %[3]s/24 dev %[1]s
		link set %[1]s up
		neighbour add %[4]s lladdr %[6]s dev %[1]s`, n.Name, heldPath(n.namespace.File), gateway, n.ip, hubMAC, nodeMAC)
	nodeEnd := fmt.Sprintf(`link set lo up
		address add %s/24 dev eth0
		link set eth0 up
		neighbour add %[2]s lladdr %[3]s dev eth0
		route add default via %[2]s`, n.ip, gateway, hubMAC)
	return errors.Join(c.hub.run(hubEnd, "ip", "-batch", "-"), n.namespace.run(nodeEnd, "ip", "-batch", "-"))
}

// Cut drops all packets between the two sides, until Heal.
func (c *Cluster) Cut(one, other []*Node) error {
	return c.nft(dropRule(one, other, ""), dropRule(other, one, ""))
}

// CutOneWay drops all packets from some nodes to others, until Heal.
func (c *Cluster) CutOneWay(from, to []*Node) error { return c.nft(dropRule(from, to, "")) }

// Lose drops a share of the packets between the two sides, until Heal.
func (c *Cluster) Lose(one, other []*Node, percent int) error {
	chance := fmt.Sprintf("numgen random mod 100 < %d", percent)
	return c.nft(dropRule(one, other, chance), dropRule(other, one, chance))
}

// Narrow lets only so many packets a second reach a node, from clients too. Heal leaves that so.
// Their size hardly matters, as on a virtual machine's network. A quarter of a
// second's worth may wait, and the rest are lost.
func (c *Cluster) Narrow(n *Node, packetsPerSecond int) error {
	if c.hub == nil {
		return errors.New("only an isolated cluster has links to narrow")
	}
	const packet, burst = 16_000, 50 // what each is taken to weigh beside its own bytes; and how many may come at once
	rate := packetsPerSecond * packet
	return c.hub.run(fmt.Sprintf("qdisc replace dev %s root stab overhead %d tbf rate %dbps burst %d limit %d",
		n.Name, packet, rate, burst*packet, rate/4), "tc", "-batch", "-")
}

// Heal ends all cuts and loss.
func (c *Cluster) Heal() error { return c.nft("flush chain ip faults forward") }

func dropRule(from, to []*Node, condition string) string {
	set := func(nodes []*Node) string {
		ips := make([]string, len(nodes))
		for i, n := range nodes {
			ips[i] = n.ip.String()
		}
		return "{ " + strings.Join(ips, ", ") + " }"
	}
	return fmt.Sprintf("add rule ip faults forward ip saddr %s ip daddr %s %s drop", set(from), set(to), condition)
}

// nft applies the commands in one atomic step, and never to the machine's own network.
func (c *Cluster) nft(commands ...string) error {
	if c.hub == nil {
		return errors.New("only an isolated cluster can drop packets")
	}
	return c.hub.run(strings.Join(commands, "\n"), "nft", "-f", "-")
}

// namespace is a network namespace without a name, which lasts while this file
// is open or a process is in it. Nil stands for the machine's own network.
type namespace struct{ *os.File }

func (ns *namespace) run(script, tool string, args ...string) error {
	return ns.do(func() error {
		cmd := exec.Command(tool, args...)
		cmd.Stdin = strings.NewReader(script + "\n")
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s failed on %q: %w: %s", tool, script, err, output)
		}
		return nil
	})
}

func (ns *namespace) close() {
	if ns != nil {
		ns.Close()
	}
}

// heldPath is a path by which other processes reach a file that this one has open.
func heldPath(f *os.File) string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), f.Fd()) }
