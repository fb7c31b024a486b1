"""Shardgate client for asyncio (AsyncClient) and for threads (Client)."""

from . import commands, decoders
from ._async_client import AsyncClient, AsyncSession
from ._blocking_client import Client, Session
from ._command import Argument, Command, create_command
from ._errors import NotAppliedError, OutcomeUnknownError, ShardgateError
from ._request_ids import generate_request_id
from ._settings import ClientSettings
from ._transaction import Comparison, Transaction, TransactionResult

__all__ = [
    "Argument",
    "AsyncClient",
    "AsyncSession",
    "Client",
    "ClientSettings",
    "Command",
    "Comparison",
    "NotAppliedError",
    "OutcomeUnknownError",
    "Session",
    "ShardgateError",
    "Transaction",
    "TransactionResult",
    "commands",
    "create_command",
    "decoders",
    "generate_request_id",
]
