package main

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

var (
	// invocationPattern matches the arguments of a command in a shell line or in inline code.
	invocationPattern = regexp.MustCompile("(?m)(?:^ *|[`(]|[|&;] |until |=\\S+ |\\./cmd/)umbra +((?:\\\\\n|[^`|&;#)\n])+)")
	linkPattern       = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation       = regexp.MustCompile(`[^\w -]`)
)

// readManual returns the text of each page by its path.
func readManual(t *testing.T) map[string]string {
	pages := map[string]string{}
	for _, pattern := range []string{"*.md", "docs/*.md", "examples/*.md"} {
		paths, _ := filepath.Glob(filepath.Join("../..", pattern)) // The patterns are valid.
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			pages[path] = string(content)
		}
	}
	return pages
}

func TestManualAndExamplesNameOnlyExistingCommandsAndFlags(t *testing.T) {
	root, texts := newRootCommand(io.Discard), readManual(t)
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		texts[commands[0].CommandPath()] = commands[0].Example
	}
	invocationCount := 0
	for source, text := range texts {
		for _, match := range invocationPattern.FindAllStringSubmatch(text, -1) {
			ownArguments, _, _ := strings.Cut(match[1], " -- ")
			words := strings.Fields(ownArguments)
			command := root
			for ; len(words) > 0 && command.HasSubCommands() && words[0] != "COMMAND" && words[0] != "..." && words[0][0] != '-'; words = words[1:] {
				index := slices.IndexFunc(command.Commands(), func(subcommand *cobra.Command) bool { return subcommand.Name() == words[0] })
				if index < 0 {
					t.Errorf("%s: %s has no command %q", source, command.CommandPath(), words[0])
					break
				}
				command = command.Commands()[index]
			}
			for _, word := range words {
				if name, isFlag := strings.CutPrefix(word, "--"); isFlag && name != "help" && name != "version" && command.Flag(strings.Split(name, "=")[0]) == nil {
					t.Errorf("%s: %s has no flag %s", source, command.CommandPath(), word)
				}
			}
			invocationCount++
		}
	}
	if invocationCount < 100 {
		t.Errorf("found %d commands, expected at least 100", invocationCount)
	}
}

func TestManualHasNoBrokenLink(t *testing.T) {
	pages := readManual(t)
	for source, text := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
			target := source
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(source), match[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", source, err)
			}
			hasAnchor := func(heading []string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == match[2]
			}
			if page, isPage := pages[target]; isPage && match[2] != "" && !slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), hasAnchor) {
				t.Errorf("%s: %s has no heading #%s", source, target, match[2])
			}
		}
	}
}

func TestManualExplainsEveryReasonCode(t *testing.T) {
	page := readManual(t)["../../docs/api.md"]
	for _, name := range listEnumNames[umbrav1.ReasonCode]() {
		// A row may shorten a code to what follows its first word.
		if _, suffix, _ := strings.Cut(strings.ToUpper(name), "_"); !strings.Contains(page, "`"+strings.ToUpper(name)+"`") && !strings.Contains(page, "`_"+suffix+"`") {
			t.Errorf("docs/api.md lacks the reason code %s", name)
		}
	}
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	index := string(require.Value(os.ReadFile("../../journal/README.md")))
	for _, entry := range require.Value(os.ReadDir("../../journal")) {
		if name := entry.Name(); name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("journal/README.md lacks a row for %s", name)
		}
	}
}
