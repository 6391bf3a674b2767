package planner

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// reasonPattern matches the name of a reason code, and of a field, getter or variable that holds one.
var reasonPattern = regexp.MustCompile(`^ReasonCode_REASON_CODE_|[rR]eason$`)

// isExplanation reports whether function returns only a cause or a message, so that no outcome depends on it.
func isExplanation(function *ast.FuncDecl) bool {
	results := function.Type.Results
	return results.NumFields() == 1 && slices.Contains([]string{"Cause", "lifecycle.Cause", "string"}, types.ExprString(results.List[0].Type))
}

// listTestedValues returns the expressions that node compares or looks up.
func listTestedValues(node ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.BinaryExpr:
		return []ast.Expr{node.X, node.Y}
	case *ast.CaseClause:
		return node.List
	case *ast.SwitchStmt:
		return []ast.Expr{node.Tag}
	case *ast.IndexExpr:
		return []ast.Expr{node.Index}
	case *ast.CallExpr:
		if strings.HasPrefix(types.ExprString(node.Fun), "slices.") {
			return node.Args
		}
	}
	return nil
}

func isReason(expression ast.Expr) bool {
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		return reasonPattern.MatchString(expression.Name)
	case *ast.SelectorExpr:
		return isReason(expression.Sel)
	case *ast.CallExpr:
		return len(expression.Args) == 0 && isReason(expression.Fun)
	}
	return false
}

// listReasonBranches returns the positions at which source tests a reason outside an explanation.
func listReasonBranches(path string, source []byte) (positions []string) {
	files := token.NewFileSet()
	ast.Inspect(require.Value(parser.ParseFile(files, path, source, 0)), func(node ast.Node) bool {
		if slices.ContainsFunc(listTestedValues(node), isReason) {
			positions = append(positions, files.Position(node.Pos()).String())
		}
		function, isFunction := node.(*ast.FuncDecl)
		return !isFunction || !isExplanation(function)
	})
	return positions
}

func TestNoPlannerCodeBranchesOnAReason(t *testing.T) {
	require.NoError(t, fs.WalkDir(os.DirFS("."), ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			for _, position := range listReasonBranches(path, require.Value(os.ReadFile(path))) {
				t.Errorf("%s tests a reason, expected only a function that returns a cause or a message to do so; test the fact that the reason states", position)
			}
		}
		return err
	}))
}

func TestBranchesOnAReasonAreFound(t *testing.T) {
	for source, isExpected := range map[string]bool{
		`func f() bool { return task.Decision.Reason != umbrav1.ReasonCode_REASON_CODE_PREEMPTED }`: true,
		`func f() { switch task.Decision.GetReason() {} }`:                                          true,
		`func f() { switch code { case umbrav1.ReasonCode_REASON_CODE_PREEMPTED: } }`:               true,
		`func f() { if isFinal[reason] {} }`:                                                        true,
		`func f() (Cause, bool) { return cause, slices.Contains(codes, cause.Reason) }`:             true,
		`func f() lifecycle.Cause { if cause.Reason == code { return other }; return cause }`:       false,
		`func f() { if startMove(umbrav1.ReasonCode_REASON_CODE_PREEMPTED) {} }`:                    false,
	} {
		expectEqual(t, source, len(listReasonBranches("source.go", []byte("package p; "+source))) > 0, isExpected)
	}
}
