# The executor ran edited or outdated code

**Found by.** An independent test of the clients, on real processes. The second part was a regression of the first fix of the executor.

**How it showed.** A future succeeded with another result than the local call.

- An edit before the first use went unnoticed in a default, a constant, a property or a cached function, and in any file that was saved before `import umbra`.
- After a reload of a module with only wrapped functions, or a notebook's update of code in place, tasks got the old file.

**Cause.** The comparison saw only the code of plain functions, and a reload was inferred from the identity of the module's attributes.

**A fix that failed.** It compared the file's functions, defaults and literal constants with the module's. A second tester broke it both ways within an hour: it refused for good an unedited module that changes its own list,
and missed five more forms of literals. Values cannot show whether a file was edited.

**Fix.** A finder in `sys.meta_path` records each file's text just before an import or a reload reads it, on the module's spec. A record by name and path was tried first, and outlived a module that was loaded again without an import. Tasks get that text, so an edit needs no refusal.
A file that was imported earlier is recorded when `umbra` is imported, if it is older than the process, matches its cached bytecode and the functions of the module, or is the code that a thread is running. Otherwise it is refused until a reload.
The functions' code is compared only if the file has changed since, to recognize an update in place.

That can still miss a constant that is edited between an import and that of `umbra`, if another process imports the file in between too.

**Cost.** An import that fails searches the path twice, and the text of each single-file module stays in memory.

**Tests.** `clients/python/tests/test_module_source.py`. `test_tasks_run_the_code_that_was_submitted` required a refusal of an edited file, and now requires the imported code's result.
