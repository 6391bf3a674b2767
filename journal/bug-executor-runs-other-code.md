# The executor ran other code than was submitted

**Found by.** An independent test of the clients and connectors. A second one found the case of `sys.argv`.

**How it showed.** Futures succeeded with wrong values if the function's file was saved while calls waited, if it was named `statistics.py`, or if the script read `sys.argv` at module level. A function that was only an argument was missing.

**Cause.** The source was read when a worker reached the call. The standard library was recognized by name. Only the outermost function's module was sent, and its name took the place of the script's arguments.

**Fix.** `submit` collects the modules while it pickles, and keeps each source from its first use. The standard library is recognized by path, and the job prefers the sent modules to its own. The job gets `sys.argv`. If a file was saved after the program began, its functions are compared with the loaded ones, and a difference is an error. An edit of only a module's constants between its import and its first use is still not noticed, since Python keeps no source.

**Test.** `test_tasks_run_the_code_that_was_submitted`.

**Regressions of the first fix,** which an independent test of it found. An argument's single-file library replaced the job's own copy, and lost the data files beside that; the job now keeps an identical copy.
The cache was keyed by `__spec__`, which the debugger's main module lacks and `exec_module` keeps; it now follows the module's functions and classes. The test is `test_job_keeps_its_own_copy_of_a_library_until_that_is_reloaded`.
