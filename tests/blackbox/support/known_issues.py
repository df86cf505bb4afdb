"""The strict expected failures behind docs/known-issues.md."""

import pytest


class KnownIssueError(Exception):
    """Distinguishes the issue from a failure of the test's set-up."""


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)
