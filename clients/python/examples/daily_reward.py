"""The cooldown is a key that expires. The transaction has no timestamp, so a repetition equals the original."""

from shardgate import AsyncSession, Transaction, commands

from .player import GOLD_FIELD, check_amount, get_player_key

COOLDOWN_MILLIS = 24 * 60 * 60 * 1000


async def claim_reward(session: AsyncSession, player_id: str, gold: int, claim_id: str) -> int | None:
    """Returns the player's new gold, or None during the cooldown. A repeated claim_id gets the first result."""
    check_amount(gold)
    cooldown_key = get_player_key(player_id, "dailyReward")
    grant = commands.increment_field(get_player_key(player_id, "profile"), GOLD_FIELD, gold)
    result = await session.execute_command(
        Transaction()
        .require_version(cooldown_key, 0)
        .add_command(commands.set_value(cooldown_key, claim_id, lifetime_millis=COOLDOWN_MILLIS))
        .add_command(grant)
        .build_command()
        .with_request_id(claim_id)
    )
    return result.get_result(grant) if result.is_applied else None
