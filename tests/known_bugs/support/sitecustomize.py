"""Makes an uncaught exception a setup error. Python's own exit status, 1, would count as the bug."""

import os
import sys
from types import TracebackType


def exit_with_setup_error(
    kind: type[BaseException], error: BaseException, traceback: TracebackType | None
) -> None:
    sys.__excepthook__(kind, error, traceback)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_with_setup_error
