package exec

import (
	"fmt"
	"io/fs"
	"path"
	"strings"
)

// maxExaminedEntries bounds the directory entries that one pattern reads, which symlinks could otherwise multiply without bound.
const maxExaminedEntries = 1_000_000

// expandPattern returns the paths that match pattern, in the syntax of [path.Match]. As in a shell, a wildcard matches no
// leading dot. A path that exists, or that nothing matches, stands for itself.
func expandPattern(state stateView, pattern string) ([]string, error) {
	if _, err := state.Stat(pattern); err == nil || !strings.ContainsAny(pattern, "*?[") {
		return []string{pattern}, nil
	}
	matches, examinedCount := []string{"."}, 0
	for component := range strings.SplitSeq(pattern, "/") {
		var children []string
		for _, directory := range matches {
			if info, err := state.Stat(directory); err != nil || !info.IsDir() {
				continue
			}
			entries, err := fs.ReadDir(state, directory)
			if err != nil {
				return nil, err
			}
			if examinedCount += len(entries); examinedCount > maxExaminedEntries {
				return nil, fmt.Errorf("%w: the pattern %q reads more than %d directory entries", errOutputLimit, pattern, maxExaminedEntries)
			}
			for _, entry := range entries {
				// A malformed pattern matches nothing.
				if isMatch, _ := path.Match(component, entry.Name()); isMatch && (entry.Name()[0] != '.' || component[0] == '.') {
					children = append(children, path.Join(directory, entry.Name()))
				}
			}
		}
		matches = children
	}
	if len(matches) == 0 {
		return []string{pattern}, nil
	}
	return matches, nil
}
