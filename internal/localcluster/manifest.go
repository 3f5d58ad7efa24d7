package localcluster

import (
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

// ManifestFileName is written to the cluster's directory once it accepts saves.
const ManifestFileName = "cluster.json"

// Manifest tells other programs how to reach a cluster.
type Manifest struct {
	Gateways   []string `json:"gateways"`
	CAFile     string   `json:"ca_file"`
	AdminToken string   `json:"admin_token"`
	Nodes      []*Node  `json:"nodes"`
}

// LoadManifest reads a cluster.json. Its nodes can be killed, paused and started, if they run on this machine.
func LoadManifest(path string) (*Manifest, error) {
	manifest := new(Manifest)
	return manifest, atomicfile.ReadJSON(path, manifest)
}

// ListNodes returns the nodes that have role.
func (m *Manifest) ListNodes(role node.Role) []*Node {
	var nodes []*Node
	for _, member := range m.Nodes {
		if member.Role == role {
			nodes = append(nodes, member)
		}
	}
	return nodes
}

// ListSites returns the nodes of each site, in the order of each site's first node. It omits the nodes without a site.
func (m *Manifest) ListSites() [][]*Node {
	var sites [][]*Node
	for _, member := range m.Nodes {
		if index := slices.IndexFunc(sites, func(nodes []*Node) bool { return nodes[0].Site == member.Site }); index >= 0 {
			sites[index] = append(sites[index], member)
		} else if member.Site != "" {
			sites = append(sites, []*Node{member})
		}
	}
	return sites
}

// FindNode returns the node with the given ID, or nil.
func (m *Manifest) FindNode(nodeID string) *Node {
	for _, member := range m.Nodes {
		if member.ID == nodeID {
			return member
		}
	}
	return nil
}

// NewClient returns an SDK client with token. It uses all gateways unless some are given.
func (m *Manifest) NewClient(token string, gateways ...string) (*client.Client, error) {
	tlsConfig, err := client.LoadTLSConfig(m.CAFile)
	if err != nil {
		return nil, err
	}
	if len(gateways) == 0 {
		gateways = m.Gateways
	}
	return client.New(client.Config{Gateways: gateways, Token: token, TLS: tlsConfig})
}

// BuildClientEnvironment returns the variables that make the CLI act with token.
func (m *Manifest) BuildClientEnvironment(token string) []string {
	return []string{"TESSERA_URL=" + strings.Join(m.Gateways, ","), "TESSERA_TOKEN=" + token, "TESSERA_CA_FILE=" + m.CAFile}
}
