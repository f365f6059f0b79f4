package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// place is one node's name and ports.
type place struct {
	Name   string `json:"name"`
	Listen string `json:"listen"`
	HTTP   string `json:"http"`
}

func (p place) url() string { return "http://" + p.HTTP }

// loadPlan returns the cluster's places. They are remembered in the data
// folder, so that a resumed cluster is where it was unless a port was taken.
func loadPlan(cfg Config) ([]place, error) {
	path := filepath.Join(cfg.Data, "dev.json")
	plan, err := readPlan(cfg, path)
	if err != nil {
		return nil, err
	}
	if err := choosePorts(plan, cfg.HTTP); err != nil {
		return nil, err
	}
	encoded, err := json.MarshalIndent(plan, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(path+".new", append(encoded, '\n'), 0o600); err != nil {
		return nil, err
	}
	return plan, os.Rename(path+".new", path)
}

// readPlan returns the saved plan, or for a new cluster one that has only names.
func readPlan(cfg Config, path string) (plan []place, _ error) {
	switch saved, err := os.ReadFile(path); {
	case errors.Is(err, fs.ErrNotExist):
		for i := range cfg.Nodes {
			plan = append(plan, place{Name: "n" + strconv.Itoa(i+1)})
		}
	case err != nil:
		return nil, err
	case json.Unmarshal(saved, &plan) != nil || len(plan) == 0:
		return nil, fmt.Errorf("%s is damaged; delete it, and give the same --nodes as before", path)
	case cfg.NodesGiven && len(plan) != cfg.Nodes:
		return nil, fmt.Errorf("%s holds a cluster of %d nodes, not %d; leave out --nodes, or choose another --data", cfg.Data, len(plan), cfg.Nodes)
	}
	return plan, nil
}

// choosePorts gives each place free ports: the ones that it has, if it can.
// firstAPI is the address that was asked for the first node's API.
func choosePorts(plan []place, firstAPI string) error {
	var held ports
	defer held.release()
	anyPort := strings.HasSuffix(firstAPI, ":0")
	if !anyPort {
		if err := held.claim(firstAPI, 1); err != nil {
			return fmt.Errorf("cannot use --http %s; if another cluster has it, port 0 finds a free one: %w", firstAPI, err)
		}
		plan[0].HTTP = firstAPI
		// The others try the ports that follow, so that their addresses can be guessed.
		host, digits, _ := net.SplitHostPort(firstAPI)
		port, _ := strconv.Atoi(digits)
		for i := range plan {
			plan[i].HTTP = cmp.Or(plan[i].HTTP, net.JoinHostPort(host, strconv.Itoa(port+i)))
		}
	}
	for i := range plan {
		err := held.keepOrFind(&plan[i].Listen, 2)
		if err == nil && (i > 0 || anyPort) {
			err = held.keepOrFind(&plan[i].HTTP, 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ports holds sockets open while a plan is made, so that no port is chosen twice.
type ports []io.Closer

// Ports are drawn from below the range that the kernel gives to outgoing
// connections, where one of those could take a port while its node is down.
const firstPort, portCount = 10_000, 20_000

// keepOrFind claims n ports at *addr, or else changes it to some that are free.
func (p *ports) keepOrFind(addr *string, n int) (err error) {
	for range 100 {
		if err = p.claim(*addr, n); err == nil {
			return nil
		}
		*addr = "127.0.0.1:" + strconv.Itoa(firstPort+rand.IntN(portCount))
	}
	return fmt.Errorf("found no free port on loopback: %w", err)
}

// claim takes n consecutive ports, for both TCP and UDP.
func (p *ports) claim(addr string, n int) error {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ := strconv.Atoi(digits)
	if port < 1 {
		return errors.New("the port must be from 1 to 65535")
	}
	for i := range n {
		next := net.JoinHostPort(host, strconv.Itoa(port+i))
		tcp, err := net.Listen("tcp", next)
		if err != nil {
			return err
		}
		*p = append(*p, tcp)
		udp, err := net.ListenPacket("udp", next)
		if err != nil {
			return err
		}
		*p = append(*p, udp)
	}
	return nil
}

func (p *ports) release() {
	for _, socket := range *p {
		socket.Close()
	}
}
