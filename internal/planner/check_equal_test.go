package planner

import "fmt"

func checkEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s = %v, expected %v", name, actual, expected)
	}
	return nil
}
