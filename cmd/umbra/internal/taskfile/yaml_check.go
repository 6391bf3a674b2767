package taskfile

import (
	"bytes"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v4"
)

var (
	// jsonStartPattern matches the start of a file whose first key is spelled as in JSON.
	jsonStartPattern = regexp.MustCompile(`^(?:[\s\[]|#.*\n)*\{\s*"`)
	// commentStartPattern matches an unquoted value that begins with a comment.
	commentStartPattern = regexp.MustCompile(`^/[/*].*[\s"]`)
	// blankPattern matches the space and comments between an anchor and its value.
	blankPattern = regexp.MustCompile(`^(?:\s|#[^\r\n]*)*`)
	// strayTextPattern matches an unquoted value that has absorbed a comment, or the value after a missing comma.
	strayTextPattern = regexp.MustCompile(`\s|//|/\*`)
	// lineBreakPattern matches what the YAML parser counts as the end of a line.
	lineBreakPattern = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)
	// standardTags do not change the text of a value.
	standardTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!timestamp", "!!map", "!!seq", "!!merge", nullTag}
)

// checkYAMLDocuments refuses valid YAML that does not mean what its author wrote.
func checkYAMLDocuments(content []byte, documents []*yaml.Node) error {
	isMeantAsJSON := jsonStartPattern.Match(content)
	source := &sourceLines{remaining: content}
	var checkNodes func([]*yaml.Node, bool) error
	checkNodes = func(nodes []*yaml.Node, isInFlow bool) error {
		for _, node := range nodes {
			if node.Kind == yaml.ScalarNode && node.Style == 0 &&
				(isMeantAsJSON && strayTextPattern.MatchString(node.Value) || isInFlow && commentStartPattern.MatchString(node.Value)) {
				return newNodeError(node, "%q is not a JSON value: JSON has no comments, and needs quotes and commas", node.Value)
			}
			// The parser leaves no trace of the tag "!" in a node.
			isTagged := node.Style&yaml.TaggedStyle != 0
			if isTagged && !slices.Contains(standardTags, node.ShortTag()) || !isTagged && node.Kind == yaml.ScalarNode && source.hasTag(node) {
				return newNodeError(node, "YAML drops a leading '!' and the word that it begins: put the value in quotes")
			}
			if err := checkNodes(node.Content, node.Style&yaml.FlowStyle != 0); err != nil {
				return err
			}
		}
		return nil
	}
	return checkNodes(documents, false)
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
	if node.Anchor != "" && (index < 0 || text[index] == '#') {
		return bytes.HasPrefix(s.remaining[len(blankPattern.Find(s.remaining)):], []byte("!"))
	}
	return index >= 0 && text[index] == '!'
}
