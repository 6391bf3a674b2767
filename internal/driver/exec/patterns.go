package exec

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// maxExaminedEntries bounds the directory entries that one pattern reads, which symlinks could otherwise multiply without bound.
const maxExaminedEntries = 1_000_000

// shellSyntax translates what [path.Match] lacks of a shell's patterns.
var shellSyntax = strings.NewReplacer(
	"[!", "[^", "[:digit:]", "0-9", "[:lower:]", "a-z", "[:upper:]", "A-Z", "[:alpha:]", "a-zA-Z", "[:alnum:]", "a-zA-Z0-9", "[:xdigit:]", "a-fA-F0-9",
)

// expandPattern returns the paths that match pattern, in the syntax of [path.Match]. As in a shell, a wildcard matches no
// leading dot, '[!' negates, and '**/' matches any directories but symlinks. A path that exists, or that nothing matches, stands for itself.
// With '*' or '?' it hides no other match, since a shell creates such a file from a pattern that matches nothing yet.
func expandPattern(state stateView, pattern string) ([]string, error) {
	_, statErr := state.Stat(pattern)
	if !strings.ContainsAny(pattern, "*?") && (statErr == nil || !strings.Contains(pattern, "[")) {
		return []string{pattern}, nil
	}
	expansion := &patternExpansion{state: state}
	err := expansion.addMatches(".", strings.Split(shellSyntax.Replace(pattern), "/"))
	if err == nil && (statErr == nil || len(expansion.matches) == 0) && !slices.Contains(expansion.matches, pattern) {
		return append(expansion.matches, pattern), nil
	}
	return expansion.matches, err
}

type patternExpansion struct {
	state         stateView
	matches       []string
	examinedCount int
}

// addMatches adds what components match below name.
func (e *patternExpansion) addMatches(name string, components []string) error {
	if len(components) == 0 {
		e.matches = append(e.matches, name)
		return nil
	}
	if info, err := e.state.Stat(name); err != nil || !info.IsDir() {
		return nil
	}
	entries, err := fs.ReadDir(e.state, name)
	if e.examinedCount += 1 + len(entries); e.examinedCount > maxExaminedEntries {
		return fmt.Errorf("%w: a pattern reads more than %d directory entries", errOutputLimit, maxExaminedEntries)
	}
	component, isRecursive := components[0], components[0] == "**" && len(components) > 1
	if isRecursive && err == nil {
		err = e.addMatches(name, components[1:])
	}
	for _, entry := range entries {
		switch isMatch, _ := path.Match(component, entry.Name()); { // A malformed pattern matches nothing.
		case err != nil:
			return err
		case !isMatch || entry.Name()[0] == '.' && component[0] != '.':
		case !isRecursive:
			err = e.addMatches(path.Join(name, entry.Name()), components[1:])
		case entry.IsDir():
			err = e.addMatches(path.Join(name, entry.Name()), components)
		}
	}
	return err
}
