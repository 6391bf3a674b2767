package main

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

type protoEnum interface {
	~int32
	protoreflect.Enum
}

// listEnumNames returns the short, lower-case names of an enum's values from 1 on.
func listEnumNames[Enum protoEnum]() []string {
	var names []string
	for number := 1; number < Enum(0).Descriptor().Values().Len(); number++ {
		names = append(names, strings.ToLower(formatEnum(Enum(number))))
	}
	return names
}

// formatEnum returns an enum value without its type's prefix, as in "RUNNING", or "" for the zero value.
func formatEnum(value protoreflect.Enum) string {
	values := value.Descriptor().Values()
	if value.Number() == 0 {
		return ""
	}
	prefix := strings.TrimSuffix(string(values.ByNumber(0).Name()), "UNSPECIFIED")
	return strings.TrimPrefix(fmt.Sprint(value), prefix)
}

// parseEnum accepts a value's short or full name, in any letter case. name is the flag or argument that holds text.
func parseEnum[Enum protoEnum](name, text string) (Enum, error) {
	normalized := strings.ReplaceAll(strings.TrimSpace(text), "-", "_")
	for index, shortName := range listEnumNames[Enum]() {
		if value := Enum(index + 1); strings.EqualFold(normalized, shortName) || strings.EqualFold(normalized, fmt.Sprint(value)) {
			return value, nil
		}
	}
	return 0, newUsageError("%s is %q, expected one of %s", name, text, strings.Join(listEnumNames[Enum](), ", "))
}

func parseEnums[Enum protoEnum](name string, texts []string) ([]Enum, error) {
	var values []Enum
	for _, text := range texts {
		value, err := parseEnum[Enum](name, text)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
