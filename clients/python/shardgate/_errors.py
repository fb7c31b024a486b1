RETRYABLE_CODES = frozenset({"TRYAGAIN", "TIMEOUT", "DISCONNECTED"})

# A write that ends with one of these may have been applied.
UNKNOWN_OUTCOME_CODES = frozenset({"TIMEOUT", "DISCONNECTED", "REQIDEXPIRED", "BADREPLY"})

# These follow the lookup of the request ID, or depend on the command alone, so they hold for every attempt.
COMMAND_ERROR_CODES = frozenset({"ERR", "WRONGTYPE", "TXNABORT", "TOOLARGE", "CROSSSLOT", "REQIDREUSED"})

# The exceptions to COMMAND_ERROR_CODES: they precede the lookup, and may not apply to a delayed attempt.
TEMPORARY_REFUSAL_PREFIXES = ("ERR the request ID is too far in the future", "ERR unknown pool ")


def parse_error_code(error_text: str) -> str:
    return error_text.partition(" ")[0]


class ShardgateError(Exception):
    """A failed call. The first word of the message is the error code."""

    def __str__(self) -> str:
        return str(self.args[0])

    @property
    def error_code(self) -> str:
        return parse_error_code(str(self))


class NotAppliedError(ShardgateError):
    """No attempt of the call changed data, or ever will."""


class OutcomeUnknownError(ShardgateError):
    """The write may have been applied, or may be applied later. Repeat it with request_id, or cancel that ID."""

    def __init__(self, message: str, request_id: str) -> None:
        super().__init__(message, request_id)
        self.request_id = request_id
