# The executor ran edited or outdated code

**Found by.** An independent test of the clients, on real processes. The second part was a regression of the first fix of the executor.

**How it showed.** A future succeeded with another result than the local call.

- An edit before the first use went unnoticed in a default, a constant, a property or a cached function, and in any file that was saved before `import umbra`.
- After a reload of a module with only wrapped functions, or a notebook's update of code in place, tasks got the old file.

**Cause.** The comparison saw only the code of plain functions, and a reload was inferred from the identity of the module's attributes.

**Fix.** One walk finds every function of the file, through wrappers, descriptors and closures. The file is read again if the module has another spec or any new code. If it was saved while this process ran,
its functions, defaults and constants are compared with the module's.

**Options that were dropped.** The cached bytecode has the imported text's constants, but `-B` omits it, and another process can replace it. An audit hook sees only later imports, and slows every audited call.
Refusing every file that is newer than the process would break notebooks. So a value that the file computes cannot be compared: `executor-misses-computed-edit`.

**Tests.** `clients/python/tests/test_module_source.py`.
