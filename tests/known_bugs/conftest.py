"""The command-line options of test_known_bugs.py."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--control", action="store_true", help="pass --control to each script, which must then pass"
    )


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config: pytest.Config) -> None:
    config.option.runxfail |= config.option.control
