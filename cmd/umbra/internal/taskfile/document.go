package taskfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v4"
)

// maxDepth is the deepest nesting of a task file.
const maxDepth = 16

// parseDocuments returns the documents of a YAML stream, or the values of a
// sequence of JSON texts. JSON has its own parser because YAML lacks surrogate
// escapes and does not allow one value after another.
func parseDocuments(content []byte) ([]*yaml.Node, error) {
	var jsonError error
	if trimmed := bytes.TrimSpace(content); len(trimmed) > 0 && (trimmed[0] == '{' || trimmed[0] == '[') {
		documents, err := parseJSONDocuments(content)
		jsonError = err
		if err == nil {
			return documents, nil
		}
	}
	var documents []*yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return documents, checkYAMLDocuments(content, documents)
		} else if jsonError != nil && err != nil {
			return nil, jsonError
		} else if err != nil {
			return nil, explainSyntaxError(content, err)
		}
		documents = append(documents, document.Content...)
	}
}

// wrongSpacePattern matches whitespace that looks like a space where YAML requires one.
var wrongSpacePattern = regexp.MustCompile(`(?m)^[ -]*(?:\t|\x{a0}|[\w-]+:\x{a0})`)

// explainSyntaxError adds a cause that an editor does not show, and that the parser reports on another line or not at all.
func explainSyntaxError(content []byte, err error) error {
	match := wrongSpacePattern.FindIndex(content)
	if match == nil {
		return err
	}
	return fmt.Errorf("%w (line %d has a tab or a no-break space, where YAML requires a space)", err, 1+bytes.Count(content[:match[0]], []byte("\n")))
}

type jsonParser struct {
	decoder *json.Decoder
	content []byte
	// lineNumber is the line of content[offset].
	offset, lineNumber int
}

func parseJSONDocuments(content []byte) ([]*yaml.Node, error) {
	parser := &jsonParser{decoder: json.NewDecoder(bytes.NewReader(content)), content: content, lineNumber: 1}
	parser.decoder.UseNumber()
	var documents []*yaml.Node
	for len(bytes.TrimSpace(content[parser.decoder.InputOffset():])) > 0 {
		document, err := parser.parseValue(0)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", parser.lineNumber, err)
		}
		documents = append(documents, document)
	}
	return documents, nil
}

func (p *jsonParser) readToken() (json.Token, error) {
	token, err := p.decoder.Token()
	offset := int(p.decoder.InputOffset())
	p.lineNumber += bytes.Count(p.content[p.offset:offset], []byte("\n"))
	p.offset = offset
	return token, err
}

func (p *jsonParser) parseValue(depth int) (*yaml.Node, error) {
	token, err := p.readToken()
	if err != nil {
		return nil, err
	}
	node := &yaml.Node{Line: p.lineNumber}
	switch token {
	case json.Delim('{'):
		node.Kind = yaml.MappingNode
	case json.Delim('['):
		node.Kind = yaml.SequenceNode
	case nil:
		node.Kind, node.Tag = yaml.ScalarNode, nullTag
		return node, nil
	default:
		node.Kind, node.Tag = yaml.ScalarNode, "!!str"
		node.Value = fmt.Sprint(token)
		return node, nil
	}
	if depth == maxDepth {
		return nil, fmt.Errorf("values are nested more than %d deep", maxDepth)
	}
	for p.decoder.More() || node.Kind == yaml.MappingNode && len(node.Content)%2 == 1 {
		child, err := p.parseValue(depth + 1)
		if err != nil {
			return nil, err
		}
		node.Content = append(node.Content, child)
	}
	_, err = p.readToken()
	return node, err
}
