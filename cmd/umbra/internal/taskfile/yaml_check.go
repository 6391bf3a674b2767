package taskfile

import (
	"regexp"
	"slices"

	"go.yaml.in/yaml/v4"
)

var (
	// jsonStartPattern matches the start of a file whose first key is spelled as in JSON.
	jsonStartPattern = regexp.MustCompile(`^[\s\[]*\{\s*"`)
	// strayTextPattern matches an unquoted value that has absorbed a comment, or the value after a missing comma.
	strayTextPattern = regexp.MustCompile(`\s|//|/\*`)
	// lineBreakPattern matches what the YAML parser counts as the end of a line.
	lineBreakPattern = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)
	// standardTags do not change the text of a value.
	standardTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!timestamp", "!!map", "!!seq", "!!merge", nullTag}
)

// checkYAMLDocuments refuses valid YAML that does not mean what its author wrote. jsonError is why content is not JSON, or nil.
func checkYAMLDocuments(content []byte, documents []*yaml.Node, jsonError error) error {
	isMeantAsJSON := jsonError != nil && jsonStartPattern.Match(content)
	source := &sourceLines{remaining: content}
	var checkNodes func([]*yaml.Node) error
	checkNodes = func(nodes []*yaml.Node) error {
		for _, node := range nodes {
			if isMeantAsJSON && node.Kind == yaml.ScalarNode && node.Style == 0 && strayTextPattern.MatchString(node.Value) {
				return newNodeError(node, "%q is not a JSON value: JSON has no comments, and needs quotes and commas", node.Value)
			}
			// The parser leaves no trace of the tag "!" in a node.
			isTagged := node.Style&yaml.TaggedStyle != 0
			if isTagged && !slices.Contains(standardTags, node.ShortTag()) || !isTagged && node.Kind == yaml.ScalarNode && source.hasTag(node) {
				return newNodeError(node, "YAML drops a leading '!' and the word that it begins: put the value in quotes")
			}
			if err := checkNodes(node.Content); err != nil {
				return err
			}
		}
		return nil
	}
	return checkNodes(documents)
}

// sourceLines finds the text of nodes, which must come in the order of the file.
type sourceLines struct {
	remaining  []byte
	lineNumber int
	line       []rune
}

// hasTag reports whether the text of node, after any anchor, begins with '!'.
func (s *sourceLines) hasTag(node *yaml.Node) bool {
	for ; s.lineNumber < node.Line; s.lineNumber++ {
		lineBreak := lineBreakPattern.FindIndex(s.remaining)
		if lineBreak == nil {
			lineBreak = []int{len(s.remaining), len(s.remaining)}
		}
		s.line, s.remaining = []rune(string(s.remaining[:lineBreak[0]])), s.remaining[lineBreak[1]:]
	}
	start := node.Column - 1
	if node.Anchor != "" {
		start += len([]rune("&" + node.Anchor))
	}
	text := s.line[min(max(0, start), len(s.line)):]
	index := slices.IndexFunc(text, func(character rune) bool { return character != ' ' && character != '\t' })
	return index >= 0 && text[index] == '!'
}
