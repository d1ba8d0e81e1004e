package sim

import (
	"strings"

	"example.com/velocity/internal/node"
)

// salvage stops a machine, and salvages its folder for its own cluster.
func (m *machine) salvage() {
	m.kill()
	m.w.note("n%d is salvaged", m.id)
	if _, err := node.Salvage(m.disk, dataDir, m.w.newestMap()); err != nil {
		m.w.broke("n%d can't be salvaged: %v", m.id, err)
	}
	for _, path := range m.disk.Files(dataDir) {
		if !strings.HasPrefix(path, dataDir+"/shards/kept/") {
			m.w.broke("n%d's salvaged folder still has %s", m.id, path)
		}
	}
	m.incurDebts()
}
