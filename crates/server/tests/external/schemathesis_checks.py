"""Replaces two built-in checks with forms that know the rules a JSON schema cannot state."""

import re

import schemathesis
from request_ids import create_request_id
from schemathesis import GenerationMode

# Refusals of input that the schema allows.
STATE_DEPENDENT_REFUSAL = re.compile(
    "|".join(
        [
            r"^INVALID_TOKEN: ",
            r"^REQUEST_EXPIRED: ",
            r"request_id is missing",
            r"but the collection has dimension",
            r"is a zero vector",
            r"has no text_attributes|a search with text takes no score_threshold",
            r"min_vector_score \S+ needs both text and a vector",
            r"(text_attributes\[\d+\]|text\.query) size in bytes must be",
            r"a second time in one write",
            r"number of ids \(upserts plus deletes",
            r"length in bytes must be",
            r"magnitude of at most 1e17|number out of range",
            r"expected a decimal timestamp",
            r"vector and id are both set|vector dimension must be|a search needs a vector",
            r"^INVALID_ARGUMENT: (searches\[\d+\](\.|: ))?(delete_|delete_if\.)?filter\b",
            r"^INVALID_ARGUMENT: cursor\b",
            r"group_size \d+ needs group_by|k times group_size must be",
            r"role .admin. takes no collections and no scope",
            r"scope must map at least one attribute name|scope size in bytes must be",
            r"has no tenant_attribute|tenant is missing|must have a string as tenant_attribute",
            r"tenant must not (be a date-time|contain the character U\+0000)",
        ]
    )
)

UUID7 = re.compile(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}", re.IGNORECASE)


@schemathesis.hook
def before_call(context, case, kwargs):
    """Gives a write or another change a new `request_id`, unless it has a malformed one.

    A generated id has expired, and one from an earlier case would get that case's result.
    """
    if case.path.endswith("/write") and isinstance(case.body, dict):
        request_id = create_request_id()
        if UUID7.fullmatch(str(case.body.get("request_id", request_id))):
            case.body = {**case.body, "request_id": request_id}
        return
    for fields in (case.query, case.body):
        if isinstance(fields, dict) and UUID7.fullmatch(str(fields.get("request_id"))):
            fields["request_id"] = create_request_id()


@schemathesis.check
def valid_input_is_accepted(context, response, case):
    if response.status_code == 400 and case.meta.generation.mode == GenerationMode.POSITIVE:
        description = "{code}: {message}".format(**response.json()["error"])
        assert STATE_DEPENDENT_REFUSAL.search(description), description


@schemathesis.check
def server_errors_are_requested_timeouts(context, response, case):
    """A caller can ask for a timeout or a staleness bound that no node can meet."""
    if response.status_code >= 500:
        options = {**(case.query or {}), **(case.body if isinstance(case.body, dict) else {})}
        assert response.status_code in (503, 504)
        assert options.keys() & {"timeout_ms", "max_staleness_ms", "on_lag"}, response.text
