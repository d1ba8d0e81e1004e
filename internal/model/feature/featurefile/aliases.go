package featurefile

import "go.yaml.in/yaml/v3"

const (
	// maxAliased is the most that a file's aliases may stand for. It is twice what stored definitions may take, which is checked later.
	maxAliased = 768 << 10
	// bytesPerNode is for a value's quotes and comma.
	bytesPerNode = 3
)

// checkAliases refuses a file that would be too large with its aliases spelled out. Its work follows the size of the file as it is written.
func checkAliases(root *yaml.Node) error {
	sizes, aliased := map[*yaml.Node]int{}, 0
	var measure func(*yaml.Node) (int, error)
	measure = func(node *yaml.Node) (size int, _ error) {
		if node.Kind == yaml.AliasNode {
			size = sizes[node.Alias] // zero inside its own anchor, where no reader takes it
			if aliased += size; aliased > maxAliased {
				return 0, mistake(node, "the aliases up to here stand for over %d KiB, and a shared list counts each time that it is used; "+
					"shorten the where lists", maxAliased>>10)
			}
			return size, nil
		}
		size = bytesPerNode + len(node.Value)
		for _, inner := range node.Content {
			more, err := measure(inner)
			if err != nil {
				return 0, err
			}
			size += more
		}
		if node.Anchor != "" {
			sizes[node] = size
		}
		return size, nil
	}
	_, err := measure(root)
	return err
}
