package main

import "testing"

func TestOutputsRefusesAnEmptyDirectory(t *testing.T) {
	expectCommand(t, "task outputs mosaic --output=", exitUsage, "--output is empty")
}

func TestDirectoryNameEncodesReservedCharacters(t *testing.T) {
	if actual, expected := formatDirectoryName("x=y $&+:@/-_.~"), "x%3Dy%20%24%26%2B%3A%40%2F-_.~"; actual != expected {
		t.Errorf("name = %q, expected %q", actual, expected)
	}
}
