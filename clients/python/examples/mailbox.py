"""Mail is delivered once and claimed once. A mailbox has a capacity, and expires some time after its last mail."""

from shardgate import AsyncSession, Transaction, commands

from .player import GOLD_FIELD, check_amount, get_player_key

CAPACITY = 100
LIFETIME_MILLIS = 30 * 24 * 60 * 60 * 1000


async def send_mail(session: AsyncSession, recipient_id: str, mail_id: str, gold: int) -> bool:
    """Returns False if the mailbox is full. A repeated mail_id gets the first result."""
    check_amount(gold)
    mail_key = get_player_key(recipient_id, "mail")
    result = await session.execute_command(
        Transaction()
        .require_field_count(mail_key, "LT", CAPACITY)
        .add_command(commands.set_field(mail_key, mail_id, gold))
        .add_command(commands.expire_key(mail_key, lifetime_millis=LIFETIME_MILLIS))
        .build_command()
        .with_request_id(mail_id)
    )
    return result.is_applied


async def list_mail(session: AsyncSession, player_id: str) -> dict[str, str]:
    """Returns the gold of each mail by its ID. The read is fresh, because other sessions send the mail."""
    return await session.execute_command(commands.get_all_fields(get_player_key(player_id, "mail")).with_fresh_read())


async def claim_mail(session: AsyncSession, player_id: str, mail_id: str, gold: int) -> bool:
    """Deletes the mail and adds its gold. Returns False if there is no such mail, as after an earlier claim."""
    mail_key = get_player_key(player_id, "mail")
    result = await session.execute_command(
        Transaction()
        .require_field(mail_key, mail_id, "EQ", str(gold))
        .add_command(commands.delete_fields(mail_key, mail_id))
        .add_command(commands.increment_field(get_player_key(player_id, "profile"), GOLD_FIELD, gold))
        .build_command()
    )
    return result.is_applied
