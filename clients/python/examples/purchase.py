from shardgate import AsyncSession, Transaction, commands

from .player import GOLD_FIELD, check_amount, get_player_key


async def buy_item(session: AsyncSession, player_id: str, item: str, price: int, order_id: str) -> int | None:
    """Returns the remaining gold, or None if there is less than price. A repeated order_id gets the first result."""
    check_amount(price)
    profile_key = get_player_key(player_id, "profile")
    payment = commands.increment_field(profile_key, GOLD_FIELD, -price)
    result = await session.execute_command(
        Transaction()
        .require_field(profile_key, GOLD_FIELD, "GE", price)
        .add_command(payment)
        .add_command(commands.increment_field(get_player_key(player_id, "inventory"), item, 1))
        .build_command()
        .with_request_id(order_id)
    )
    return result.get_result(payment) if result.is_applied else None
