# The executor refused modules that were imported after the client

**Found by.** An independent test of the clients, on real processes. It was a regression of [the record of sources](bug-executor-runs-other-code.md).

**How it showed.** `submit` raised `RuntimeError` for a helper that had got a comment and had then been imported by another process. Without bytecode, it also refused an unedited module from `spec_from_file_location`.

**Cause.** The finder that recorded sources saw only imports. Any other load was inferred from the cached bytecode, which all processes share, and which may be absent.

| Option | Result |
| --- | --- |
| Ignore the bytecode | A module that a loader has run again with an edited constant would be sent with its old text. |
| An audit hook on `exec` | It cannot be removed, and runs at every audited event of the process, such as `id`. |
| Wrap `SourceFileLoader.exec_module` | Its frame would be on the stack of every module's top level, and misdirect warnings. |
| Wrap `SourceFileLoader.get_code` | Chosen. It replaces the finder. |

**Fix.** Each load records its text on its loader, and as the last text of that file in this process. A module is refused if this process has since loaded another text that defines the same functions, because that may have run in the module.
The bytecode remains evidence only for loads that preceded the import of `umbra`, or that use another loader.

**Cost.** The traceback of a syntax error in an imported file has a few more frames. An import that fails no longer searches the path twice.

**Tests.** `test_bytecode_of_another_process_changes_nothing`, `test_edited_constant_that_a_loader_has_run_is_refused_until_a_reload`, and `test_file_that_is_loaded_again_without_an_import_has_its_new_text`, now without bytecode.
