# Bug: as the first process of a container, an interrupted `import` died of SIGSEGV

Found by an independent tester of the operator's tools (a model). No data was affected.

**Cause.** The kernel drops a signal that process 1 raises with its default action. The library then aborts, and that signal is dropped too.

**Fix.** Process 1 exits with 128 plus the signal's number, in all four commands.

**Test.** `tests/known_bugs/fixed/interrupted_import_crashes_as_pid_1.py` failed before the fix.
